# Bug 3481: under a real cut, verdicts called sound machines dead

**Who found it.** A developer who followed both sites' verdicts on real processes, with packets dropped both ways: first around Corbel, and then around the readout.

**How it showed.** Corbel's keeper said that only the senders had the new frames, and advised starting a buffer, while Ridgeway was saving them. For a second after the cut, Ridgeway said that Corbel had no keeper.

**Cause.** Both took silence for death.

**Mend.** A keeper that hears no buffer and only one site now names both possibilities, and points to the other site. That is still an alarm, since it may be right. A site's keepers have three seconds to answer after its stores have.

**Test.** `TestAKeeperThatIsCutOffDoesNotCallTheBuffersDead` and `TestASiteThatHasJustReturnedIsNotSaidToLackKeepers`.

**Cost.** None.
