# The fixed cost of a small frame

**The problem.** At f8cda1f, 2,400 frames of 10 kB a second were too many for 32 cores. The aim is 10,000 a second.

**How we measured.** Each figure is from one drill on 32 virtual cores, with two for each node, 600 streams and 480 slots. Every process profiled itself for eight seconds. A share is of that role's own time, so most changes have a profile's word for their gain, and were not timed alone.

| What we saw | What we did |
|---|---|
| Results came at 1,300 a second with every slot busy. A worker made eight transfers at a time, and a small output waits 30 to 50 ms for two syncs | Small outputs have 128 turns of their own |
| Each result cost the stores nine requests. Five were for a neighbour's copy and for dropping it | The keeper brings a frequent small output to the other site, and makes no third copy |
| Each change to a store's queue went through the whole queue: 8% | Changes to a long queue share a step |
| Each piece, order and call had a write of its own | Those that come close together share one. A lone one never waits. See also [cheap calls](cheap-calls.md) |
| Each record had a write of its own: 8% of a buffer | The leader of a sync writes them all |
| A checkpoint dropped the pages of every live stream, and 2,300 a second were read back | They stay in memory for four seconds |
| Stacks grew three times in each new goroutine: up to 8% of a store | They grow once. That saved less than half of it |
| The incarnation's note was parsed for each order: 5% of a buffer | It is parsed once |
| With 2,000 streams, keepers spent 78% of a run's first seconds on working out the same placement several times | It is shared, and begun at the start |
| The drill's detector opened a connection for each frame that waited. At 10,000 a second it took nine cores, and delivered a tenth | Frames wait in a line for each buffer. It then took three cores, with the observers |

**Brought outputs.** They bypass the link's queue, so a store welcomes them only while their class would be at its head anyway. They add a round trip to a result, so rare ones still go to a neighbour.
We thought of sending the bytes in the worker's report, which would save another request. An output would then die with its worker and keeper, and every poll would repeat it.

**Wrong guesses.** We took the first two plays with brought outputs to show that they gain little. In fact the store did not serve the call, and each fell back to the old way in silence. Counting the calls showed it.
Opening the detector's connections 64 at a time did not save it, since each waiting frame still had two goroutines.

## Where it stands

We played the first 24 s of that scenario, with its burst and its dead store, three times each in turn. Both builds have the separate turns, the shared steps, the gathered pieces and the cheap calls. Only the second has the rest of the table.

| CPU seconds for 57,600 frames | Before | After |
|---|---|---|
| Buffers | 50, 51, 82 | 44, 45, 45 |
| Stores | 183, 185, 212 | 124, 124, 124 |
| Keepers | 170, 174, 209 | 132, 134, 136 |
| All roles, in ms a frame | 8.9, 9.1, 11.0 | 6.8, 6.9, 7.0 |
| Median added wait, s | 2.1, 2.6, 14.5 | 1.1, 1.1, 1.1 |

The worst play before failed. Its host withheld a quarter of the processors' time, and the old detector gave up on 23,072 frames.
In it, 57 frames were called lost and then turned up ([bug 1480](bugs/bug-1480-lost-frames-that-turned-up.md)). That is what happens when abandoned requests are read late.

That is far from the 2 ms that 10,000 frames a second need. At that rate, an earlier build filled the machine while it took in about 6,000 frames a second, and made next to no results.
No single cost is large any more. A keeper hears of each frame about ten times, and all six do so. A store still serves four calls for each result, and each copy has its own goroutines.
