# Repair that cannot stall

**The problem.** With both sites up, frames could stay away from one of them for ever. We knew of three ways, and looking for their cause found a fourth.

| What happened | Cause |
|---|---|
| Three of eight stores were full | A store that failed was passed over for two seconds, and a frame rested for one. By the time the third had failed, the first was due again. The fourth was never reached |
| A stream's six near stores were dead | The buffer talked to no others until it was half full, and repair left alone any frame that a buffer still had |
| A stream had moved to another buffer | The old buffer followed only the stores near its present streams. Repair left its frames alone too |
| One source kept failing | The source was always the same holder, and the failure was blamed on the target |

**The rule now.** Repair trusts nobody else to finish. A frame that has been in a buffer, and not at this site, for ten seconds is fetched like any other, from whoever has it.
The target is the first home with room. A target's backoff grows while it goes on failing, up to the time that it takes to try every other store. Of the sources, the one that failed longest ago is chosen.

Skipping full stores by their gauges would have mended the first case alone. The growing backoff is for refusals that no gauge shows, such as a quota.

Repair alone would bring the frames to both sites, but the buffer would not know, and would keep them pinned. So the buffer's set of stores is now derived too (`Custody.Contacts`):
six working stores a site for each stream that it has or has frames of. While a site is dark that grows to all of the site's stores, and it shrinks again afterwards.

**Why ten seconds.** The buffer should normally win, since only its own orders free its pins. If it is merely waiting for the link, repair asks the same home, and the store fetches the frame once.
We did not measure other values.

**What went wrong.** The first version also fetched from buffers that were over half full. The simulation **failed** at once: seed 1679 broke promise 6, and `TestFullBuffersOnShortLinks` had 58 late refusals
where a plain sender has 30. Repair was spending a short link on frames that free no room. A crowded buffer already asks every store, so repair now leaves its frames to it.
The model's buffers had never reported how full they are, as real ones do, and now report it.

Each case has a test that failed before: four in `internal/keeper/repair`, and two on real clusters in `lab/e2e/repair_test.go`.
