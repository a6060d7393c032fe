# Bug 602: the simulated operator hid a stuck pass

**How it showed.** An independent review took away the simulated operator's last resort, and seeds 41 and 157 of `TestCommands` then failed.

**Cause.** The operator cancelled a pass that `accept-failures` had not freed, so [bug 501](bug-501-accept-failures-does-nothing.md) broke no check.

**Fix.** It no longer does, and such a pass must end.

**Test.** `TestCommands`.

**Cost.** None.
