// Package rig runs a scenario's cluster on one Linux machine, and breaks it.
//
// Each node is a real process on a machine of its own, as far as namespaces can
// make one: its own address behind an emulated WAN, its own process IDs, and,
// if the scenario may break it, its own disks. None of that has a name on the
// host, so rigs do not collide, and one that is killed leaves only files in its
// directory.
package rig

import (
	"os"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/drill/rig/wan"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

// Options say what to run.
type Options struct {
	Scenario *scenario.Scenario
	// Dir takes the cluster's files, the nodes' data and logs/NODE.log.
	Dir string
	// Binary is the butterfly program that the nodes run.
	Binary   string
	Programs map[string]cluster.Program
	// Frames is needed only by a scenario that corrupts some.
	Frames Frames
	// Crashed is told of a node that ended though no fault ended it. If a fault is
	// in effect, the node starts again when that ends; otherwise it stays down.
	Crashed func(node string, err error)
}

// Frames lets the rig find raw frames on a disk whose layout it does not know.
type Frames struct {
	// Marker begins every raw frame, and is unlikely anywhere else.
	Marker []byte
	// Identify names the frame that begins with head: 64 bytes, or up to its file's end.
	Identify func(head []byte) (frame.Key, bool)
	// Content is the whole frame, as it was sent.
	Content func(frame.Key) []byte
}

// An Effect is what one fault did.
type Effect struct {
	// Hit names the nodes, or for a fault of whole links the locations.
	Hit []string
	// Disks lists the disks that it struck on each node, if the fault says how many.
	Disks map[string][]int
	// Corrupted lists the frames whose bits were flipped.
	Corrupted []frame.Key
	// Undo ends the fault. It starts nodes again, but does not wait until they are ready.
	Undo func() error
}

// Traffic counts the bytes of the IP packets at one location's link.
type Traffic = wan.Traffic

// Usage is what the nodes of one role have cost, over all their restarts. It
// leaves out the programs that workers run.
type Usage struct {
	CPU     time.Duration // in all
	PeakRSS int64         // of the largest, in bytes
}

// Unplayable is the error of a scenario that cannot be played as written, on
// this machine or at this moment. It says nothing about Butterfly.
type Unplayable struct{ Reason error }

func (u *Unplayable) Error() string { return "cannot be played: " + u.Reason.Error() }
func (u *Unplayable) Unwrap() error { return u.Reason }

func unplayable(reason error) error {
	if reason == nil {
		return nil
	}
	return &Unplayable{reason}
}

// blackHoleVariable names a file that exists while a worker is a black hole.
const blackHoleVariable = "BUTTERFLY_DRILL_BLACK_HOLE"

// BlackHoleFile tells a processing program which file exists while it should fail every frame.
func BlackHoleFile() string { return os.Getenv(blackHoleVariable) }
