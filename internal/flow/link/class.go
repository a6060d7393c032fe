package link

import (
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A Class is a group of ranks. All that a store sends or takes has one, and yields to those before it.
type Class uint8

// The classes, in their order.
const (
	FrameClass      Class = iota // the copies that buffers order
	PromptClass                  // the reads and outputs of the passes that every run gets
	BackfillClass                // what a site is owed from earlier
	BackgroundClass              // later passes, downloads, bundles, restores and scrubbing
	Classes
)

// Class is the rank's class.
func (r Rank) Class() Class {
	switch r {
	case Prompt:
		return PromptClass
	case Backfill:
		return BackfillClass
	case Background:
		return BackgroundClass
	default:
		return FrameClass
	}
}

// HoldsBuffer reports whether a buffer cannot free a frame until its copy of this rank is made.
func (r Rank) HoldsBuffer() bool { return r == First || r == Extra }

// RankOfOutputs is the rank of a series that is made at the sites, and of the reads that go into making it.
func RankOfOutputs(config *cluster.Config, s frame.Series) Rank {
	switch {
	case s.Stream == frame.PackStream:
		return Output
	case s.File() || config.TakesData(s.Pass):
		return Prompt
	default:
		return Background
	}
}
