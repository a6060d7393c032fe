package link

const (
	// A full window that brings under fullShare of the best rate, over watchedBeats, may be too small.
	fullShare, watchedBeats = 0.9, 8
	// A stretch has a margin over the need that was seen. The greatest outlasts all that any source can want.
	stretchMargin, maxStretch = 1.25, float64(wantTime/horizon + 1)
	// It lasts for stretchBeats. A probe lets old copies in, so the next waits for restBeats.
	stretchBeats, restBeats = 128, 24
)

// A stretch makes a window hold more than a horizon.
//
// If copies take longer than the window lasts, each beat brings less than the last, and the window starves itself.
// That looks just like a sag. Only a probe tells them apart, since it gets no more from a link that is full.
type stretch struct {
	extra, suspected float64 // in horizons: those in force, and those that a probe may show to be needed
	left, rest       int     // in beats
	watched          int
	shares           float64 // the sum over those watched
}

func (s *stretch) factor() float64 { return 1 + s.extra }

// wantsProbe takes in a beat outside any probe: its share of the best rate,
// whether the window was full, and whether the link's queue limited it.
func (s *stretch) wantsProbe(share float64, full, limited bool) bool {
	s.suspected, s.rest = 0, s.rest-1
	if !limited { // or else the stretch does no harm
		if s.left--; s.left <= 0 {
			s.extra = 0
		}
	}
	if !full || limited || s.rest > 0 || s.watched == watchedBeats {
		s.watched, s.shares = 0, 0
		return false
	}
	s.watched, s.shares = s.watched+1, s.shares+share
	if s.watched < watchedBeats || s.shares >= fullShare*watchedBeats {
		return false
	}
	s.suspected, s.rest = min(stretchMargin*s.factor()*watchedBeats/s.shares, maxStretch)-1, restBeats
	return true
}

// confirm says that a probe has brought a higher rate.
func (s *stretch) confirm() {
	if s.suspected > 0 {
		s.extra, s.left = s.suspected, stretchBeats
	}
}
