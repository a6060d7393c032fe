package dispatch

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

// When a program fails, either the frame or the worker is at fault, and a
// committed failure cannot be taken back. So a failure is only a strike against
// the frame, and a probation about the worker. The worker is then given a canary: a
// frame that is known to be good.
//
//   - If it succeeds at anything that it began after the failure, the strike is confirmed.
//   - If it fails the canary, its strikes are dropped and it is quarantined. It gets
//     nothing of that pass but a canary now and then, until it passes one.
//
// The frame's failure is committed at the third confirmed strike. The first two
// attempts follow each other at once, since the first failure is most often the
// worker's. The third waits until both are confirmed. Otherwise all three could
// fall within milliseconds, during a hiccup of something that the frame depends on.
const strikesToFail = 3

// A strike is one failure of one frame.
type strike struct {
	attempt   *attempt
	at        time.Time
	probation *probation // nil once confirmed
}

// A probation is about one worker in one pass. Another pass has other parameters,
// and may fail where this one works.
type probation struct {
	worker  *worker
	since   time.Time // its last failure
	lastErr string
	strikes []*strike

	canary         *attempt // the last
	canariesFailed int
	canaryAt       time.Time
}

func (d *probation) quarantined() bool { return d.canariesFailed > 0 }

func (s *strike) drop() {
	k := s.attempt.task
	k.strikes = without(k.strikes, s)
	k.wake()
	if s.probation != nil {
		s.probation.strikes = without(s.probation.strikes, s)
	}
}

func (k *task) confirmed() int {
	n := 0
	for _, s := range k.strikes {
		if s.probation == nil {
			n++
		}
	}
	return n
}

func (k *task) mayBeTried() bool {
	return k.provenFailure == nil && k.deaths < deathsToFail && (len(k.strikes) < strikesToFail-1 || k.confirmed() == len(k.strikes))
}

// recordFailure sees to an attempt whose program failed.
func (t *Table) recordFailure(a *attempt) {
	w, p := a.worker, a.pass
	d := w.probations[p]
	if d == nil {
		if a.Canary {
			return // the worker has since been vouched for
		}
		d = t.probation(w, p)
	}
	d.since, d.lastErr = t.now, a.Error
	if a.Canary {
		d.canariesFailed++
		d.canaryAt = t.now.Add(backoff(d.canariesFailed))
		d.dropStrikes()
		return
	}
	k := a.task
	k.avoid(w)
	// While failures are being held back, there is no point in proving another.
	if len(p.held) > 0 && !k.letThrough && !t.mayFail(p, k.key.N) {
		t.hold(k, a)
		return
	}
	// A backup or an adopted attempt may have run beside the others, and so cannot be the third.
	last := len(k.strikes) == strikesToFail-1 && k.confirmed() == len(k.strikes) && !a.started.Before(k.confirmedAt)
	if !d.quarantined() && (len(k.strikes) < strikesToFail-1 || last) {
		s := &strike{a, t.now, d}
		k.strikes, d.strikes = append(k.strikes, s), append(d.strikes, s)
	}
}

// probation has a worker probed until it succeeds.
func (t *Table) probation(w *worker, p *pass) *probation {
	d := &probation{worker: w, since: t.now}
	w.probations[p], p.probations = d, append(p.probations, d)
	return d
}

func (d *probation) dropStrikes() {
	for _, s := range slices.Clone(d.strikes) {
		s.drop()
	}
}

// recordSuccess sees to an attempt whose program succeeded. That shows the worker to
// have been sound after every failure that came before the attempt began.
func (t *Table) recordSuccess(a *attempt) {
	w, p := a.worker, a.pass
	d := w.probations[p]
	if d == nil || a.adopted {
		return
	}
	for _, s := range slices.Backward(d.strikes) {
		if s.attempt.ProgramID != a.ProgramID {
			s.drop() // the program has been changed since
		}
	}
	d.strikes = slices.DeleteFunc(d.strikes, func(s *strike) bool {
		if a.started.Before(s.at) {
			return false
		}
		k := s.attempt.task
		s.probation, k.confirmedAt = nil, t.now
		if k.confirmed() == strikesToFail {
			k.provenFailure = k.strikes[strikesToFail-1].attempt
		}
		k.wake()
		return true
	})
	if !a.started.Before(d.since) {
		delete(w.probations, p)
		p.probations = without(p.probations, d)
	}
}

// dropStaleStrikes frees the frames that wait on a worker that has left, or whose canary hangs.
func (t *Table) dropStaleStrikes(p *pass) {
	p.probations = slices.DeleteFunc(p.probations, func(d *probation) bool {
		left := d.worker.slots == 0
		if left || t.since(d.since) > 2*t.overdueAfter(p) {
			d.dropStrikes()
		}
		if left {
			delete(d.worker.probations, p)
		}
		return left
	})
}

// canary gives each doubted worker a frame to prove itself on.
func (t *Table) canary(p *pass, slots *budget) {
	for _, d := range p.probations {
		running := d.canary != nil && d.canary.running()
		if running || t.now.Before(d.canaryAt) || !t.available(d.worker) || slots.spare(t)+slots.reserve <= 0 {
			continue
		}
		d.canaryAt = t.now.Add(retryAfter)
		if key, found := t.sample(p); found && d.worker.runs(p) {
			d.canary = t.offer(d.worker, p, Lease{Key: key, Canary: true})
			t.counts.Canaries++
		}
	}
}

// sample picks a frame that the pass has processed, another each time. If there
// is none, any frame will do that has not just failed: to succeed on it proves as much.
func (t *Table) sample(p *pass) (key frame.Key, found bool) {
	p.canaries++
	streams := p.streams
	for i := range streams {
		id := frame.Series{Run: p.id.Run, Pass: p.id.Name, Stream: streams[(p.canaries+uint64(i))%uint64(len(streams))]}
		facts := t.config.Facts(id)
		if good := facts.Due.Intersect(facts.Done).Minus(facts.Failed); !good.Empty() {
			return id.At(scatter(good, p.canaries)), true
		}
		untried := facts.Due.Minus(facts.Failed)
		if found || untried.Empty() {
			continue
		}
		key = id.At(scatter(untried, p.canaries))
		k := t.findTask(key)
		found = k == nil || len(k.strikes)+k.deaths == 0
	}
	// With nothing else, the failed frame itself shows when the program has been mended.
	return key, key.Stream != ""
}

// scatter picks a member of a set. Successive turns fall far apart, and so outside any run of bad frames.
func scatter(set frame.Set, turn uint64) uint32 {
	const golden = 0x9e3779b97f4a7c15
	index := (turn * golden >> 32) * uint64(set.Len()) >> 32
	return set.Lowest(int(index)+1).End() - 1
}
