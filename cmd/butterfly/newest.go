package main

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
)

// printNewest lists the files that the cluster chooses for a pass.
func printNewest(w io.Writer, p client.Pass) {
	for _, name := range slices.Sorted(maps.Keys(p.Newest)) {
		text := name + "=" + client.NewestPrefix + p.Newest[name].Pass
		if p.Newest[name].Rolling {
			text += ", also within this run"
		}
		cli.Row(w, "follows", text)
	}
}

// noteCalibration tells whoever has opened a run if it has not begun with the newest calibration.
func noteCalibration(w io.Writer, opened client.Run) {
	for _, p := range opened.Passes {
		notes := p.Notes
		if len(p.Newest) > 0 && p.Waiting != "" {
			notes = []string{p.Waiting}
		}
		for _, note := range notes {
			fmt.Fprintf(w, "A note on the prompt pass: %s.\n", note)
		}
	}
}
