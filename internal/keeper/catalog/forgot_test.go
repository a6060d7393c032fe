package catalog

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/inventory"
)

// Bug 3163. The buffer was emptied before the frames, unseen by this keeper, or got an old disk after them.
func TestAKeeperThatNeverKnewABuffersLostDiskDoubtsAJoinedStreamsEdges(t *testing.T) {
	for want, oldDisk := range map[string]bool{
		"known 6, 0-1 lost never_received, 4-5 lost never_received": false,
		"known 6, 0-1 not_in_run, 4-5 lost never_received":          true,
	} {
		s := leftOut(t)
		if s.saves(2, 3); oldDisk {
			s.wipe("buffer")
			recalled := []inventory.SeriesRecord{{Series: stream, Record: s.Record(stream)}}
			s.nodes["buffer"].Merge(inventory.Records{Series: recalled})
			s.hear()
		}
		s.BufferRestarted(s.Source(s.config.Node("buffer")), !oldDisk, s.Runs(), s.now)
		s.end(6)
		s.after(30, want)
	}
}

// Bug 3566.
func TestADiskThatWasLostBeforeARunCostsItNothing(t *testing.T) {
	s := leftOut(t)
	s.saves(2, 3)
	s.BufferRestarted(s.Source(s.config.Node("buffer")), true, nil, s.now)
	s.end(6)
	s.after(30, "known 4, 0-1 not_in_run")
}

// Bug 3568.
func TestAnEmptyDiskAloneMarksNoRunWhoseOpeningWasQueued(t *testing.T) {
	s, named := newScene(t), []string{"named"}
	s.decide(1, inventory.RunRecord{Sequence: 1, Patterns: named, Streams: named, Unconfirmed: true})
	s.saves(2, 3)
	s.BufferRestarted(s.Source(s.config.Node("buffer")), true, s.Runs(), s.now)
	s.end(6)
	s.after(30, "known 4, 0-1 not_in_run")
}

// Bug 3163.
func TestAnEmptyDiskMarksAQueuedRunThatItsBufferFoundOpen(t *testing.T) {
	s, named := newScene(t), []string{"named"}
	s.decide(1, inventory.RunRecord{Sequence: 1, Patterns: named, Streams: named, Unconfirmed: true})
	s.saves(2, 3)
	buffer := s.Source(s.config.Node("buffer"))
	buffer.Gauges.QueuedBefore = []uint64{1}
	s.BufferRestarted(buffer, true, s.Runs(), s.now)
	s.end(6)
	s.after(30, "known 6, 0-1 lost never_received, 4-5 lost never_received")
}
