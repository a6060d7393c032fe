package inventory

import (
	"fmt"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A saved frame whose every copy is destroyed forfeits that state, and if it is sent again it must earn it again. Records only
// grow, so Saved cannot say that. Instead, each destruction has a record, and each is answered by a SavedAgain of the same round.

func (r Reason) inRound(round int) Reason {
	if round == 1 {
		return r
	}
	return Reason(fmt.Sprint(r, "_", round))
}

// Forfeits is the frames whose latest destruction has no answer, by the reason of that record.
func (r Record) Forfeits() (forfeits map[Reason]frame.Set) {
	for round := 1; ; round++ {
		reason := DestroyedSaved.inRound(round)
		destroyed := r.Lost(reason)
		if destroyed.Empty() {
			return forfeits
		}
		if forfeits == nil {
			forfeits = map[Reason]frame.Set{}
		}
		forfeits[reason] = destroyed.Minus(r.Lost(SavedAgain.inRound(round)))
	}
}

// Forfeited is the frames that are in Saved, and are not saved any more.
func (r Record) Forfeited() (all frame.Set) {
	for _, frames := range r.Forfeits() {
		all = all.Union(frames)
	}
	return all
}

// Savings counts the times that a frame has become saved. It only grows, so it shows which of two records is behind.
func (r Record) Savings() int {
	total := r.Saved.Len()
	for round := range len(r.Forfeits()) {
		total += r.Lost(SavedAgain.inRound(round + 1)).Len()
	}
	return total
}

// Saving is what must be merged into the record to say that some frames are in two locations.
func (r Record) Saving(frames frame.Set, at time.Time) Record {
	news, forfeits := Record{Saved: frames}, r.Forfeits()
	for round := 1; round <= len(forfeits); round++ {
		again := frames.Intersect(forfeits[DestroyedSaved.inRound(round)])
		news.Losses = append(news.Losses, Losses(again, SavedAgain.inRound(round), at)...)
	}
	return news
}

// Destroying is the loss records for frames that have existed, and of which every copy is gone.
func (r Record) Destroying(frames frame.Set, at time.Time) []Loss {
	losses := Losses(frames.Minus(r.Saved), Destroyed, at)
	for round, left := 1, frames.Intersect(r.Saved); !left.Empty(); round++ {
		again := left.Intersect(r.Lost(SavedAgain.inRound(round)))
		losses, left = append(losses, Losses(left.Minus(again), DestroyedSaved.inRound(round), at)...), again
	}
	return losses
}

// Public is the reason as the catalog gives it.
func (r Reason) Public() Reason {
	if strings.HasPrefix(string(r), string(DestroyedSaved)) {
		return Destroyed
	}
	if strings.HasPrefix(string(r), string(NeverReceived)) {
		return NeverReceived
	}
	return r
}
