# Bug 7041: one owner's passes take more than half of the room for outputs

*Open. It is older than the mend of bug 3421.*

**How it shows.** An owner with no quota begins one pass of 40 MB after another, on three stores of 200 MB a site. The ninth stalled at the owner's share, with 28% to 30% of the stores free. Its outputs then had about four fifths of the room above the reserve, where [bug 406](bug-406-a-later-pass-fills-the-stores.md) meant them to stop at half.

**Cause, not proven.** Two stores of each site had filled to about 85% before any store refused an output for the share. Only a new output's first copy is checked against it, and a copy from the other site is not. So one emptier store a site may be enough to let the outputs in.

**Cure.** Give the owner `output_bytes`.

**Test.** `lab/known/access/owner_takes_more_than_half.py`.
