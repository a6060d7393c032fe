package repair

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/model/parity"
)

// A groupStory has seven stores at Ridgeway. Frames 0 to 3 are on the first four, and their parities on the next.
type groupStory struct {
	*story
	frames   map[string]frame.Set
	parities []string
}

const groupStores, groupRows = 7, 4

func storeName(i int) string { return fmt.Sprint("r", i) }

func newGroupStory(t *testing.T, hold cluster.Hold, parities int) *groupStory {
	s := &groupStory{story: newStory(t, "r2", "r3", "r4", "r5", "r6"), frames: map[string]frame.Set{}}
	s.config.Hold = hold
	group := parity.Group{Parities: parities}
	for n := range uint32(groupRows) {
		group.Rows = append(group.Rows, []frame.Copy{{Key: raw.At(n)}})
		s.give(storeName(int(n)), frame.SetOf(n))
	}
	for i := range parities {
		store := storeName(groupRows + i)
		listed := []parity.Listing{group.Listing(frame.SumOf([]byte(store)))}
		s.view.Hear(s.now, s.source(store), inventory.Update{Boot: 1, Parities: listed})
		s.parities = append(s.parities, store)
	}
	s.plans(aWhile)
	return s
}

func (s *groupStory) give(store string, frames frame.Set) {
	s.frames[store] = s.frames[store].Union(frames)
	s.has(store, raw, frame.Primary, slices.Collect(s.frames[store].All())...)
}

// repair carries out every request for a while.
func (s *groupStory) repair() {
	for end := s.now.Add(4 * aWhile); s.now.Before(end); s.now = s.now.Add(100 * time.Millisecond) {
		for _, name := range s.view.Changed() {
			s.planner.Changed(name)
		}
		for _, r := range s.planner.Plan(s.now, func(frame.Series) bool { return true }) {
			s.give(r.To.Name, r.Frames)
			s.planner.Finished(s.now, r, false)
		}
	}
}

func (s *groupStory) survives(lost ...string) bool {
	lacking := frame.Span(0, groupRows)
	for store, frames := range s.frames {
		if !slices.Contains(lost, store) {
			lacking = lacking.Minus(frames)
		}
	}
	left := slices.DeleteFunc(slices.Clone(s.parities), func(store string) bool { return slices.Contains(lost, store) })
	return lacking.Len() <= len(left)
}

// Bug 1631.
func TestAGroupWithTwoParitiesComesToSurviveTwoStoresAgain(t *testing.T) {
	for first := range groupStores {
		s := newGroupStory(t, cluster.HoldByTwoParities, 2)
		s.view.Miss(s.now, s.source(storeName(first)))
		s.repair()
		for second := range groupStores {
			for third := range second {
				if !s.survives(storeName(first), storeName(second), storeName(third)) {
					t.Errorf("long after store %d was lost, stores %d and %d would take frames", first, second, third)
				}
			}
		}
	}
}

// Bug 1632. The purge will take the parity, and the frames that the deletion names.
func TestAFrameThatADeletionSparesGetsACopyBeforeThePurge(t *testing.T) {
	s := newGroupStory(t, cluster.HoldByParity, 1)
	record := inventory.RunRecord{Version: inventory.RunVersion{Revision: 1}}
	record.Deletion.Delete(1, []inventory.Extent{{Stream: raw.Stream, Frames: frame.Span(0, 3)}})
	s.view.MergeRun(raw.Run, record)
	s.repair()
	var copies [groupRows]int
	for _, frames := range s.frames {
		for n := range frames.All() {
			copies[n]++
		}
	}
	if copies != [...]int{1, 1, 1, 2} {
		t.Errorf("the frames have %v copies", copies)
	}
}
