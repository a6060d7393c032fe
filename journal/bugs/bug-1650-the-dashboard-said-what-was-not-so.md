# Bugs 1650 to 1659: the dashboard said what was not so

Somebody who had not written the page used it in Chromium through a series of faults. Half of what they found was in
the keeper's judgement, and so in `butterfly status` too. It is mended there.

| Bug | What was said | Cause, and mend |
|---|---|---|
| 1650 | With a site dark, one skipped frame hid "Frames are at one site only" | Bug 1400 had ended its two false alarms. But any gap is unaccounted for while a site is away, and that warning came first. It now comes second. A relative: the alarm "Frames are not being saved" needed more buffered frames than unknown ones, so a long gap hid it, although the alert fired. That condition is gone |
| 1651 | "No frames are arriving", and "no frame has come", while they were refused | The intake counts only what is taken. The health now says whether buffers refuse |
| 1652 | "On time" for seven minutes with processing five times too slow | The only rule was half the deadline. See below |
| 1653 | Every machine up, with a site's keepers dead | Keepers were in no list. The census of workers already asked each twice a second, and threw the silences away. It also fixed its list at the start, and so never asked a keeper that was added |
| 1654 | A paused keeper stayed green while somebody clicked | Each click began a request, and the timeout of the one before was ignored. Now only a later outcome overrules an earlier one. A watchdog was the other way, but browsers slow a hidden tab's timers to one a minute, so it would cry wolf |
| 1655 | "All is well" on the tab after a revocation; "does not answer" for a token in curly quotes | The title was not reset. And `fetch` throws on such a header, which looked like silence |
| 1656 | Old runs did not exist, and passes stopped at six | The page had only the status's runs. It now gets all numbers, and the chosen run whole. Each list that is cut says by how much |
| 1657 | "complete, with 79" with two failures; a group's story hung | Failures were counted as results, and a story without a state threw |
| 1658 | "The keeper could not tell" for a frame with five passes | The story waited a second for a silent keeper in every pass. Now it waits once: 1.4 s for ten passes, with three keepers paused |
| 1659 | "Slots are idle all the same" on an overloaded farm | One slot between two tasks was enough. Now over a tenth must have been free for 10 s |

A real cluster of 41 processes and 240 streams showed bug 1659, with every unit test passing. It also showed "Corbel is
catching up", with nothing to do, while all of Corbel's keepers were paused: the frames on their way had tilted the line.
A site without a keeper now gets no forecast. On that cluster an overview took 6 ms and 33 kB with one run, and 5 ms and
44 kB with 300 (medians of nine).

## Telling that processing is too slow

Three measures were thought through, and the last was built.

- *The slope of the oldest frame's age.* It is 1 at the start of every run until the first result, and through every
  span of a pass that gathers. A healthy five-minute program would warn.
- *The results' waits, less their work.* That is exact, but a program that hangs has no results.
- *The queue:* tasks that are due, less those that are done or running. It is empty however long a healthy task takes.

A straight line through the queue would take one step, such as a wave of preemptions, for a trend. So the least queue in
each 20 s must have grown twice running, by over a tenth of what arrived. In the model, workers that are 2, 5 or 50 times
too slow are reported within 50 s, and at 5 times the forecast of the first late result is within 5%.
On the real cluster, in one trial at 5 times, the warning came after 36 s, and went 28 s after the cure.

A wrong guess: the first version counted frames that no site had, and advised more workers when both sites were down.
An older test caught it. Spans longer than 20 s may show the trend only now and then, and a queue that is long but no
longer grows shows none. Half the deadline still warns of both.

## An exit code for `status`

Scripts and the documents' own procedures run `status` during trouble, and take its failure to mean that no keeper
answers. So the codes are behind `--check`.

## Bug 1652 again: a queue that has stopped growing

A queue of seven minutes that neither grew nor shrank was "on time". Processing now also warns if, over a minute, the workers have not gained on a queue that adds more than a minute, and more than a tenth of the deadline, to each result.
The queue counts only tasks that are due, so long spans and long tasks raise nothing. `TestAQueueOfSevenMinutesIsNotCalledFine` failed before.
