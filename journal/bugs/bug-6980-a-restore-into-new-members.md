# Bug 6980: the ledger could not be restored into mostly new members

**How it showed.** The part `strangers` of lab/verification gives eight of nine members new names and addresses, by the manual's steps. At c857a431 `ledger recover` tried for 40 s and exited 7, with "most of the ledger's members are not yet current, or have restarted again". All nine served. Frames were saved, and results waited.

**Cause.** Since e97d578f a keeper uses a ledger only once it has told most members that they are checked (internal/ledger/checked.go). It counts among the members that it knew when it started, and the manual restarted the keepers after the restore. One of those nine was left.
The Go test and the outside script only add members, so all the old ones answered.

**Options.**

| | |
|---|---|
| Let a keeper go on when it cannot tell most members | Not tried. It weakens the guard against old disks, or at least needs that guard's proof made again |
| Have the remaining member pass the keeper's word on | Not tried. It is a new message in the same guard, for a step that a cluster may never take |
| Restart the keepers before the restore | **Chosen.** They had to be restarted anyway, so the manual's last two steps change places |

**Fix.** The manual has the new order, the changelog has the step, and the error says to restart the keepers. The act takes that step, and held with all its old demands.
After the failed restore the keepers kept trying it, so the half-begun restore does not bar another. We did not play a restart after such a failure.
