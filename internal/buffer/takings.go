package buffer

import (
	"slices"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// takings is the names that this process has taken: for each series, those taken once or more, twice or more, and so on.
// A buffer that relays forgets old checksums, so it cannot always tell a repeat from other bytes. It can still count.
type takings map[frame.Series][]frame.Set

// take counts a taking of a name, and returns how many came before.
func (t takings) take(key frame.Key) (before int) {
	rounds := t[key.Series()]
	if before = slices.IndexFunc(rounds, func(round frame.Set) bool { return !round.Has(key.N) }); before < 0 {
		before, rounds = len(rounds), append(rounds, nil)
	}
	rounds[before] = rounds[before].With(key.N)
	t[key.Series()] = rounds
	return before
}

func (t takings) has(key frame.Key) bool {
	rounds := t[key.Series()]
	return len(rounds) > 0 && rounds[0].Has(key.N)
}

// originOf gives an upload that has arrived whole its origin. Each taking of a name gets another, as if it
// were in another life, so a deletion that saw one cannot take the bytes of the next for it.
func (b *buffer) originOf(u *upload) frame.Origin {
	if u.origin == 0 {
		life := b.storage.Boot()
		b.mu.Lock()
		defer b.mu.Unlock()
		u.origin = frame.OriginIn(life+uint64(b.takings.take(u.key))) | u.doubt | b.standIn(u.key.Stream)
	}
	return u.origin
}
