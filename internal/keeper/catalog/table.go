package catalog

import (
	"maps"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A table has a run's series, in the order in which they were heard of. It is a list with an index, and not a map,
// so that a snapshot need copy only the list.
type table struct {
	list   []*series
	places map[frame.Series]int32
	shared bool // a snapshot has places too
}

// get is nil for a series that the table lacks.
func (t *table) get(name frame.Series) *series {
	if place, known := t.places[name]; known {
		return t.list[place]
	}
	return nil
}

func (t *table) add(name frame.Series) *series {
	if t.shared || t.places == nil {
		places := make(map[frame.Series]int32, len(t.places)+1)
		maps.Copy(places, t.places)
		t.places, t.shared = places, false
	}
	s := &series{name: name, place: int32(len(t.list)), state: &state{}}
	t.list, t.places[name] = append(t.list, s), s.place
	return s
}

func (t *table) all(yield func(frame.Series, *series) bool) {
	for _, s := range t.list {
		if !yield(s.name, s) {
			return
		}
	}
}
