# Bug 2218: `send --follow` took a bit depth for the frame

**The guess is gone:** [`--follow` takes a pattern](../send-takes-a-pattern.md).

**How it showed.** An independent test of what the journal had admitted found it. `0_16bit.raw` was sent as frame 16, and the true frame 16 then got 409.

**Cause.** The guard was a list of bad forms, and looked only behind a dot.

**Mend.** The number must now have a plain form: no letter follows it, and beside other numbers it stands apart, follows `frame`, or has four digits. That replaces the rule about sizes. Allowing only a name that is a number was rejected, since it would stop readouts whose names are read rightly today.

**Test.** `TestOnlyAPlainNumberIsAFrames`.

**Cost.** Names such as `run7_evt12.raw` were refused, until [bug 3252](bug-3252-follow-refuses-sound-names.md).
