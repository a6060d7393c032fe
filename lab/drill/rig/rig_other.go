//go:build !linux

package rig

import (
	"context"
	"errors"
	"net"

	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

var errNeedsLinux = unplayable(errors.New("a drill needs Linux, for its namespaces, TUN and loop devices"))

// A Rig cannot be started here. Its methods exist so that its callers compile.
type Rig struct{ Cluster *local.Cluster }

// Start always fails.
func Start(context.Context, Options) (*Rig, error) { return nil, errNeedsLinux }

func (*Rig) Begin()                                                                {}
func (*Rig) Apply(context.Context, scenario.Fault) (Effect, error)                 { return Effect{}, errNeedsLinux }
func (*Rig) Dialer(string) func(context.Context, string, string) (net.Conn, error) { return nil }
func (*Rig) Goodput(context.Context, string, float64) (float64, error)             { return 0, errNeedsLinux }
func (*Rig) Traffic() map[string]Traffic                                           { return nil }
func (*Rig) Usage() map[cluster.Role]Usage                                         { return nil }
func (*Rig) Up(string) bool                                                        { return false }
func (*Rig) Close() error                                                          { return nil }
func (*Rig) Disks() map[string]string                                              { return nil }
