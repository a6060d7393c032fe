package frame

import "cmp"

// An Origin says how a frame's bytes entered their buffer. It tells apart, and puts in order, different
// bytes that were sent under one name, which the clocks of two lives of a buffer cannot.
//
// The upper bits are the buffer's life. Outputs have no origin, and nor have frames from before there was one.
type Origin uint32

const (
	// Unvouched is set unless the buffer knew that the name had never been used. Of several contents, only the first can lack it.
	Unvouched Origin = 1 << iota
	// Again is set if the buffer knew that the name had been used, perhaps in this very life.
	Again

	originFlags = iota
)

// OriginIn is the origin of a frame that a buffer can vouch for, in the life that has the given random number.
func OriginIn(boot uint64) Origin { return Origin(boot << originFlags) }

// Intake leaves out what a store may add. Copies that agree in name and intake have the same bytes.
func (o Origin) Intake() Origin { return o &^ Unvouched }

// Compare puts a frame that was vouched for before one that was not.
func (o Origin) Compare(p Origin) int { return cmp.Compare(o&Unvouched, p&Unvouched) }
