package inventory

import (
	"cmp"
	"fmt"

	"github.com/fxamacker/cbor/v2"
)

// Up to the release f8cda1f, runs' records were only on the disks of buffers and stores, and had no version.
// This file reads those. Keepers then have the ledger take the latest up, as any copy that is ahead of it: see TakeUp.
// So the migration has no state of its own, and may be interrupted anywhere.

// formerFields are those of that release's record that a RunRecord no longer has.
type formerFields struct {
	Disputed bool `cbor:"21,keyasint"`
	Mixed    bool `cbor:"23,keyasint"`
	Reused   bool `cbor:"41,keyasint"`
	// Ends has every length that the run was given, the shortest first. It is left out if there was only one.
	Ends []formerEnd `cbor:"47,keyasint"`
}

type formerEnd struct {
	Frames      uint32 `cbor:"1,keyasint"`
	Corrections uint32 `cbor:"2,keyasint"` // the record's, when this end was made
	Withdrawn   bool   `cbor:"4,keyasint"`
}

// UnmarshalCBOR reads a record of this release or an earlier one.
func (r *RunRecord) UnmarshalCBOR(data []byte) error {
	type Today RunRecord
	var stored struct {
		Today
		formerFields
	}
	if err := cbor.Unmarshal(data, &stored); err != nil {
		return err
	}
	*r = RunRecord(stored.Today)
	switch {
	case stored.Mixed, stored.Reused:
		r.Stall = NumberUsedAgain
	case stored.Disputed:
		r.Stall = OpenedTwice
	}
	if !r.FromLedger() && r.EndVersion == 0 {
		r.convertEnds(stored.formerFields)
	}
	return nil
}

// convertEnds keeps the version that clients were told, and the reason of the end's loss records.
func (r *RunRecord) convertEnds(f formerFields) {
	first, tag := uint64(0), ""
	if f.Mixed { // its corrections were counted anew
		first, tag = 1<<33, "m"
	}
	r.EndVersion, r.Lengths = first+2*uint64(r.Corrections), map[uint32]uint64{}
	if r.Ended {
		if r.EndVersion++; len(f.Ends) == 0 {
			f.Ends = []formerEnd{{Frames: r.Frames, Corrections: r.Corrections}}
		}
	}
	for _, e := range f.Ends {
		r.Lengths[e.Frames] = first + 2*uint64(e.Corrections) + 1
		if r.Ended && !e.Withdrawn {
			r.EndTag = fmt.Sprint(tag, e.Corrections)
		}
	}
}

// compareUnversioned orders such records by all that could only grow in them.
func compareUnversioned(a, b RunRecord) int {
	return cmp.Or(cmp.Compare(a.EndVersion, b.EndVersion), cmp.Compare(len(a.Lengths), len(b.Lengths)),
		cmp.Compare(a.Frames, b.Frames), CompareBools(a.Settled, b.Settled),
		CompareBools(a.Opened != 0, b.Opened != 0), cmp.Compare(b.Opened, a.Opened),
		cmp.Compare(a.Stall, b.Stall), CompareBools(a.Forked, b.Forked), CompareBools(a.Unconfirmed, b.Unconfirmed),
		cmp.Compare(a.Sequence, b.Sequence), cmp.Compare(len(a.Streams), len(b.Streams)),
		cmp.Compare(len(a.Layouts), len(b.Layouts)), cmp.Compare(len(a.Unheard), len(b.Unheard)))
}
