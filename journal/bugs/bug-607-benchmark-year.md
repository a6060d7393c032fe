# Bug 607: `BenchmarkYear` no longer ran

An independent review found it.

**Cause.** The benchmark of lab/load writes a year's ledger by hand, and its stores are stand-ins. It had fallen behind in four ways: the ledger's values have version 2, a pass is deflated,
a prompt pass must have its run's parameters, and a keeper asks the stores for the marks of its backups and gives them new ones. CI does not run benchmarks, so nothing said so.

**Fix.** It follows all four. No demand has changed. `go test ./lab/load -run '^$' -bench '^BenchmarkYear$' -benchtime 1x` plays it.
