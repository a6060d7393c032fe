package inventory

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A Warrant shows a buffer or a store that an admin has asked for a deletion, which a keeper's word does not.
// See journal/warrants.md.
type Warrant struct {
	// Step and At are the deletion's when it was signed. Nothing may go until Grace after At.
	Step  uint32        `cbor:"1,keyasint,omitempty"`
	At    int64         `cbor:"2,keyasint,omitempty"`
	Grace time.Duration `cbor:"3,keyasint,omitempty"`
	// Extents is how many the deletion had, removed and hidden. They are the first of Removed once it is purged.
	Extents   uint32 `cbor:"4,keyasint,omitempty"`
	Signature []byte `cbor:"5,keyasint,omitempty"`
}

// ID tells a warrant from others. It is 0 for none.
func (w Warrant) ID() uint64 {
	if len(w.Signature) < 8 {
		return 0
	}
	return binary.BigEndian.Uint64(w.Signature)
}

// message is what is signed.
func (w Warrant) message(cluster string, run uint64, extents []Extent) []byte {
	text := fmt.Appendf(nil, "Butterfly deletion, version 1: %q %d %d %d %d", cluster, run, w.Step, w.At, w.Grace)
	for _, e := range extents {
		text = fmt.Appendf(text, "\n%q %d", e.Stream, e.Last)
		for _, r := range e.Frames {
			text = fmt.Appendf(text, " %d-%d", r.From, r.To)
		}
	}
	return text
}

// Sign gives a deletion the warrant for its grace, or if it is in none, for all that it has purged.
func (d *Deletion) Sign(cluster string, run uint64, sign func(message []byte) []byte) {
	extents := slices.Concat(d.Removed, d.Hidden)
	w, grace := &d.RemovedBy, time.Duration(0)
	if d.InGrace {
		w, grace = &d.HiddenBy, d.Grace
	}
	*w = Warrant{Step: d.Step, At: d.At, Grace: grace, Extents: uint32(len(extents))}
	w.Signature = sign(w.message(cluster, run, extents))
}

// Warranted is what the warrant of a purge lets go once its grace is over. That is nothing unless it passes the check.
func (d Deletion) Warranted(cluster string, run uint64, check func(message, signature []byte) bool) Leave {
	w := d.RemovedBy
	extents := d.Removed[:min(int(w.Extents), len(d.Removed))]
	if !check(w.message(cluster, run, extents), w.Signature) {
		return Leave{}
	}
	return Leave{Given: true, At: w.At, Grace: w.Grace, Extents: extents}
}

// A Leave is what an admin has let a machine remove of a run, from Grace after At on.
type Leave struct {
	Given   bool
	At      int64
	Grace   time.Duration
	Extents []Extent
	// Surveyed, if set, has the only contents that may go of the frames without an origin.
	Surveyed map[frame.Sum]bool
}

// Covers reports whether a copy may go. Origins are left aside, since twins are found only when the grace ends.
func (l Leave) Covers(c frame.Copy) bool {
	if c.Key.Pass == "" && c.Origin == 0 && l.Surveyed != nil && !l.Surveyed[c.Sum] {
		return false
	}
	return l.Given && (c.Key.Pass != "" || slices.ContainsFunc(l.Extents, func(e Extent) bool {
		return e.Stream == c.Key.Stream && e.Frames.Has(c.Key.N) && c.Closed <= max(l.At, e.Last)
	}))
}

func (w Warrant) size() int {
	if w.Signature == nil {
		return 0
	}
	return 6*numberBytes + len(w.Signature)
}
