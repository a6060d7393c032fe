package inventory

import "math"

// An Incarnation is the random number that the ledger draws when a cluster is founded on empty disks. Every disk of a
// buffer or store is stamped with it. A run's number is used once in an incarnation, and freely again in the next, so
// nothing from one may be mixed into another.
type Incarnation uint64

const (
	// NoIncarnation is that of disks that have not been stamped yet.
	NoIncarnation Incarnation = 0
	// MixedIncarnations is that of a machine whose disks disagree. It conflicts with everything.
	MixedIncarnations Incarnation = 1
	// Unfounded is what a machine tells keepers if it holds frames or records on disks that have not been stamped.
	Unfounded Incarnation = math.MaxUint64
)

// Founded reports whether this is a real incarnation, and none of the constants.
func (i Incarnation) Founded() bool { return i > MixedIncarnations && i != Unfounded }

// Conflicts reports whether the two are known to differ.
func (i Incarnation) Conflicts(o Incarnation) bool {
	return i == MixedIncarnations || o == MixedIncarnations || i != o && i != NoIncarnation && o != NoIncarnation
}

// An Offer is what a keeper tells buffers and stores of the incarnation.
type Offer struct {
	// Incarnation is the one that the keeper goes by. A machine that holds nothing takes it.
	Incarnation Incarnation `cbor:"1,keyasint,omitempty"`
	// Certain makes an Unfounded machine take it too, and takes a machine that has another out of service.
	Certain bool `cbor:"2,keyasint,omitempty"`
}
