package inventory

import (
	"errors"
	"math"
	"math/rand/v2"
)

// An Incarnation is the random number with which `butterfly cluster create` founds a cluster. Every disk of a
// buffer or store is stamped with it. A run's number is used once in an incarnation, and freely again in the next, so
// nothing from one may be mixed into another.
type Incarnation uint64

const (
	// NoIncarnation is that of disks that have not been stamped yet.
	NoIncarnation Incarnation = 0
	// MixedIncarnations is that of a machine whose disks disagree. It conflicts with everything.
	MixedIncarnations Incarnation = 1
)

// ErrUnfounded is the state of a node that has heard of no incarnation. It cannot tell a new cluster from one whose
// stamped machines are all silent.
var ErrUnfounded = errors.New("this node has not heard that the cluster is founded: found a new one with " +
	"`butterfly cluster create FILE`, or start the keepers and the machines that have its data")

// NewIncarnation draws one.
func NewIncarnation() Incarnation { return MixedIncarnations + 1 + rand.N[Incarnation](math.MaxInt64) }

// Founded reports whether this is a real incarnation, and none of the constants.
func (i Incarnation) Founded() bool { return i > MixedIncarnations }

// Conflicts reports whether the two are known to differ.
func (i Incarnation) Conflicts(o Incarnation) bool {
	return i == MixedIncarnations || o == MixedIncarnations || i != o && i != NoIncarnation && o != NoIncarnation
}

// An Offer is what a keeper tells buffers and stores of the incarnation.
type Offer struct {
	// Incarnation is the one that the keeper goes by. A machine with no stamp takes it.
	Incarnation Incarnation `cbor:"1,keyasint,omitempty"`
	// Certain takes a machine that has another out of service.
	Certain bool `cbor:"2,keyasint,omitempty"`
}
