package main

import (
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper"
)

func init() {
	addRole(cluster.Keeper, "Run a site's front door: catalog, repair and leases", keeper.Run)
}
