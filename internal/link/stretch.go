package link

const (
	// A trial multiplies the stretch by trialGain for one round, and is kept if the rate then rises by trialWins.
	trialGain, trialWins, maxStretch = 1.5, 1.1, 3.0
	// A round is short of what the link carries if its rate is below shortOfPeak of the best round's.
	shortOfPeak = 0.7
	// With each round in which all is well, the stretch and the peak keep this much of themselves.
	stretchKept, peakKept = 0.9, 0.99
)

// A stretch is a factor on the horizon, for machines that are too busy to move a frame within it.
//
// A window of the plain horizon would then bring less than the rate that it was made from, shrink, and bring
// less still. That looks just like a link that sags. Only a trial tells them apart: a full link brings no more for a larger window.
type stretch struct {
	beyondOne float64
	peak      float64 // the best round's rate
	// During a trial, these are the rate and beyondOne from before it. Otherwise they are 0.
	rateBefore, before float64
}

func (s *stretch) factor() float64 { return 1 + s.beyondOne }

// endRound takes in a round's rate, and whether new frames alone filled the window nearly throughout.
func (s *stretch) endRound(rate float64, crowded bool) {
	inTrial := s.rateBefore > 0
	switch {
	case inTrial && rate < trialWins*s.rateBefore:
		s.beyondOne, s.rateBefore = s.before, 0
	case inTrial || crowded || rate < shortOfPeak*s.peak:
		s.rateBefore, s.before = rate, s.beyondOne
		s.beyondOne = min(s.factor()*trialGain, maxStretch) - 1
	default:
		s.beyondOne *= stretchKept
	}
	s.peak = max(rate, s.peak*peakKept)
}
