package main

import (
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/store"
)

func init() { addRole(cluster.Store, "Run a storage machine of a site", store.Run) }
