package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

var witnessToAll = inventory.Gauges{Witness: inventory.Witness{Informed: true, KnowsAll: true}}

// withStandby is a scene in which the stream has a standby, and both buffers are witnesses.
func withStandby(t *testing.T) *scene {
	s := newScene(t)
	standby := &cluster.Node{Name: "standby", Location: cluster.Readout, Role: cluster.Buffer}
	s.config.Nodes, s.config.StandbyCount = append(s.config.Nodes, standby), 1
	s.View, s.nodes["standby"], s.boots["standby"] = NewView(s.config, s.site), inventory.New(), 1
	s.mapped(1, "buffer", "standby")
	s.gauges = map[string]inventory.Gauges{"buffer": witnessToAll, "standby": witnessToAll}
	return s
}

func (s *scene) records(node string, reason inventory.Reason, frames ...uint32) {
	record := inventory.Record{Losses: inventory.Losses(frame.SetOf(frames...), reason, s.now)}
	s.nodes[node].Merge(inventory.Records{Series: []inventory.SeriesRecord{{Series: stream, Record: record}}})
}

// Bugs 822 and 866. The store is silent for longer than its grace.
func TestBesideASilentStoreOnlyWitnessesCanDenyAFrame(t *testing.T) {
	const lost, unknown = "known 2, 0 lost never_received, 1 buffered", "known 2, 0 unknown, 1 buffered"
	restarted := inventory.Gauges{Witness: inventory.Witness{Informed: true}}
	for name, test := range map[string]struct {
		change func(*scene)
		want   string
	}{
		"both ran throughout":    {func(*scene) {}, lost},
		"the buffer restarted":   {func(s *scene) { s.gauges["buffer"] = restarted }, unknown},
		"the standby restarted":  {func(s *scene) { s.gauges["standby"] = restarted }, unknown},
		"the standby is silent":  {func(s *scene) { s.boots["standby"] = 0 }, unknown},
		"its relay was given up": {func(s *scene) { s.records("buffer", inventory.BufferFailed, 0) }, unknown},
	} {
		t.Run(name, func(t *testing.T) {
			s := withStandby(t)
			s.hear()
			s.boots["c0"] = 0
			s.has("buffer", frame.Pinned, 1)
			s.end(2)
			test.change(s)
			s.after(300, test.want)
		})
	}
}

func TestARefusedFrameIsLostOnlyOnceTheStandbyHasDeniedIt(t *testing.T) {
	s := withStandby(t)
	s.records("buffer", inventory.Throttled, 0, 1)
	s.after(4, "known 2, 0-1 unknown")
	s.has("standby", frame.Pinned, 0)
	s.after(4, "known 2, 0 buffered, 1 lost throttled")

	s.boots["standby"] = 0
	s.records("buffer", inventory.Throttled, 2)
	s.after(300, "known 3, 0 buffered, 1 lost throttled, 2 unknown")
}

// Bug 1365.
func TestAStandbyIsToldTheNamesOfARunThatHasEnded(t *testing.T) {
	s := withStandby(t)
	s.has("r0", frame.Primary, 0)
	s.has("c0", frame.Primary, 0)
	s.MergeRun(stream.Run, inventory.RunRecord{Ended: true, Frames: 1, Streams: []string{stream.Stream}})
	s.after(5, "known 1")
	if told := cluster.Names(s.Lacking(stream, nil)); !slices.Contains(told, "standby") {
		t.Errorf("only %v are told", told)
	}
}

// Bug 1366.
func TestNoStoreNeedDenyAMistypedStream(t *testing.T) {
	s := withStandby(t)
	s.MergeRun(stream.Run, inventory.RunRecord{Streams: []string{stream.Stream}})
	s.hear()
	if stores, _, _ := s.Deniers(frame.Series{Run: stream.Run, Stream: "typo"}, true); len(stores) > 0 {
		t.Errorf("%d stores must answer", len(stores))
	}
}

// Bug 822. The store has read frame 0 from the buffer's earlier life, and answers before its sync ends.
func TestAFrameThatAStoreWasSyncingIsNotCalledLost(t *testing.T) {
	s := newScene(t)
	s.hear()
	s.wipe("buffer")
	restarted := s.now
	s.gauges = map[string]inventory.Gauges{"c0": {Taking: 1, TakingFor: 1100 * time.Millisecond}}
	s.hear()
	s.gauges["buffer"] = inventory.Gauges{
		Witness: inventory.Witness{Informed: true, KnowsAll: s.HeardStoresSince(restarted)},
	}
	s.has("c0", frame.Primary, 0)
	s.boots["c0"] = 0
	s.has("buffer", frame.Pinned, 1)
	s.after(30, "known 2, 0 unknown, 1 buffered")

	s.boots["c0"], s.gauges["c0"] = 1, inventory.Gauges{Taking: 1, TakingFor: time.Second}
	s.has("r0", frame.Primary, 0)
	s.after(5, "known 2, 1 buffered")
	if !s.HeardStoresSince(restarted) {
		t.Error("a copy that began later keeps the buffer from becoming a witness")
	}
}
