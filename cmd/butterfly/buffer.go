package main

import (
	"github.com/halcyon-daq/butterfly/internal/buffer"
	"github.com/halcyon-daq/butterfly/internal/cluster"
)

func init() {
	addRole(cluster.Buffer, "Run a readout node, which takes frames from the detector", buffer.Run)
}
