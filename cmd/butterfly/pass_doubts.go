package main

import (
	"io"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
)

// printDoubts says what the cluster cannot check of a pass.
func printDoubts(w io.Writer, p client.Pass) {
	if p.BuildUnverified {
		cli.Row(w, "unverified", "the program lists no `build`, so two versions of it may share an ID")
	}
	for _, note := range p.Notes {
		cli.Row(w, "note", note)
	}
	if p.Doubt != "" {
		cli.Row(w, "in doubt", "results may be wrong: "+p.Doubt)
	}
}
