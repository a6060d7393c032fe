# Bug 1639: a buffer's copies stalled after a cut

**How it showed.** The simulation found it. At 25342ad8, timing 1701 of random-1679.json in `TestFullBuffersAtTheEdge` refused a frame when the sites had been able to take frames for 12 s.
Ridgeway is cut off for 4.5 s while Corbel's link loses packets. One store at Corbel then fetched nothing from the buffers for seconds on end.

**Cause.** We replayed that commit, printing each store's queue. The store had asked one at Ridgeway for all of a copy just before the cut, and TCP left that connection silent long afterwards.
A source's rate was measured only while it had more to give, so this one kept its old rate, and its 800 kB counted as on the link. The buffer's rate had sunk meanwhile, so its copies wanted and got only 100 kB of credit. With more in flight than its credit, the store asked for nothing, and so neither rate could change.

**Mend.** A source is *stalled* once all its busy connections have been silent for a second. Its bytes then do not count as in flight, and its rate falls, so that it gives up its part of the window too.

**Tried before.** 519223c7 let a frame wait on through a standstill for as long as a store answers. The frame was refused five seconds later, so that was taken back.

**Cost.** When such connections wake, their bytes come on top of the window.

**Tests.** `TestAStalledSourceHoldsUpNoOther` fails without the mend. Timing 1701 is an ordinary test again, but other changes have shifted it, so it passes either way.
