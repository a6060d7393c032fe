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

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A Rank is a copy's claim on the link. Lower goes first.
type Rank uint8

// The ranks, in their order of use.
const (
	Output     Rank = iota // a pack of results, or a copy whose class has had less than its share
	First                  // a frame from its buffer, at the site that is likely to have it first
	Live                   // the same at the other site
	Extra                  // a neighbour's copy of a frame that the other site skips
	Stranded               // a frame from the other site, that free workers or its late buffer wait for
	Late                   // a frame that the site has only just skipped, or that its buffer still has
	Prompt                 // an output of a pass that every run gets, or a file
	Backfill               // a frame or such an output, owed from earlier
	Background             // all else
	Ranks      = iota
)

// Urgent reports whether a copy of this rank goes on even when no keeper gives credit.
func (r Rank) Urgent() bool { return r <= Extra }

func (r Rank) freesBuffer() bool { return First <= r && r <= Extra }

// A Place is a copy's position in the link's one order.
type Place struct {
	_     struct{} `cbor:",toarray"`
	Rank  Rank
	Begun bool
	Run   uint64
	Frame uint32
	Size  int64
}

// PlaceOf is that of a copy that has not begun.
func PlaceOf(rank Rank, key frame.Key, size int64) Place {
	return Place{Rank: rank, Run: key.Run, Frame: key.N, Size: size}
}

// Compare puts older frames first within a rank, and then smaller ones, which shortens the mean wait.
//
// The copies that free a buffer count as one rank, unless they are of one age. Of late copies the newest goes first,
// since its buffer may still be waiting for it. Among either, one that has begun is finished before another begins.
func (p Place) Compare(o Place) int {
	age := cmp.Or(cmp.Compare(p.Run, o.Run), cmp.Compare(p.Frame, o.Frame))
	switch {
	case p.Rank != o.Rank && (!p.Rank.freesBuffer() || !o.Rank.freesBuffer()):
		return cmp.Compare(p.Rank, o.Rank)
	case p.Rank.finishes() && p.Begun && !o.Begun:
		return -1
	case p.Rank.finishes() && o.Begun && !p.Begun:
		return 1
	case p.Rank == Late:
		age = -age
	}
	return cmp.Or(age, cmp.Compare(p.Rank, o.Rank), cmp.Compare(p.Size, o.Size))
}

// finishes reports whether a copy of this rank goes first once it has begun. Half a frame frees no room.
func (r Rank) finishes() bool { return r.freesBuffer() || r == Late }
