# Bug 2235: frames at both sites were said to be in one location

**Who found it.** An independent test of the status.

**How it showed.** Corbel stopped just after it took three frames. Ridgeway warned of them for as long as it was away.

**Cause.** The status went only by what stores had listed, and Corbel's had not listed those yet.

**Mend.** A buffer releases a saved frame only once both sites have acknowledged it. A keeper that sees that happen credits the frame to a site with a silent store, in the debt, the warning and the frame's story (`catalog/passed_on.go`).
The credit ends when the stores answer, or are gone, or any restarts. Repair and loss records do not use it.
Crediting every released frame was rejected: after a keeper's restart it would hide copies that the site had lost long ago.

**Test.** `TestABuffersWordStandsForASiteThatFellSilent`.

**Cost.** A few operations on small sets for each entry of an inventory.
