package gate

import "time"

const (
	// A spell is one frame period, so that each has one burst of live frames in it.
	// On a long link it is several horizons, so that a wider window has time to tell.
	minSpell, horizonsInSpell = time.Second, 5

	// The gate was shut in a spell if this share of the reports found more wanted than the window holds.
	shutShare = 0.9

	// A trial lets trialGain times as much be under way, and wins if trialWins times as much arrives.
	trialGain, trialWins = 1.25, 1.1

	// A trial must stay ahead for this many spells, of the mean of as many before it. A lost packet holds
	// up all that follows it, so on a full link one spell's rate is often a quarter off, and would win by chance.
	spellsInTrial = 5

	// A trial that is lost has cost the better classes time. So the next comes
	// restAfterLoss spells later, and goes little further.
	restAfterLoss, retryGain = 12, 1.05

	// A trial waits for a steady rate, but some loads never have one.
	patience = 6

	// fade takes the stretch back a little, lest it outlive its cause. It is left
	// alone while it is just enough: some transfers wait, but not all the time.
	fade = 0.99

	maxStretch = 32
)

// A stretch widens the window when transfers are slow for reasons of their own:
// small socket buffers, loss, busy machines. To the gate that looks just like a full
// link, with a window's worth under way and no more arriving. The one way to tell the
// two apart is to admit more for a moment, and see whether more arrives.
//
// The zero stretch widens nothing.
type stretch struct {
	kept  float64 // the factor that trials have earned, or 0
	trial float64 // the factor being tried, or 0
	lost  float64 // the factor of the last trial, if that was lost and the gate has been shut since
	rest  int     // spells until the next trial is due
	// The rates of the last few spells before the trial, and of those in it, in bytes a second.
	before, during []float64
	spell          spell
}

// A spell sums up the reports of a second or so.
type spell struct {
	began, last   time.Time
	arrived       int64
	reports, shut int
	fill          float64 // summed over the reports: what was under way, in plain windows
}

func (s *stretch) factor() float64 { return max(1, s.kept, s.trial) }

// observe takes one report: the bytes that arrived, and the weights under way and
// waiting at the whole site, measured in plain windows.
func (s *stretch) observe(now time.Time, horizon time.Duration, arrived int64, moving, waiting float64) {
	if now.Sub(s.spell.last) > reportLife {
		s.trial, s.before, s.during, s.spell = 0, nil, nil, spell{began: now}
	}
	p := &s.spell
	p.last, p.arrived, p.fill = now, p.arrived+arrived, p.fill+moving
	if p.reports++; waiting > 0 && moving+waiting > s.factor() {
		p.shut++
	}
	if took := now.Sub(p.began); took >= max(minSpell, horizonsInSpell*horizon) {
		s.conclude(float64(p.arrived)/took.Seconds(), p.fill/float64(p.reports), float64(p.shut)/float64(p.reports))
		s.spell = spell{began: now, last: now}
	}
}

func (s *stretch) conclude(rate, fill, shut float64) {
	s.rest--
	if shut == 0 || shut >= shutShare {
		s.kept *= fade
	}
	usual := mean(s.before)
	if s.trial > 0 {
		switch s.during = append(s.during, rate); {
		case mean(s.during) <= trialWins*usual:
			s.lost, s.rest, s.trial, s.during = s.trial, restAfterLoss, 0, nil
		case len(s.during) == spellsInTrial:
			// One win is enough to reach the link's rate: the window grows with what arrives.
			*s = stretch{kept: s.trial}
		}
		return
	}

	s.before = append(s.before[max(len(s.before)+1-spellsInTrial, 0):], rate)
	switch rose, fell := rate > trialWins*usual, rate < usual/trialWins; {
	case shut < shutShare && s.kept > 1:
		// If this stretch stops being enough, the link has probably sagged. What it let in must drain before a trial.
		s.lost, s.rest = 0, restAfterLoss
	case shut < shutShare:
		s.lost, s.rest = 0, 0
	case s.rest > 0 || len(s.before) < spellsInTrial:
	case (rose || fell) && s.rest > -patience:
		// A trial would take the credit for a rise. After a fall the window is too wide already.
	default:
		// First copies do not wait for the window and may far outweigh it, so it starts from them.
		s.trial = min(trialGain*max(fill, s.factor()), maxStretch)
		if s.lost > 0 {
			// What a lost trial let in slows the rest, and so adds to fill. Building on that would run away.
			s.trial = min(s.trial, retryGain*s.lost)
		}
	}
}

func mean(rates []float64) (m float64) {
	for _, rate := range rates {
		m += rate / float64(len(rates))
	}
	return m
}
