package catalog

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// answers is all that some Facts say of a run. It uses no summary that has been kept.
func answers(v *Facts, id uint64) string {
	var text strings.Builder
	record, version := v.Run(id)
	machine, overdue := v.Awaited(id)
	fmt.Fprintln(&text, record.Ended, record.Frames, record.Deletion.Step, version, machine, overdue,
		v.Late(id), v.Streams(id), v.Owed(id)(""), v.LacksStores())
	for _, name := range slices.SortedFunc(v.AllSeries(id), frame.Series.Compare) {
		fmt.Fprintln(&text, name, *v.summarise(name, v.series(name)), v.Record(name), v.Cover(name), v.InStep(name),
			v.credited(name, v.Site()), v.credited(name, v.OtherSite()), v.Shown(id, 0), v.Arrived(name),
			answeredBy(v.started, v.MayHaveTaken(name)).IsZero())
		for _, h := range v.Holders(name) {
			fmt.Fprintln(&text, h.Name, h.Up, h.Gone, *h.Holding)
		}
	}
	return text.String()
}

type takenSnapshot struct {
	*Facts
	run  uint64
	then string // the view's answers when it was taken
}

// checkSnapshots runs at every step of every scene. The last snapshots must still say what the view did when they
// were taken. It then takes new ones.
func (s *scene) checkSnapshots() {
	s.Helper()
	for _, taken := range s.taken {
		if now := answers(taken.Facts, taken.run); now != taken.then {
			s.Fatalf("a snapshot says\n%s\nbut the view said\n%s", now, taken.then)
		}
	}
	s.taken = nil
	for _, id := range s.ids[:min(len(s.ids), 2)] {
		s.taken = append(s.taken, takenSnapshot{s.Snapshot(id), id, answers(&s.Facts, id)})
	}
}

// The race detector is this test's other half.
func TestASnapshotIsReadWhileItsViewChanges(t *testing.T) {
	s := newScene(t)
	var readers sync.WaitGroup
	defer readers.Wait()
	var frames []uint32
	for n := range uint32(20) {
		frames = append(frames, n)
		s.has("r0", frame.Primary, frames...)
		s.has("c0", frame.Primary, frames...)
		s.boots["c0"] = uint64(n % 3)
		s.hear()
		snapshot := s.Snapshot(stream.Run)
		readers.Go(func() {
			answers(snapshot, stream.Run)
			if here := snapshot.Summary(stream).Here; !here.Equal(frame.Span(0, n+1)) {
				t.Errorf("the snapshot of %d frames has %s", n+1, here)
			}
		})
	}
}

func TestASnapshotIsTakenOnlyOfWhatHasChanged(t *testing.T) {
	s := newScene(t)
	other := frame.Series{Run: stream.Run, Pass: frame.Prompt, Stream: stream.Stream}
	s.has("r0", frame.Primary, 0)
	s.Expect(other, frame.SetOf(0))
	s.hear()
	first := s.Snapshot(stream.Run)
	if s.Snapshot(stream.Run) != first {
		t.Error("a run that has not changed was copied again")
	}
	s.Expect(other, frame.SetOf(0, 1))
	second := s.Snapshot(stream.Run)
	if second.series(stream) != first.series(stream) || second.Record(other).Seen.Equal(first.Record(other).Seen) {
		t.Error("the second snapshot must share the raw series, and have the new output")
	}
}
