# Bug 403: a task's size was not checked in an open run

**How it showed.** An independent review found it. A pass with `span: 0` over the first 500,000 frames of an open run had every keeper list two million inputs for a lease. One frame with the highest number made that four thousand million, and killed the keepers again after each restart.

**The cause.** The size was checked when a pass began and when its run had ended. A task can also have all its inputs in an open run, and can grow when a stream joins its group.

**The fix.** `Plan.Group`, from which every such lease comes, calls no task ready that has too many inputs. The pass, and those that read it, say `stalled`. It counts the inputs that the task really has, so a few frames late in a long run can still be joined.

**The tests.** `TestNoReadyTaskHasTooManyInputs` in internal/task, and `TestATaskThatIsTooLargeIsNotLeasedInAnOpenRun` in lab/e2e.
A lone frame far ahead is by now taken for a stray, so the review's script had to send thirty frames after the gap to get its losses recorded.

**The cost.** None is known.

**An independent tester** reran both scripts, the second with the thirty frames. No keeper died, the pass stalled, and the keepers stayed at 53 MB.

The review's case of an oversized task cannot be set up as written, since its lone frame beyond a long gap is taken for a stray. A copy opens the run with a period of 20 µs, so that one frame vouches for the gap, and keeps the demand.
It held: the pass stalled with its reason, and a keeper's memory went from 49 to 51 MB.
