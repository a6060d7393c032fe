// Package load measures real keepers and a real ledger at sizes that one machine
// cannot give a whole cluster. Buffers, stores and workers are stand-ins, which speak
// the real protocol and have no bytes. It has only benchmarks, and each takes minutes:
//
//	go test ./lab/load -timeout 1h -bench Year   # or Start, Idle, Gaps, Steady, Tenfold, WholeRun, Share or Slices
//
// With -short each plays a small case in seconds, which shows only that it still works. CI does that.
//
// Share has a real buffer and real stores, and Slices no stand-ins at all. journal/first-version-at-scale.md has the figures.
package load
