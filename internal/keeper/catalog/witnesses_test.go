package catalog

import (
	"fmt"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// mapped has the keeper and all machines go by a map, under which some buffers have ever taken the stream.
func (s *scene) mapped(serial int64, everTook ...string) {
	origin := cluster.Origin{Serial: serial, EverTook: map[string][]string{"s": everTook}}
	s.SetMap(s.now, s.config.Under(s.config, origin, s.config.Nodes[0]))
	s.maps = map[string]inventory.MapInUse{}
	for name := range s.nodes {
		s.maps[name] = inventory.MapInUse{Serial: serial}
	}
}

// restartKeeper keeps only the run's record, as the stores would.
func (s *scene) restartKeeper() {
	record, _ := s.View.Run(1)
	s.View = NewView(s.config, "ridgeway")
	s.MergeRun(1, record)
}

func (s *scene) end(frames uint32) {
	record, _ := s.View.Run(1)
	s.decide(1, record.WithEnd(frames))
}

// Bug 826.
func TestNothingIsLostWhileAMachineMayHaveANewerMap(t *testing.T) {
	const waits, lost = "known 2, 0-1 unknown", "known 2, 0 lost never_received, 1 lost destroyed"
	for _, c := range []struct {
		own   int64
		node  string
		its   inventory.MapInUse
		want  string
		whole int // outputs that are not lost
	}{
		{2, "buffer", inventory.MapInUse{Serial: 3}, waits, 1},
		{2, "c1", inventory.MapInUse{Serial: 3}, waits, 1},
		{0, "c1", inventory.MapInUse{Edited: "another file"}, waits, 1},
		{2, "buffer", inventory.MapInUse{Serial: 1}, lost, 0},
	} {
		s := newScene(t)
		s.mapped(c.own, "buffer")
		s.after(5, "known 0")
		s.maps[c.node] = c.its
		s.has("buffer", frame.Released, 1)
		s.end(2)
		s.Expect(stream.InPass(frame.Prompt), frame.SetOf(0))
		s.after(60, c.want)
		if lost := s.Summary(stream.InPass(frame.Prompt)).Lost; lost.Len() != 1-c.whole {
			t.Errorf("%+v: the lost outputs are %q", c, lost)
		}
	}
}

// Bug 821.
func TestABufferThatMayHaveTakenAStreamMustAnswer(t *testing.T) {
	const waits, lost = "known 1, 0 unknown", "known 1, 0 lost never_received"
	for name, c := range map[string]struct {
		history func(s *scene)
		want    string
	}{
		"it never did":                    {func(*scene) {}, lost},
		"the stream moved there and back": {func(s *scene) { s.mapped(3, "buffer", "other"); s.hear() }, waits},
		"it goes by its own file":         {func(s *scene) { delete(s.maps, "other"); s.hear() }, waits},
		"its secrets are from a file that was never the map": {func(s *scene) {
			s.maps["other"] = inventory.MapInUse{Serial: 1, MayStray: true}
			s.hear()
		}, waits},
		"the run is older than the first map": {func(s *scene) {
			record, _ := s.View.Run(1)
			record.Layouts = []uint64{7}
			s.decide(1, record)
		}, waits},
		"this keeper has never heard it": {(*scene).restartKeeper, waits},
	} {
		t.Run(name, func(t *testing.T) {
			s, other := newScene(t), &cluster.Node{Name: "other", Location: cluster.Readout, Role: cluster.Buffer}
			s.config.Nodes, s.nodes["other"], s.boots["other"] = append(s.config.Nodes, other), inventory.New(), 1
			s.mapped(1, "buffer")
			s.restartKeeper()
			s.MergeRun(1, inventory.RunRecord{Streams: []string{"s"}})
			s.hear()
			c.history(s)
			s.boots["other"] = 0
			s.end(1)
			s.after(60, c.want)
			s.boots["other"] = 1
			s.after(9, lost)
		})
	}
}

func TestLossesThatRestedOnAWithdrawnEndDoNotComeBack(t *testing.T) {
	s := newScene(t)
	s.has("buffer", frame.Pinned, 1)
	s.end(100)
	s.after(9, "known 100, 0 lost never_received, 1 buffered, 2-99 lost never_received")
	record, _ := s.View.Run(1)
	s.decide(1, record.WithoutEnd())
	if got := fmt.Sprint(s.Corrected(), s.Corrected()); got != "[1] []" {
		t.Errorf("the corrected runs are %s", got)
	}
	s.has("buffer", frame.Pinned, 1, 3)
	s.after(9, "known 4, 0 unknown, 1 buffered, 2 unknown, 3 buffered")

	s.has("buffer", frame.Pinned, 1, 2, 3)
	s.hear()
	s.boots["buffer"] = 0
	s.end(9)
	s.after(60, "known 9, 0 unknown, 1-3 buffered, 4-8 unknown")
	s.boots["buffer"] = 1
	s.after(9, "known 9, 0 lost never_received, 1-3 buffered, 4-8 lost never_received")
}

func TestAFrameBeyondTheEndIsListedAsKeptOrAsLost(t *testing.T) {
	s := newScene(t)
	s.end(1)
	s.has("buffer", frame.Pinned, 0, 1, 4)
	losses := append(inventory.Losses(frame.SetOf(2), inventory.Throttled, s.now), inventory.Losses(frame.SetOf(3), inventory.BufferFailed, s.now)...)
	s.merge(stream, inventory.Record{Losses: losses})
	s.hear()
	s.has("buffer", frame.Pinned, 0, 1)
	s.after(20, "known 1, 0 buffered")
	c := s.Stream(stream)
	got := fmt.Sprint("kept ", c.BeyondEnd)
	for _, g := range c.LostBeyondEnd {
		got += fmt.Sprintf(", %s %s", frame.Span(g.From, g.To), g.Reason)
	}
	if want := "kept 1, 2 throttled, 3 buffer_failed, 4 destroyed"; got != want {
		t.Errorf("the catalog says %q, want %q", got, want)
	}
}

func TestAsOfDoesNotPassOverABuffersUnreadDisk(t *testing.T) {
	s := newScene(t)
	s.hear()
	read := s.now
	s.gauges = map[string]inventory.Gauges{"buffer": {Disks: 1, DisksOut: []inventory.DiskProblem{{Dir: "a"}}, Unread: true}}
	if s.hear(); !s.AsOf(1).Equal(read) {
		t.Errorf("as of %s, but the disk was last read at %s", s.AsOf(1), read)
	}
	s.gauges = nil
	if s.hear(); !s.AsOf(1).Equal(s.now) {
		t.Errorf("with the disk back, as of %s", s.AsOf(1))
	}
}
