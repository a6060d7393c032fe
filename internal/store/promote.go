package store

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/flow/link"
)

// The queue for the link and the disks is strictly ordered, so a full link would starve the last classes.
// While a class has had less than its share, its oldest copies are therefore promoted to the head of the queue.
// All of this runs under receiver.mu.

// enlist has a copy wait for promotion, unless it is of the first class.
func (r *receiver) enlist(in *incoming) {
	if class := in.rank.Class(); class != link.FrameClass {
		r.waiting[class] = append(r.waiting[class], in)
	}
}

// delist undoes enlist.
func (r *receiver) delist(in *incoming) {
	class := in.rank.Class()
	r.waiting[class] = slices.DeleteFunc(r.waiting[class], func(other *incoming) bool { return other == in })
	in.promoted = false
}

// promote promotes as many copies of each class as its share has room for, and demotes the rest.
func (r *receiver) promote(now time.Time) {
	for class, waiting := range r.waiting {
		if len(waiting) == 0 {
			continue
		}
		left := r.shares.left(now, link.Class(class))
		for _, in := range waiting {
			due := left > 0
			if !due && !in.promoted {
				break // those that are promoted come first
			}
			if due != in.promoted {
				in.promoted = due
				r.requeue(in)
			}
			left -= max(in.size-in.next, 1)
		}
	}
}

// requeue tells the queue a copy's present rank.
func (r *receiver) requeue(in *incoming) {
	rank := in.rank
	if in.promoted {
		rank = link.Output
	}
	if in.nearby != nil {
		r.queue.RerankNearby(in.nearby, rank)
	} else {
		r.queue.Rerank(in.transfer, rank)
	}
}
