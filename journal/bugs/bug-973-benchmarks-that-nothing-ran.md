# Bug 973: lab/load's workers got no results, and nothing ran it

**Cause.** The roles changed and the stand-ins did not. Stand-in workers named no build of their program, and stand-in buffers and stores did not serve `ReadRun`.
[Bug 607](bug-607-benchmark-year.md) was the same thing. That time we mended the benchmark and left the cause, which is that CI ran no benchmark.

**The mend.** The stand-ins do both, and `scripts/test benchmarks` is part of CI. It plays every Go benchmark once with `-short`, finding them by itself, and small cases of
`butterfly-lab bench`, `bench overload` and benchmarks/peers. That took 464 s on two cores, builds included, of which lab/load had 129 s and resultdb 174 s.
The small cases with stand-in workers demand exactly one result for each frame. `BenchmarkSteady` is new, and gives the cost of keepers and the ledger when nothing goes wrong.

**Not shown.** We did not play the full sizes again. In the one small case of `WholeRun` whose output we read, Corbel owed nothing by the time that its keeper answered.
