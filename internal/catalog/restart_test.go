package catalog

import (
	"testing"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

// Its own stores may be empty, and those who remember may be starting too.
func TestANewKeeperGivesEverybodyAMomentToStart(t *testing.T) {
	for _, late := range [][]string{{"c0", "c1"}, {"buffer"}} {
		s := newScene(t)
		started := s.now
		s.nodes[late[0]].Merge(Records{Series: []SeriesRecord{{Series: stream, Record: Record{Saved: frame.SetOf(0)}}}})
		for _, name := range late {
			s.boots[name] = 0
		}
		for range 4 {
			if s.hear(); s.Current(s.now, started) {
				t.Fatalf("it would answer without %s", late)
			}
		}
		for _, name := range late {
			s.boots[name] = 1
		}
		if s.after(1, "known 1"); !s.Current(s.now, started) {
			t.Fatal("it has heard everybody, and still waits")
		}
	}
}

// A frame that was destroyed is seen already, and its buffer has already let it go. Only saved is news.
func TestAFrameThatIsSentAgainDuringADoubtIsNotCondemnedAsSaved(t *testing.T) {
	for sentAgain := range 10 {
		s := newScene(t)
		s.has("buffer", frame.Released, 0)
		for range sentAgain {
			s.hear()
		}
		s.hear("r0", "r1", "c0", "c1")
		s.nodes["buffer"].Merge(Records{Series: []SeriesRecord{{Series: stream, Record: Record{Saved: frame.SetOf(0)}}}})
		s.hear("buffer")
		if lost := s.Record(stream).Lost(destroyedSaved); !lost.Empty() {
			t.Fatalf("after %d s, frame %s was called destroyed before the stores were asked again", sentAgain, lost)
		}
	}
}
