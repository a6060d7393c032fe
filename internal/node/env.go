package node

import (
	"context"
	"os"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
	"github.com/halcyon-daq/butterfly/program"
)

// An Env is a role's way to the world outside its process. A simulation hands
// the real roles one of its own, so they must not reach a peer or a data disk in any other way.
type Env struct {
	Network  wire.Network
	OpenDisk func(dir string, opt disk.Options) (*disk.Disk, error)
	// RunProgram, if set, processes a worker's frames in place of the programs' commands.
	RunProgram func(ctx context.Context, name string, f program.Frame) ([]byte, error)
	// Machine is the host's name, by which keepers know a worker that is beside a store. It may be empty.
	Machine string
	// JobCredential, if set, is the file with a batch job's own credential, which stands in for its node's secrets.
	JobCredential string
	// IdleExit, if set, stops a worker that has had no task for so long.
	IdleExit time.Duration
}

func (e Env) identity(config *cluster.Config, self *cluster.Node) (*auth.Identity, error) {
	if e.JobCredential == "" {
		return auth.LoadIdentity(config, self)
	}
	credential, err := os.ReadFile(e.JobCredential)
	if err != nil {
		return nil, err
	}
	return auth.LoadJob(config, self, credential)
}

// System is the operating system's network, disks and processes.
var System = Env{Network: wire.TCP{}, OpenDisk: disk.Open, Machine: hostname()}

func hostname() string {
	name, _ := os.Hostname() // a machine without one is beside no other
	return name
}
