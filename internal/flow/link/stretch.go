package link

const (
	// A window that has been full for watchedBeats gets a trial, in which it is large enough for trialGain times the
	// best rate. That lets old copies in, so a trial that fails is followed by a rest.
	watchedBeats, trialBeats, restBeats, trialGain = 6, 3, 20, 2
	// A trial must beat the best rate by twice what a beat usually lacks of that, within these bounds.
	leastProof, mostProof = 1.08, 1.25
	// A stretch has a margin over the need that was seen. The greatest outlasts all that any source can want.
	stretchMargin, maxStretch = 1.4, float64(wantTime/horizon + 1)
	// It is halved after stretchBeats. That is undone if the rate then falls below keptShare of what it was.
	stretchBeats, keptShare = 128, 0.9
)

// A stretch makes a window hold more than a horizon.
//
// If copies take as long as the window lasts, no beat brings more than the last, and the window starves itself.
// That looks just like a full link. Only a trial tells them apart, since it gets no more from a link that is full.
type stretch struct {
	extra float64 // in horizons
	left  int     // the beats until that is halved
	mean  float64 // the rate over the last few beats of a full window
	// before is the extra and the mean as they were when it was last halved, while that may still be undone.
	before struct{ extra, mean float64 }
	// beats counts up through the rest, which is below zero, then the watch and then the trial.
	beats int
	share float64 // the watched beats' mean, of the best rate
	proof float64 // the rate that wins the trial
}

func (s *stretch) factor() float64 {
	if s.beats >= watchedBeats {
		return min(trialGain*s.need(), probeGain)
	}
	return 1 + s.extra
}

// need is how many horizons would just keep the best rate up, if the window is the limit.
func (s *stretch) need() float64 { return (1 + s.extra) / s.share }

// see takes in a beat: its rate, the best before it, whether the window was full, and whether a queue limited that.
func (s *stretch) see(rate, best float64, full, limited bool) {
	if full && !limited { // or else the stretch does no harm, and nothing shows whether it is needed
		s.age(rate)
	}
	switch s.beats++; {
	case s.beats <= 0:
	case s.beats <= watchedBeats && (!full || limited):
		s.beats, s.share = 0, 0
	case s.beats <= watchedBeats:
		s.share += rate / max(best, rate) / watchedBeats
		s.proof = max(best, rate) * min(max(3-2*s.share, leastProof), mostProof)
	case rate > s.proof:
		*s = stretch{extra: min(stretchMargin*s.need(), maxStretch) - 1, left: stretchBeats, mean: rate}
	case s.beats == watchedBeats+trialBeats:
		s.rest()
	}
}

// age takes in a beat in which the window was the only limit that the site knew of.
func (s *stretch) age(rate float64) {
	s.mean += (rate - s.mean) / watchedBeats
	switch s.left--; {
	case s.mean < keptShare*s.before.mean:
		s.extra, s.left, s.before.mean = s.before.extra, stretchBeats, 0
	case s.left == 0:
		s.before.extra, s.before.mean = s.extra, s.mean
		s.extra, s.left = s.extra/2, stretchBeats
	}
}

// rest puts the next trial off.
func (s *stretch) rest() { s.beats, s.share = -restBeats, 0 }
