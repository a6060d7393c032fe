package main

import (
	"fmt"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/cli"
)

// checkNoConflict fails for an output of a frame that has two contents, since nobody has chosen between them.
func checkNoConflict(output client.Name, conflict bool) error {
	if !conflict || output.Pass == "" {
		return nil
	}
	return cli.Exit(exitUnfinished, fmt.Errorf("different bytes were sent as a frame of %s, which may be made of "+
		"either: `butterfly gaps %d` names the frame", output, output.Run))
}
