# Bug 853: jobs that left long answers unread could hold up other workers' leases (open in part)

**How it showed.** It was found while mending bug 405, whose fix had brought it. Five jobs that read no answers can fill a keeper's memory for them, and no worker is then told of a task of over 85 inputs.
An independent tester played it with seven jobs and tasks of 1,600 inputs. The keeper kept their answers and grew by up to 380 MiB, but the machine was too busy to tell how much that delayed the prompt result. With the fix, the jobs were cut off.

**Cause.** Workers' long answers share 160 MiB, and counted until they were read. So their reader decided for how long: 30 s if it read nothing, and far longer if it read a little.

**Fix.** A worker has 3 s to read a long answer, which is when an honest one gives its poll up. Otherwise it loses its connection, and so its leases. The memory goes to those who wait, in turn.

**Test.** `TestAWorkerThatReadsNoLongAnswerLosesItsConnectionAndTheMemory` fails without the fix.

**Cost.** A worker that is paused in the middle of a long answer loses its leases after 3 s, as its silence would have had it do.

**What is left.** Jobs that keep connecting and asking again can still make others wait for their turn.

**A second tester.** With the fix, in one play of the seven jobs, the prompt result took 1 s and the keeper grew by 477 MiB. It was not played without the fix.

`TestJobsThatReadNoAnswersHoldUpNoOtherWorker` in internal/wire shows one turn of what is left, and is expected to fail. In one more play of the seven jobs, which kept connecting, the prompt result took 2 s.

## A second mend

An answer of up to 1 MiB, which lists about 2,700 inputs, now turns to a spare budget of 24 MiB when others have filled the main one. `TestJobsThatReadNoAnswersHoldUpNoOtherWorker` failed before that, and is now an ordinary test
in which the answer may not wait at all. Larger answers still take turns. So do all, if some 24 more jobs fill the spare budget too, each of which loses its connection within 3 s.
`TestJobsThatReadNoAnswersHoldUpNoLongAnswer` is expected to fail.

## A third mend

The budget was shared by job, and a worker's key can sign any number of jobs. All the jobs of one worker now leave one share of it, and of the spare one, to the others. The budget grew from 160 to 192 MiB, so that those jobs have what they had.
`TestJobsThatReadNoAnswersHoldUpNoLongAnswer` now demands that the longest answer does not wait beside eight such jobs, and fails without the mend.

Jobs of the same worker still take turns with the hostile ones, as do all if two workers have such jobs. `TestJobsThatReadNoAnswersHoldUpNoJobOfTheirOwnWorker` is expected to fail.

**A second reader finds it open, and no limit.** A keeper could refuse a job that has left an answer unread, or send a long list in pages that hold little memory. Neither would cost a frame.
