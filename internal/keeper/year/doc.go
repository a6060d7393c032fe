// Package year measures a real keeper, and a real ledger, with a year of runs
// behind them. The buffers and stores are stand-ins that serve the real protocol
// from inventories and have no bytes. It has only a benchmark:
//
//	go test ./internal/keeper/year -bench . -v
package year
