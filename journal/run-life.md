# A run's life: its end, its streams and its deletion

**Problem.** A run's record could only grow, which made every slip permanent. `run end --frames 30` for 3 recorded 1,863 losses for good. A deletion freed the room within seconds. One frame sent
to run 999 made that the newest run. A run's streams were read from the cluster file at its end, so removing a dead buffer hid its missing frames. And after 1,040 runs with large parameters no keeper
could start, since all records travelled in one message of at most 64 MiB.

Unless it says so, each rival below was only reasoned about.

**Changes that can be taken back.** The record still only grows, but the end and the deletion each have a counter, and the higher one stands. At equal counts the safer stands: the longer run, and the run kept.
Loss records are not erased by a correction. A `never_received` record simply does not count beyond the run's length, so an old disk cannot bring a false loss back.

A counter goes wrong if the keeper that raises it has not heard of the last change: an end at one site and its correction at the other, a moment later, get the same count, and the longer wins although
the correction was acknowledged. The first version had this. Now a change first reads the record from two locations; with that taken out, `TestAChangeAtOneSiteBuildsOnTheLastAtTheOther` loses the very first correction. Putting runs
in the ledger would be simpler, but a run must begin and end while that has no majority.

**Checking an end.** Too short is provably wrong, and is refused. Too long is not: the buffer may be dead, the site cut off, or the last frames still on their way. The detector knows its length, so its call is
believed. A typed length is not, so the command asks for an exact match within 3 s, and has `--force`. A tolerance of so many frames would have refused a true end after a long outage, and passed a small typo.

**Frames beyond the end.**

| Option | |
|---|---|
| Refuse them, with a loss record | Throws raw data away when the mistake was the end, the likelier of the two |
| Lengthen the run, as before | Mixes a new run into an old one when the mistake was the number |
| **Save them, list them apart, and process nothing** | Either mistake can be put right. The cost is that a run ended by mistake gets no results until it is reopened, so this raises an alarm |

Other bytes under a name that the ended run has used still get 409, as the contract says. They now leave a record, but they are not kept.

**The grace of a deletion** (since [replaced](deletion.md)). A time stamp in the record would let one wrong clock purge at once. A timer in each store would start again at every restart, and the stores would disagree about whether an undoing was in time. So the record
counts sixteen steps, and a keeper adds one when it has watched the count stand for a step's time. Two keepers cannot hurry it, since each times from when it first saw the count. A restart loses at most one step,
90 minutes of a day. An undoing needs two locations and so does the purge, one step after the last, so a cut-off site cannot purge a run that the other has been told is kept.
This rests on a step being far longer than a message takes, which a grace of milliseconds, or `--now`, gives up.

**The live run** is not the highest number, nor the latest by anybody's clock. Runs that are receiving frames come first, then the rest in the order of a counter drawn when they began. One that nobody opened or ended comes last of its kind.

**Pages.** Inventories, notes, recalls and the list of runs are cut by an upper bound of their encoded size. With 1,100 runs of 65 kB each, a keeper at 58c55f6 was not ready after 40 s, and now the test passes.
Each keeper still reads those 70 MB from every buffer and store when it starts. At full size that would be slow, and it has not been measured. Sending a digest of the parameters would cure it.

**`send`, tried with slips.** Reading it showed two ways to give a name the wrong bytes for good. It kept three frames in flight, so when it was repeated with another frame size, later frames could be taken while the first
got its 409; now the first goes alone. And its frame numbers wrapped around to 0.

**Left open.** A deleted run's number is used up, also a stray one's. To use it again, every copy would need to name its run's ID.
