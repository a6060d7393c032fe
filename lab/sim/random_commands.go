package sim

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Operated is Random with people at work. While the detector's run goes on, they take two more runs and do all
// that can be done to those, and they process all three again. Half the time a worker lies, and now and then the ledger is lost.
func Operated(seed uint64) Setup {
	s, rng := Random(seed), rand.New(rand.NewPCG(seed, 4))
	// The other kinds of schedule try full buffers and large frames.
	s.FrameSize, s.RealBytes, s.Link, s.Slots = 1e6, false, 2.5, s.Slots+2
	s.Faults, s.DeleteGrace = s.Faults[:rng.IntN(len(s.Faults)+1)], seconds(rng, 4, 30)
	if rng.IntN(2) == 0 {
		s.Lie = pick(rng, lies)
	}
	if rng.IntN(4) == 0 {
		s.Faults = append(s.Faults, Fault{At: seconds(rng, 5, closeOf(s.Frames).Seconds()), For: seconds(rng, 4, 10), Kind: LoseLedger})
	}
	s.drawLife(rng, run+1)
	s.drawLife(rng, run+2)
	for at := seconds(rng, 3, 30); at < closeOf(s.Frames); at += seconds(rng, 0, 20) {
		verb := pick(rng, []Verb{BeginPass, BeginPass, PausePass, ResumePass, CancelPass, RecoverLedger})
		s.Commands = append(s.Commands, drawCommand(rng, at, verb, run))
	}
	for range rng.IntN(3) {
		at := seconds(rng, 10, closeOf(s.Frames).Seconds())
		s.Commands = append(s.Commands, drawCommand(rng, at, DistrustWorker, run+1+rng.Uint64N(2)))
	}
	slices.SortStableFunc(s.Commands, func(a, b Command) int { return cmp.Compare(a.At, b.At) })
	return s
}

// anyVerb is all that can be done to a run and its passes.
var anyVerb = []Verb{
	Send, SendOther, OpenRun, EndRun, ReopenRun, DeleteRun, DeleteNow, UndeleteRun,
	BeginPass, PausePass, ResumePass, CancelPass, AcceptFailures, AcceptParameters, SwitchBuild,
}

// likelyNext is what tends to follow each verb. Commands that were all drawn alike would nearly all be refused.
var likelyNext = map[Verb][]Verb{
	"":          {OpenRun, OpenRun, Send},
	OpenRun:     {Send, Send, Send, OpenRun},
	Send:        {EndRun, EndRun, EndRun, BeginPass, PausePass, OpenRun, SendOther},
	SendOther:   {EndRun},
	EndRun:      {DeleteRun, DeleteRun, DeleteRun, ReopenRun, BeginPass, Send},
	ReopenRun:   {Send, Send, DeleteRun},
	DeleteRun:   {DeleteNow, DeleteNow, DeleteNow, UndeleteRun, UndeleteRun, ReopenRun, Send, OpenRun},
	DeleteNow:   {UndeleteRun, Send, Send, Send, Send, OpenRun},
	UndeleteRun: {DeleteRun, ReopenRun, BeginPass},
	BeginPass:   {BeginPass, PausePass, CancelPass, EndRun},
	PausePass:   {ResumePass, Send, CancelPass, EndRun},
}

// drawLife adds the commands of one run. Now and then a site is cut off just before it is given one.
func (s *Setup) drawLife(rng *rand.Rand, number uint64) {
	at, verb := seconds(rng, 2, 20), Verb("")
	for range 4 + rng.IntN(12) {
		if next := likelyNext[verb]; next != nil && rng.IntN(5) > 0 {
			verb = pick(rng, next)
		} else {
			verb = pick(rng, anyVerb)
		}
		c := drawCommand(rng, at, verb, number)
		s.Commands = append(s.Commands, c)
		if rng.IntN(12) == 0 {
			s.Faults = append(s.Faults, Fault{At: at - seconds(rng, 0, 1), For: seconds(rng, 2, 25), Kind: Cut, Location: Sites[c.Site]})
		}
		if verb == Send && rng.IntN(4) > 0 {
			at += time.Duration(c.Frames) * period
		}
		at += seconds(rng, 0, pick(rng, []float64{0.1, 3, 10}))
	}
}

func drawCommand(rng *rand.Rand, at time.Duration, verb Verb, number uint64) Command {
	c := Command{At: at, Verb: verb, Site: rng.IntN(2), Run: number}
	passes := []string{"second", "second", "third", frame.Prompt, frame.Prompt}
	if number == run {
		passes = passes[:3] // the deadline of its prompt pass is checked
	}
	switch verb {
	case Send:
		c.Frames = 1 + rng.IntN(10)
	case OpenRun:
		c.OneStream = at.Milliseconds()%3 == 0
	case EndRun:
		c.Frames, c.Force = pick(rng, []int{0, 0, 0, 0, -2, 3}), rng.IntN(3) == 0
	case DeleteRun:
		c.Force = rng.IntN(3) > 0
	case BeginPass, PausePass, ResumePass, CancelPass, AcceptFailures, AcceptParameters, SwitchBuild:
		c.Pass = pick(rng, passes)
	}
	if verb == OpenRun || verb == BeginPass {
		c.Fails = pick(rng, []string{"never", "never", "on-some", "on-some", "on-most", "by-chance"})
	}
	return c
}
