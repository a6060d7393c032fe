package inventory

// An Incarnation is a random number that names one life of a cluster, from empty disks until they are all
// wiped. Every disk of a buffer or store has it. A run's number is used once in an incarnation, and freely
// again in the next, so nothing from one may be mixed into another.
type Incarnation uint64

const (
	// NoIncarnation is that of disks that have not been given one yet. They belong to whichever cluster they are in.
	NoIncarnation Incarnation = 0
	// MixedIncarnations is that of a machine whose disks disagree.
	MixedIncarnations Incarnation = 1
)

// Conflicts reports whether the two are known to differ.
func (i Incarnation) Conflicts(o Incarnation) bool {
	return i != NoIncarnation && o != NoIncarnation && (i != o || i == MixedIncarnations)
}

// An Offer is what a keeper tells buffers and stores of the incarnation.
type Offer struct {
	// Incarnation, if set, is for disks that have none to take.
	Incarnation Incarnation `cbor:"1,keyasint,omitempty"`
	// Certain says that a quorum has it, so that a disk with another is to be set aside.
	Certain bool `cbor:"2,keyasint,omitempty"`
}
