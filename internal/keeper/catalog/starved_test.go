package catalog

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// The stages of a frame's way, in their order. An unread frame is in its sender's queue, or in a socket.
const (
	unread = iota
	arriving
	inBuffer
	atOneSite
	atTwoSites
	released
)

// A starved scene has no faults. But frames overtake each other, and any step of any machine may be long in coming.
type starved struct {
	*scene
	stages  [16]int
	readAt  [16]time.Time // when the buffer began to read each frame
	asked   map[string]time.Time
	answers map[string]inventory.Update // on their way to the keeper
}

func (s *starved) between(first, last int) (frames frame.Set) {
	for n, stage := range s.stages {
		if first <= stage && stage <= last {
			frames = frames.With(uint32(n))
		}
	}
	return frames
}

func (s *starved) moveFrame(n int) {
	if s.stages[n] = min(s.stages[n]+1, released); s.stages[n] == arriving {
		s.readAt[n] = s.now
	}
	var buffer, ridgeway, corbel frame.Holding
	buffer.Marked[frame.Pinned] = s.between(inBuffer, atTwoSites)
	buffer.Marked[frame.Released] = s.between(released, released)
	ridgeway.Marked[frame.Primary] = s.between(atOneSite, released)
	corbel.Marked[frame.Primary] = s.between(atTwoSites, released)
	s.nodes["buffer"].Hold(stream, buffer)
	s.nodes["r0"].Hold(stream, ridgeway)
	s.nodes["c0"].Hold(stream, corbel)
}

// moveQuestion has the keeper ask a machine, or the machine answer, or the keeper hear that.
func (s *starved) moveQuestion(to *Source) {
	answer, answered := s.answers[to.Name]
	switch {
	case s.asked[to.Name].IsZero():
		s.asked[to.Name] = s.now
	case answered:
		s.Hear(s.asked[to.Name], to, answer)
		delete(s.asked, to.Name)
		delete(s.answers, to.Name)
	default:
		answer = s.nodes[to.Name].Since(0)
		answer.Boot, answer.Gauges = 1, s.gauges[to.Name]
		for n := range s.between(arriving, arriving).All() {
			answer.Gauges.Arriving = append(answer.Gauges.Arriving, stream.At(n))
		}
		s.answers[to.Name] = answer
	}
}

// checkLosses returns the frames that are called lost. The buffer must not have met any by the time of its record.
func (s *starved) checkLosses() frame.Set {
	for _, gap := range s.Stream(stream).Unsaved {
		for n := range frame.Span(gap.From, gap.To).Intersect(s.between(arriving, released)).All() {
			if gap.State == client.Lost && (gap.Reason != "never_received" || !s.readAt[n].After(gap.LostAt)) {
				s.Fatalf("the buffer began to read frame %d at %s, but the catalog has %+v", n, s.readAt[n], gap)
			}
		}
	}
	return s.Summary(stream).Lost
}

// play goes on until every frame is at both sites, and returns those that were called lost meanwhile.
func (s *starved) play(random *rand.Rand) (calledLost frame.Set) {
	endsAt := s.now.Add(time.Duration(random.IntN(90)) * time.Second)
	for s.between(released, released).Len() < len(s.stages) {
		s.now = s.now.Add(time.Duration(1+random.IntN(100)) * time.Millisecond)
		if s.now.After(endsAt) {
			s.MergeRun(1, inventory.RunRecord{Ended: true, Frames: uint32(len(s.stages)), Streams: []string{"s"}})
		}
		switch random.IntN(20) {
		case 0:
			n := random.IntN(len(s.stages))
			for range 1 + random.IntN(released) {
				s.moveFrame(n)
			}
		case 1, 2, 3:
			s.Conclude(s.now, s.now)
		default:
			s.moveQuestion(s.Sources()[random.IntN(len(s.Sources()))])
		}
		calledLost = calledLost.Union(s.checkLosses())
	}
	return calledLost
}

// Bug 1480.
func TestOnAStarvedMachineOnlyUnreadFramesAreCalledLost(t *testing.T) {
	turnedUp := 0
	for seed := range uint64(40) {
		s := &starved{scene: newScene(t), asked: map[string]time.Time{}, answers: map[string]inventory.Update{}}
		if seed%2 == 0 {
			s.gauges = map[string]inventory.Gauges{"buffer": witnessToAll}
		}
		turnedUp += s.play(rand.New(rand.NewPCG(seed, 0))).Len()
		s.after(3, "known 16")
	}
	if t.Log(turnedUp, "frames were called lost, and then turned up"); turnedUp == 0 {
		t.Error("so no loss record was checked")
	}
}
