package gate

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// A path is a link that is shared equally by its transfers, each with a speed limit of its own.
// Every second it is given first copies, which start at once, and as many second copies.
type path struct {
	capacity, speed, size int64
	perSecond             int
	uneven                bool // every other second has all the frames

	gate    Gate
	grant   Grant
	now     time.Time
	moving  []copyUnderWay
	waiting int
	arrived int64
}

type copyUnderWay struct {
	first bool
	began time.Time
	left  int64
}

// play returns the bytes that arrived each second, and the longest that a first copy took.
func (p *path) play(seconds int) (rate int64, slowestFirst time.Duration) {
	const roundTrip, steps = 50 * time.Millisecond, int64(time.Second / ReportEvery)
	period := int64(1)
	if p.uneven {
		period = 2
	}
	for step := range int64(seconds) * steps {
		p.now = p.now.Add(ReportEvery)
		if step%(period*steps) == 0 {
			p.waiting += int(period) * p.perSecond
			p.begin(int(period)*p.perSecond, true)
		}
		report := Report{Arrived: p.arrived, RoundTrip: roundTrip, Waiting: requests(Live, min(p.waiting, 256), p.grant.Weight(p.size))}
		for _, c := range p.moving {
			report.Moving += p.grant.Weight(c.left)
		}
		p.grant = p.gate.Admit(p.now, "a", report)
		p.waiting -= p.grant.Count
		p.begin(p.grant.Count, false)

		p.arrived = 0
		each := min(p.speed, p.capacity/int64(max(len(p.moving), 1))) / steps
		for i := range p.moving {
			if c := &p.moving[i]; p.now.Sub(c.began) >= roundTrip {
				bytes := min(c.left, each)
				c.left, p.arrived = c.left-bytes, p.arrived+bytes
				if c.first {
					slowestFirst = max(slowestFirst, p.now.Sub(c.began))
				}
			}
		}
		p.moving = slices.DeleteFunc(p.moving, func(c copyUnderWay) bool { return c.left == 0 })
		rate += p.arrived
	}
	return rate / int64(seconds), slowestFirst
}

func (p *path) begin(count int, first bool) {
	for range count {
		p.moving = append(p.moving, copyUnderWay{first, p.now, p.size})
	}
}

// Sixteen buffers at Halcyon's rate. Below 60 MB/s a connection, the first copies alone
// outweigh the plain window on an idle link, and second copies once never started.
func TestSlowConnectionsAreNotTakenForAFullLink(t *testing.T) {
	for _, speed := range []int64{10e6, 17e6, 25e6, 40e6, 50e6, 80e6} {
		for _, uneven := range []bool{false, true} {
			p := path{capacity: 3600e6, speed: speed, size: 50e6, perSecond: 24, uneven: uneven, now: start}
			p.play(40)
			if rate, _ := p.play(120); rate < 2350e6 || p.waiting > 3*p.perSecond {
				t.Errorf("at %d MB/s a connection (uneven: %t), %d MB/s arrived of 2400, and %d second copies wait", speed/1e6, uneven, rate/1e6, p.waiting)
			}
		}
	}
}

// The link sags to little more than the first copies need. Neither trials nor a stretch
// that was earned before may let second copies crowd them out.
func TestTrialsDoNotCrowdOutFirstCopies(t *testing.T) {
	for _, speed := range []int64{25e6, 200e6} {
		p := path{capacity: 3600e6, speed: speed, size: 50e6, perSecond: 24, now: start}
		p.play(60)
		p.capacity = 1440e6
		_, early := p.play(30)
		rate, late := p.play(600)
		if max(early, late) > 5*time.Second || rate < p.capacity*9/10 {
			t.Errorf("at %d MB/s a connection, a first copy took %v, then %v, and %d MB/s arrived", speed/1e6, early, late, rate/1e6)
		}
	}
}

// On a full link bytes arrive in lumps. When one good second won a trial, the window grew ninefold in a minute.
func TestLumpsOnAFullLinkWinNoTrial(t *testing.T) {
	const capacity = 7e6
	rng := rand.New(rand.NewPCG(1, 1))
	var s stretch
	var heldUp float64
	for second := range 600 {
		now := rng.Float64() * capacity / 3
		s.conclude(capacity+heldUp-now, 2.5, 1)
		if heldUp = now; s.kept > 0 {
			t.Fatalf("a trial was won after %d s", second)
		}
	}
}

func TestOnceFirstCopiesAreOverdueTheStretchIsTheirsAlone(t *testing.T) {
	g := Gate{stretch: stretch{kept: 3}}
	admitted := func(after time.Duration, class Class) int {
		return g.Admit(start.Add(after), "a", Report{Waiting: requests(class, 9, minWindow)}).Count
	}
	before, overdue, soon, later := admitted(0, Late), admitted(0, Overdue), admitted(time.Second, Late), admitted(overdueFor, Late)
	if before != 3 || overdue != 3 || soon != 1 || later != 3 {
		t.Fatalf("admitted %d late, %d overdue, and then %d and %d late; want 3, 3, 1 and 3", before, overdue, soon, later)
	}
}
