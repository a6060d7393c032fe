# Bug 804: `get` gives a redo's bytes for an output that is only out of reach

**This bug is open.** An independent [recorded check](verification.md) found it in the mend of bug 209.

**How it shows.** While the only site that has an output is away, the other makes it again. If the bytes differ, `get --pass --dir` writes the redo's under the original's name, prints a note, and exits 0.
Once the site is back, the same command gives the original. So two downloads that both succeeded differ.

**The cause.** `replaced_in` is set while the original cannot be read, which may pass, and `get` takes it for final.

**A rule that would mend it,** which has not been tried: `get` succeeds with a replacement only if the original is recorded as lost, has failed or is incomplete. Otherwise it exits 3, as when more is to come.
It would cost that exit status for as long as a site is silent.

**The test.** `scripts/known-bugs 804` shows it, and is expected to fail.
