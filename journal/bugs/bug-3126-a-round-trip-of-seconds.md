# Bug 3126: a path with a round trip of seconds carries nothing (open)

**Who found it.** The entry on [a jammed link](../jammed-link.md) admitted it.

**How it shows.** A call whose handshake is delayed by four seconds is given up, and so is every later one.

**Cause.** The timeouts on connecting are fixed, at 2 and 3 s.

**What was tried.** With those at 20 and 30 s the test passes, since it delays only the first answer. With every answer four seconds late the call still fails: four seconds of silence is how every node finds a dead peer.
To lengthen that would slow every failover, so nothing was changed. With every answer 1.5 s late, today's code carries the call.

**Test.** `TestAPathWithARoundTripOfSecondsCarriesACall` is expected to fail.
