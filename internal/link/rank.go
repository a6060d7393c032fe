// Package link decides which bytes cross a site's link next.
//
// Many machines share the link, no router ranks their packets, and nobody configures
// its capacity. So the ranking is done before the bytes are asked for. The link is treated
// as one queue of pieces, in one order, of which a window's worth is on its way at a time.
//
//   - Each store has a Queue of the copies that it is fetching. The Queue cuts them into pieces, and
//     asks for the best ones while the store has credit. It spreads them over a few Connections to
//     each source, and asks for the next pieces before the last have arrived.
//   - One of the site's keepers has the Allocator. Stores report what they want, and it divides
//     the window among them as credit, in the same order. Credit is in bytes and stands until the
//     next report, so a store asks for a new piece as soon as one has arrived.
//   - The window is what the link carries in a little over half a second, or less if its queue shows as
//     delay. The link is then never idle, and a copy of a better rank takes it over within a few round trips.
//
// Nothing here does I/O or reads a clock.
package link

import (
	"cmp"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

// A Rank is a copy's claim on the link. Lower goes first.
type Rank uint8

// The ranks, in their order of use.
const (
	Output     Rank = iota // a pack of results, or a copy whose class has had less than its share
	First                  // a frame that no site has yet
	Freeing                // the second copy of a frame whose crowded buffer waits for the sites' disks
	Stranded               // a frame that nobody has processed, for a site with free workers
	Live                   // a new frame that the other site has, or is getting
	Late                   // the same, once it has waited so long that a queue of such would make every frame late
	Extra                  // a neighbour's copy of a frame that the other site lacks, so that its buffer can let it go
	Ahead                  // a frame that no site has yet, from a crowded buffer that has older ones to finish
	Prompt                 // an output of a pass that every run gets, or a file
	Backfill               // a frame or such an output, owed from earlier
	Background             // all else
	Ranks      = iota
)

// Fresh reports whether the rank is that of a new frame's copy.
func (r Rank) Fresh() bool { return r == First || r == Live }

// Between nodes the ranks are numbered in this order. Freeing, Extra and Ahead are each sent as
// another, and since only buffers order them, a store tells them apart again with OfBuffer.
var sentRanks = []Rank{Output, First, Stranded, Live, Late, Backfill, Prompt, Background}

var sentAs = map[Rank]Rank{Freeing: Stranded, Extra: Live, Ahead: Backfill}

// MarshalCBOR gives the rank's number between nodes. One byte is a number below 24.
func (r Rank) MarshalCBOR() ([]byte, error) {
	number := slices.Index(sentRanks, cmp.Or(sentAs[r], r))
	if number < 0 {
		number = len(sentRanks)
	}
	return []byte{byte(number)}, nil
}

// UnmarshalCBOR reads that number. Anything else becomes Ranks, which is no rank.
func (r *Rank) UnmarshalCBOR(data []byte) error {
	if *r = Ranks; len(data) == 1 && int(data[0]) < len(sentRanks) {
		*r = sentRanks[data[0]]
	}
	return nil
}

// OfBuffer is the rank that a buffer meant, given the one that it sent and the mark of the copy.
func (r Rank) OfBuffer(mark frame.Mark) Rank {
	switch {
	case r == Stranded:
		return Freeing
	case r == Live && mark == frame.Extra:
		return Extra
	case r == Backfill && mark != frame.Extra:
		return Ahead
	}
	return r
}

// A Place is a copy's position in the link's one order.
type Place struct {
	_     struct{} `cbor:",toarray"`
	Rank  Rank
	Begun bool
	Run   uint64
	Frame uint32
	Size  int64
}

func placeOf(rank Rank, key frame.Key, size int64) Place {
	return Place{Rank: rank, Run: key.Run, Frame: key.N, Size: size}
}

// Compare puts older frames first within a rank, and then smaller ones, which shortens the mean wait.
//
// Of late copies the newest goes first, since its buffer still has it for a moment. A first or a late
// copy that has begun is finished before another begins, since half a frame frees no room in its buffer.
func (p Place) Compare(o Place) int {
	age := cmp.Or(cmp.Compare(p.Run, o.Run), cmp.Compare(p.Frame, o.Frame))
	switch {
	case p.Rank != o.Rank:
		return cmp.Compare(p.Rank, o.Rank)
	case p.Rank.finishes() && p.Begun && !o.Begun:
		return -1
	case p.Rank.finishes() && o.Begun && !p.Begun:
		return 1
	case p.Rank == Late:
		age = -age
	}
	return cmp.Or(age, cmp.Compare(p.Size, o.Size))
}

// finishes reports whether a copy of this rank goes first once it has begun.
func (r Rank) finishes() bool { return r == First || r == Late }
