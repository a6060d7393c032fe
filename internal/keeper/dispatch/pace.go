package dispatch

import (
	"math"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// A worker that reads or works far more slowly than its peers is the last resort. No frame of a pass with a deadline is
// claimed for it until frames have waited for a slot as long as that worker would delay them. So it adds to the
// farm's throughput in a backlog, and otherwise delays nothing. See journal/slow-workers.md.
const (
	// An attempt is slow by what it takes beyond slowFactor times the pass's usual time.
	slowFactor = 2
	// Less than leastDelay cannot be told from the wait for a heartbeat.
	leastDelay = time.Second
	// A worker's delay follows about its last workerMemory attempts, and a pass's usual time its last passMemory.
	workerMemory, passMemory = 4, 32
	// A worker's delay fades by half in delayHalfLife, so that one that has been mended is tried again.
	delayHalfLife = time.Minute
)

// A pace is the seconds that an attempt took in all, and those that it spent on transfers. They are judged apart,
// since a long program would hide a slow network.
type pace [2]float64

// The parts of a pace.
const whole, transfers = 0, 1

// A slowness is by how many seconds a worker's attempts have lately been slow. It fades with time.
type slowness struct {
	seconds float64
	at      time.Time
	// inARow counts its latest attempts that have all been slow. inTransfers says that the last was slow in those.
	inARow      int
	inTransfers bool
}

func (s slowness) faded(now time.Time) float64 {
	return s.seconds * math.Exp2(-now.Sub(s.at).Seconds()/delayHalfLife.Seconds())
}

// timed reports whether an attempt's time can be compared with the others of its pass.
func (a *attempt) timed() bool {
	_, differs := a.shape()
	return !differs && !a.adopted && !a.Canary
}

// beyond is by how many seconds a part of an attempt has been slow.
func (p *pass) beyond(part int, took time.Duration) float64 {
	if p.timed < workerMemory {
		return 0
	}
	return max(took.Seconds()-slowFactor*p.usual[part], 0)
}

// timeWorker is told of an attempt that has finished, or that was overdue and has been overtaken.
func (t *Table) timeWorker(a *attempt) {
	if !a.timed() {
		return
	}
	p, took := a.pass, [...]time.Duration{whole: t.since(a.started), transfers: a.moving}
	was, beyond := a.worker.slowness.faded(t.now), max(p.beyond(whole, took[whole]), p.beyond(transfers, a.moving))
	inARow := 0
	if beyond > 0 {
		inARow = a.worker.slowness.inARow + 1
	}
	a.worker.slowness = slowness{was + (beyond-was)/workerMemory, t.now, inARow, a.crawls()}
	for part := range took {
		// Unless they were cut short, slow workers would set the usual time.
		seconds := took[part].Seconds() - max(p.beyond(part, took[part])-leastDelay.Seconds(), 0)
		p.usual[part] += (seconds - p.usual[part]) / float64(min(p.timed+1, passMemory))
	}
	p.timed++
}

// reviewPaces finds the workers that are slow. A slow store delays all of them, so each is compared with the median.
func (t *Table) reviewPaces() {
	delays := make([]float64, len(t.roster))
	for i, w := range t.roster {
		var moving float64 // a slow read shows long before its attempt ends
		for _, a := range w.attempts {
			if a.transferring() {
				moving += a.pass.beyond(transfers, a.moving)
			}
		}
		delays[i] = max(w.slowness.faded(t.now), moving/workerMemory)
	}
	sorted := slices.Sorted(slices.Values(delays))
	for i, w := range t.roster {
		delay := delays[i] - slowFactor*sorted[(len(sorted)-1)/2]
		if w.delay = time.Duration(delay * float64(time.Second)); w.slow() {
			t.doubtTransfers(w)
		}
	}
}

func (a *attempt) transferring() bool {
	return a.running() && a.Cause == work.Transferring && a.timed()
}

func (w *worker) slow() bool { return w.delay >= leastDelay }

// crawls reports whether an attempt's transfers have taken noticeably longer than usual.
func (a *attempt) crawls() bool { return a.pass.beyond(transfers, a.moving) >= leastDelay.Seconds() }

// surelySlow leaves out a worker that has only had one long task, which may be that frame's doing.
// A keeper's only worker has no peer here, so it is compared with the usual time alone.
func (t *Table) surelySlow(w *worker) bool {
	crawling := slices.ContainsFunc(w.attempts, func(a *attempt) bool { return a.transferring() && a.crawls() })
	slowAlone := len(t.roster) == 1 && (crawling || w.slowness.faded(t.now) >= leastDelay.Seconds())
	return (w.slow() || slowAlone) && (w.slowness.inARow > 1 || w.slowness.inTransfers || crawling)
}

// doubtTransfers has other workers try the frames whose transfers crawl at a slow one, unless they have a backlog.
func (t *Table) doubtTransfers(w *worker) {
	for _, a := range w.attempts {
		p := a.pass
		idle := p.priority != background && p.queue.waited < leastDelay
		if a.transferring() && !a.overdue && idle && a.crawls() {
			a.overdue = true
			a.item.wake()
		}
	}
}

// worthClaiming reports whether a pass's frames are better given to a worker than left waiting for a quicker one.
func (w *worker) worthClaiming(p *pass) bool {
	return !w.slow() || p.priority == background || p.queue.waited >= w.delay
}

// A queueTimer measures how long frames stay in a pass's backlog, by following the newest until all before it have
// left.
type queueTimer struct {
	last   uint32
	since  time.Time     // zero while the backlog is empty
	took   time.Duration // by the frames that it followed before
	waited time.Duration
}

// look is given the backlog at each Step. Every series in that has wanted frames.
func (q *queueTimer) look(now time.Time, backlog []*series) {
	if len(backlog) == 0 {
		*q = queueTimer{}
		return
	}
	oldest, newest := uint32(math.MaxUint32), uint32(0)
	for _, s := range backlog {
		oldest, newest = min(oldest, s.wanted[0].From), max(newest, s.wanted.End()-1)
	}
	if q.since.IsZero() {
		q.last, q.since = newest, now
	} else if oldest > q.last {
		q.last, q.since, q.took = newest, now, now.Sub(q.since)
	}
	q.waited = max(q.took, now.Sub(q.since))
}
