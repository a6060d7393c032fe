package frame

// KiB and MiB are the units of every limit that a role sets on the bytes of frames or outputs: how many may be
// on a link, or how fast they should move. The simulation shrinks these two, and so can play large frames with few bytes.
const (
	KiB = 1 << 10
	MiB = KiB << 10
)
