package sim

import "testing"

// smallFrames is BadDisks with frames so small and so many that stores fetch them in spans.
func smallFrames(seed uint64) Setup {
	s := BadDisks(seed)
	s.FrameSize, s.RealBytes, s.Link = 2e4, true, 2.5
	s.Streams, s.Slots = 5*s.Streams, 5*s.Slots
	return s
}

func TestSmallFrames(t *testing.T) {
	needs(t, full, takesAMinute)
	t.Parallel()
	playSeeds(t, smallFrames, 12)
}
