package dispatch

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// A probation is the state of a worker that has failed in a pass, until it next succeeds there. It holds
// for that pass alone, since another has other parameters and may work where this one fails.
//
// The worker goes on getting frames, and a success turns its earlier failures into strikes. If there is no
// frame for it, or it fails too many, it gets a canary: a frame that is known to be good, and whose output
// is thrown away. If it fails that too, its failures are dropped, and it is quarantined until it passes one.
type probation struct {
	worker   *worker
	since    time.Time // its last failure
	lastErr  string
	failures []failure

	canary         *attempt // the last that it was given
	canariesFailed int
	canaryAt       time.Time // it gets no canary before this
}

// A failure is one that is not yet confirmed.
type failure struct {
	*attempt
	at time.Time
}

// failuresASlot is how many frames in a row a worker may fail before it gets only canaries.
const failuresASlot = 3

func (d *probation) quarantined() bool { return d.canariesFailed > 0 }

func (d *probation) onlyCanaries() bool {
	return d.quarantined() || len(d.failures) >= failuresASlot*d.worker.slots
}

func (d *probation) hasCanary() bool { return d.canary != nil && d.canary.running() }

// awaited reports whether a frame may be waiting for the worker to succeed. With no failures, that is a deadly frame.
func (d *probation) awaited() bool {
	return len(d.failures) == 0 || slices.ContainsFunc(d.failures, func(f failure) bool { return !f.item.closed && !f.item.inBreakdown() })
}

// beginProbation has a worker watched until it succeeds in the pass.
func (t *Table) beginProbation(w *worker, p *pass) *probation {
	d := &probation{worker: w, since: t.now}
	w.probations[p], p.probations = d, append(p.probations, d)
	return d
}

// endProbations lets all of a pass's workers off, and forgets the failures that were not confirmed.
func (t *Table) endProbations(p *pass) {
	for _, d := range p.probations {
		d.dropFailures()
		delete(d.worker.probations, p)
		if d.hasCanary() {
			t.revoke(d.canary)
		}
	}
	p.probations = nil
}

// recordFailure puts the worker of a failed attempt on probation. A failed canary quarantines it.
func (t *Table) recordFailure(a *attempt) {
	w, it := a.worker, a.item
	if a.check {
		return
	}
	if a.Canary && a.Key.Stream == a.pass.soundStream {
		a.pass.soundStream = ""
	}
	if a.pass.onTrust && !a.Canary {
		t.takeOnTrust(a)
		return
	}
	d := w.probations[a.pass]
	if d == nil {
		if a.Canary {
			return // the worker has since succeeded at another frame
		}
		d = t.beginProbation(w, a.pass)
	}
	d.since, d.lastErr = t.now, a.Error
	if a.Canary {
		d.canariesFailed++
		d.canaryAt = t.now.Add(backoff(d.canariesFailed))
		d.dropFailures()
		return
	}
	it.avoid(w)
	if !d.quarantined() && it.counts(a) {
		d.failures = append(d.failures, failure{a, t.now})
		it.unconfirmed, it.failedAt, it.lastErr = it.unconfirmed+1, t.now, a.Error
	}
}

// recordSuccess makes strikes of a worker's failures from before a successful attempt
// began. If the attempt began after its last failure, its probation ends.
func (t *Table) recordSuccess(a *attempt) {
	w, p := a.worker, a.pass
	p.soundStream = a.Key.Stream
	d := w.probations[p]
	if d == nil || a.adopted {
		return
	}
	for len(d.failures) > 0 && !a.started.Before(d.failures[0].at) {
		d.failures[0].item.unconfirmed--
		t.strike(d.failures[0].attempt)
		d.failures = d.failures[1:]
	}
	if !a.started.Before(d.since) {
		delete(w.probations, p)
		p.probations = without(p.probations, d)
	}
}

func (d *probation) dropFailures() {
	for _, f := range d.failures {
		f.item.unconfirmed--
		f.item.wake()
	}
	d.failures = nil
}

// dropStaleFailures frees the frames that wait on a worker that has left, or whose next frame hangs.
func (t *Table) dropStaleFailures(p *pass) {
	p.probations = slices.DeleteFunc(p.probations, func(d *probation) bool {
		left := d.worker.slots == 0
		if left || t.since(d.since) > 2*t.overdueAfter(p) {
			d.dropFailures()
		}
		if left {
			delete(d.worker.probations, p)
		}
		return left
	})
}

// sendCanaries gives a canary to each worker on probation that will get no other frame to show itself on.
func (t *Table) sendCanaries(p *pass, slots *budget) {
	framesWait := p.priority < background && (len(p.backlog) > 0 || slots.own > 0)
	for _, d := range p.probations {
		needed := d.onlyCanaries() || !framesWait && d.awaited()
		if p.contained {
			needed = t.probeIsDue(p)
		}
		due := needed && !d.hasCanary() && !t.now.Before(d.canaryAt)
		if !due || !t.available(d.worker) || !d.worker.hasRoomFor(p) || slots.spare(t)+slots.reserve <= 0 {
			continue
		}
		d.canaryAt = t.now.Add(retryAfter)
		if lease, found := t.sample(p); found && d.worker.runs(p) {
			lease.Canary = true
			d.canary = t.offer(d.worker, p, lease)
			t.counts.Canaries++
			p.probe, p.canaryWanted = d.canary, t.now
		}
	}
}

// sample picks a canary: a frame that the pass has processed, another each time, or now and then its newest. If there is none,
// any frame will do that has not just failed, since to succeed on it proves as much.
func (t *Table) sample(p *pass) (lease work.Lease, found bool) {
	p.canaries++
	// The program may have broken for most streams, and a canary of those would put a sound worker in quarantine.
	if p.soundStream != "" {
		if good, found := t.goodFrame(p, p.soundStream); found {
			return good, true
		}
	}
	streams := p.streams
	for i := range streams {
		id := p.series(streams[(p.canaries+uint64(i))%uint64(len(streams))])
		facts := t.config.Facts(id)
		if good, found := t.goodFrame(p, id.Stream); found {
			return good, true
		}
		untried := facts.Due.Minus(facts.Failed)
		if found || untried.Empty() {
			continue
		}
		lease = facts.lease(id.At(scatter(untried, p.canaries)))
		it := t.findItem(lease.Key)
		found = it == nil || it.failures()+it.deaths == 0
	}
	// With nothing else, the failed frame itself shows when the program has been mended.
	return lease, lease.Key.Stream != ""
}

// goodFrame is a canary on a frame of a stream that has succeeded in a pass, or in the pass that it retries.
func (t *Table) goodFrame(p *pass, stream string) (lease work.Lease, found bool) {
	for _, name := range []string{p.id.Name, p.retries} {
		if id := p.series(stream).InPass(name); name != "" && !found {
			facts := t.config.Facts(id)
			lease, found = facts.canary(id, facts.succeeded(), p.canaries)
		}
	}
	return lease, found
}

// scatter picks a member of a set. Successive turns fall far apart, and so outside any run of bad frames.
func scatter(set frame.Set, turn uint64) uint32 {
	const golden = 0x9e3779b97f4a7c15
	index := (turn * golden >> 32) * uint64(set.Len()) >> 32
	return set.Lowest(int(index)+1).End() - 1
}
