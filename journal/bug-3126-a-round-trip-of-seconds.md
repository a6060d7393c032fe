# Bug 3126: a path with a round trip of seconds carries nothing (open)

**Who found it.** The entry on [a jammed link](jammed-link.md) admitted it.

**How it shows.** A call whose handshake is delayed by four seconds is given up, and so is every later one.

**Cause.** The timeouts on connecting are fixed, at 2 and 3 s.

**No mend was tried.**

**Test.** `TestAPathWithARoundTripOfSecondsCarriesACall` is expected to fail.
