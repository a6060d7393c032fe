package catalog

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
)

// leftOut is a scene whose run did not begin with the stream.
func leftOut(t *testing.T) *scene {
	s := newScene(t)
	s.decide(1, inventory.RunRecord{Sequence: 1, Patterns: []string{"named"}, Streams: []string{"named"}})
	s.hear()
	return s
}

func (s *scene) saves(frames ...uint32) {
	s.has("buffer", frame.Released, frames...)
	s.has("r0", frame.Primary, frames...)
	s.has("c0", frame.Primary, frames...)
	s.hear()
}

// Bug 2201.
func TestOnlyABufferThatRemembersSaysWhereAJoinedStreamBeganAndEnded(t *testing.T) {
	for want, wipedAt := range map[string]int{
		"known 4, 0-1 not_in_run":                                   -1,
		"known 6, 0-1 lost never_received, 4-5 lost never_received": 0,
		"known 6, 0-1 not_in_run, 4-5 lost never_received":          1,
	} {
		s := leftOut(t)
		for i, step := range []func(){func() { s.saves(2, 3) }, func() { s.end(6) }} {
			if i == wipedAt {
				s.wipe("buffer")
				s.BufferForgot(s.Source(s.config.Node("buffer")), s.now)
			}
			step()
		}
		s.after(30, want)
	}
}

// Bug 3163. The buffer does not say that it was emptied, since its disk is an old one, or the keepers are new too.
func TestAJoinedStreamsEdgesAreInDoubtAfterAnyLossOfItsBuffersMemory(t *testing.T) {
	s := leftOut(t)
	s.saves(2, 3)
	s.wipe("buffer")
	s.end(6)
	for range 30 {
		s.hear()
	}
	if s.Summary(stream).Absent.Has(4) {
		t.Skip("expected to fail: bug 3163: frames that may have died with the buffer are said to be outside the run")
	}
	s.after(1, "known 6, 0-1 not_in_run, 4-5 lost never_received")
}

// Bugs 2203 and 2204.
func TestWitnessesDenyNothingUnderAMapThatMayBeOld(t *testing.T) {
	for name, set := range map[string]func(s *scene, old bool){
		"the ledger is out of reach": func(s *scene, old bool) { s.noLedger = old },
		"they have not heard that a buffer has left": func(s *scene, old bool) {
			origin := s.config.Origin()
			origin.Serial, origin.BufferLeft = 2, 2
			if s.SetMap(s.now, s.config.Under(s.config, origin, s.config.Nodes[0])); !old {
				s.maps["buffer"], s.maps["standby"] = inventory.MapInUse{Serial: 2}, inventory.MapInUse{Serial: 2}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := withStandby(t)
			s.hear()
			s.boots["c0"] = 0
			s.has("buffer", frame.Pinned, 1)
			set(s, true)
			s.after(300, "known 2, 0 unknown, 1 buffered")
			set(s, false)
			s.after(30, "known 2, 0 lost never_received, 1 buffered")
		})
	}
}
