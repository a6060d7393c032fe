// Reconstruct is the pedestals example's processing program. Workers can start
// it for each frame or keep it resident.
package main

import (
	"github.com/halcyon-daq/butterfly/examples/pedestals"
	"github.com/halcyon-daq/butterfly/program"
)

func main() { program.Serve(pedestals.Reconstruct) }
