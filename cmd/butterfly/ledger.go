package main

import (
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/ledger"
)

func init() {
	addRole(cluster.Ledger, "Run a member of the ledger, where the sites agree on results", ledger.Run)
}
