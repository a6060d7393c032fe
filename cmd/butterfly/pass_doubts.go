package main

import (
	"fmt"
	"io"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/cli"
)

// printDoubts says what the cluster cannot check of a pass.
func printDoubts(w io.Writer, p client.Pass) {
	if p.BuildUnverified {
		cli.Row(w, "unverified", "the program lists no `build`, so two versions of it may share an ID")
	}
	printUnknownFiles(w, p)
}

func printUnknownFiles(w io.Writer, p client.Pass) {
	for _, path := range p.UnknownFiles {
		fmt.Fprintf(w, "It is unknown whether its file %s was incomplete, since that result is gone.\n", path)
	}
}
