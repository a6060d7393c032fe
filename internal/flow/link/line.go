package link

import (
	"cmp"
	"slices"
)

// A line is the wants of all of a site's stores, in the link's order. A report changes only its own store's, so it
// costs a search for each of those and two plain passes over the rest.
type line struct {
	wants, spare []lined
}

// A lined want has no pointer, so that the line moves as plain memory.
type lined struct {
	Want
	store int
}

// replace puts a store's wants in the place of its earlier ones. names breaks ties, the same way at every report.
func (l *line) replace(store int, wants []Want, names []string) {
	others := slices.DeleteFunc(l.wants, func(w lined) bool { return w.store == store })
	merged, rest := l.spare[:0], others
	for _, want := range wants {
		before, _ := slices.BinarySearchFunc(rest, want, func(other lined, want Want) int {
			return cmp.Or(other.Place.Compare(want.Place), cmp.Compare(names[other.store], names[store]))
		})
		merged, rest = append(append(merged, rest[:before]...), lined{want, store}), rest[before:]
	}
	l.wants, l.spare = append(merged, rest...), others
}

// share fills some room with the best wants. It returns how much of that is one store's, and whether the room is full.
//
// TCP knows nothing of ranks, so a copy that is let in takes the link from all others alike. New frames therefore count
// one and a half times against older ones. At least two thirds of the room is then in use. With only half, the link
// idled while the last new frames crossed.
func (l *line) share(store int, room int64) (share int64, full bool) {
	var urgent int64
	for i := 0; i < len(l.wants) && room > 0; i++ {
		want := &l.wants[i]
		if want.Place.Rank.Urgent() {
			urgent += want.Bytes
		} else {
			room, urgent = room-urgent/2, 0
		}
		if want.store == store {
			share += min(want.Bytes, max(room, 0))
		}
		room -= want.Bytes
	}
	return share, room <= 0
}
