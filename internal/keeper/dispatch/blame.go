package dispatch

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/work"
)

// This file decides whose fault it is when a program fails: the frame's or the worker's.
//
// A committed failure cannot be taken back. So at first a failure is only a strike against
// the frame, and puts the worker on probation. The worker is then given a canary: a
// frame that is known to be good, and whose output is thrown away.
//
//   - If the worker succeeds at anything that it began after the failure, the strike is confirmed.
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
	probation *probation // its worker's; nil once the strike is confirmed
}

// A probation is the state of a worker that has failed in a pass, until it next succeeds there.
// It holds for that pass alone, since another has other parameters and may work where this one fails.
type probation struct {
	worker  *worker
	since   time.Time // its last failure
	lastErr string
	strikes []*strike

	canary         *attempt // the last that it was given
	canariesFailed int
	canaryAt       time.Time // it gets no canary before this
}

func (d *probation) quarantined() bool { return d.canariesFailed > 0 }

// hasCanary reports whether the worker is processing a canary now.
func (d *probation) hasCanary() bool { return d.canary != nil && d.canary.running() }

// drop withdraws a strike from its frame.
func (s *strike) drop() {
	it := s.attempt.item
	it.strikes = without(it.strikes, s)
	it.wake()
	if s.probation != nil {
		s.probation.strikes = without(s.probation.strikes, s)
	}
}

// confirmed counts the frame's confirmed strikes.
func (it *item) confirmed() int {
	n := 0
	for _, s := range it.strikes {
		if s.probation == nil {
			n++
		}
	}
	return n
}

// mayBeTried reports whether the frame may have another attempt. After two strikes it waits until both are confirmed.
func (it *item) mayBeTried() bool {
	return it.provenFailure == nil && it.deaths < deathsToFail && (len(it.strikes) < strikesToFail-1 || it.confirmed() == len(it.strikes))
}

// recordFailure puts the worker of a failed attempt on probation, and gives its frame a strike.
// A failed canary quarantines the worker instead.
func (t *Table) recordFailure(a *attempt) {
	w, p := a.worker, a.pass
	d := w.probations[p]
	if d == nil {
		if a.Canary {
			return // the worker has since succeeded at another frame
		}
		d = t.beginProbation(w, p)
	}
	d.since, d.lastErr = t.now, a.Error
	if a.Canary {
		d.canariesFailed++
		d.canaryAt = t.now.Add(backoff(d.canariesFailed))
		d.dropStrikes()
		return
	}
	it := a.item
	it.avoid(w)
	// While failures are being held back, there is no point in proving another.
	if len(p.held) > 0 && !it.letThrough && !t.mayFail(p, it.key.N) {
		t.hold(it, a)
		return
	}
	// A backup or an adopted attempt may have run beside the others, and so cannot be the third.
	mayBeThird := len(it.strikes) == strikesToFail-1 && it.confirmed() == len(it.strikes) && !a.started.Before(it.confirmedAt)
	if !d.quarantined() && (len(it.strikes) < strikesToFail-1 || mayBeThird) {
		s := &strike{attempt: a, at: t.now, probation: d}
		it.strikes, d.strikes = append(it.strikes, s), append(d.strikes, s)
	}
}

// beginProbation has canaries sent to a worker until it succeeds in the pass.
func (t *Table) beginProbation(w *worker, p *pass) *probation {
	d := &probation{worker: w, since: t.now}
	w.probations[p], p.probations = d, append(p.probations, d)
	return d
}

func (d *probation) dropStrikes() {
	for _, s := range slices.Clone(d.strikes) {
		s.drop()
	}
}

// recordSuccess confirms the strikes that a worker gave before a successful attempt began, since it
// was evidently working afterwards. If the attempt began after its last failure, its probation ends.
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
		it := s.attempt.item
		s.probation, it.confirmedAt = nil, t.now
		if it.confirmed() == strikesToFail {
			it.provenFailure = it.strikes[strikesToFail-1].attempt
		}
		it.wake()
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

// sendCanaries gives each worker on probation a canary, when one is due.
func (t *Table) sendCanaries(p *pass, slots *budget) {
	for _, d := range p.probations {
		if d.hasCanary() || t.now.Before(d.canaryAt) || !t.available(d.worker) || slots.spare(t)+slots.reserve <= 0 {
			continue
		}
		d.canaryAt = t.now.Add(retryAfter)
		if key, found := t.sample(p); found && d.worker.runs(p) {
			d.canary = t.offer(d.worker, p, work.Lease{Key: key, Canary: true})
			t.counts.Canaries++
		}
	}
}

// sample picks a canary: a frame that the pass has processed, another each time. If there is none,
// any frame will do that has not just failed, since to succeed on it proves as much.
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
		it := t.findItem(key)
		found = it == nil || len(it.strikes)+it.deaths == 0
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
