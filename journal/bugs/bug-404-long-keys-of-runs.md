# Bug 404: runs with long keys kept a restarted keeper from answering (open in part)

**How it showed.** An independent review found it. Eighteen runs were opened with 4 MB of `groups` each. A keeper that restarted then answered 503 for ever, also to the deletion that would have cured it.

**The cause.** The ledger refused the pass for its size, but the keeper took that for an outage, and opened the run without the ledger. The keys so reached every disk. A record's size left them out, so one page of an inventory had them all, and was more than a message may be.

**The fix.** Groups are bounded before anything is done with them, and a pass that the ledger can never take refuses the opening with 413. A record's size counts its keys, so records that are on disk already are paged. Their keys are not decoded: the prompt pass says `stalled`, and the run can be deleted.

**The tests.** `TestRunsWithLongKeysArePaged` in internal/inventory, and the two tests of [bug 402](bug-402-costly-passes.md) in lab/e2e.

**The cost.** A run's groups may take 64 KiB.

**An independent tester** reran the script, which passes.

**The number of runs** was bounded later. An opening is refused once the records of all opened runs that are not deleted take 256 MiB. Frames of a refused run are taken all the same. `TestEndedRunsAreBoundedUntilOneIsDeleted` has the rule.

**A wrong first try** also bounded the open runs at 4 MiB, because the bug's script opened 200 runs with 32 kB of parameters each, and wanted a refusal. That refused the 65th run of `TestAThousandRunsWithLargeParameters`, which shows that
1,100 such runs do no harm. So that bound went, with its test, and the script's demand was too strict. That test was the only one that showed the refusal over HTTP.

**What stays.** A run also begins with a frame, or with an end, and then has a small record with no parameters. Nothing bounds those, since a buffer takes frames of any run. Keepers count separately, so each may let in a few more.

A bound at the buffers was weighed again, and not built. It would have to refuse frames, so a sender with a wrong run number, such as a time, would lose raw data where it now costs memory.

**A second reader finds it open, and no limit.** To refuse such frames or have them wait costs raw data. But nothing shows that every node must keep each such run's record in memory, where it could stay on disk with the run's frames.
