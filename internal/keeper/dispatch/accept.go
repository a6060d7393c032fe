package dispatch

import (
	"slices"

	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

// A failure counts only beside a success in the same pass, and a pass of nothing but bad tasks has none.
// Nor has one with a wrong parameter, and only a person can tell them apart. So such a pass stalls, and:
//
//	Once its failures are accepted, that stands in for the missing proof, and each failure is a strike.
//
// It does so only while no proof can be had. From the first success on, workers are held to that again.

// reviewProof decides whether a pass's failures are to be taken on trust.
func (t *Table) reviewProof(p *pass) {
	if !p.onTrust && len(p.probations) == 0 {
		return
	}
	if !t.accepted(p) || t.hasGoodFrame(p) {
		p.onTrust = false
	} else if !p.onTrust && t.failsWidely(p) {
		t.endProbations(p)
		p.onTrust = true
	}
}

// takeOnTrust makes a strike of a failure that nothing proves. Any may be preemption, since a program can catch the signal, so it must wait to see whether its worker stays.
func (t *Table) takeOnTrust(a *attempt) {
	it := a.item
	if it.avoid(a.worker); !it.counts(a) {
		return
	}
	it.unconfirmed, it.failedAt, it.lastErr = it.unconfirmed+1, t.now, a.Error
	a.pass.trusted = append(a.pass.trusted, failure{a, t.now})
}

// reviewTrusted makes strikes of those failures whose workers have stayed, and drops those whose workers have left.
func (t *Table) reviewTrusted(p *pass) {
	p.trusted = slices.DeleteFunc(p.trusted, func(f failure) bool {
		void, stayed := f.worker.slots == 0 || !p.onTrust, f.worker.heard.Sub(f.at) > timing.LeaseExpiry
		if !void && !stayed {
			return false
		}
		f.item.unconfirmed--
		if f.item.wake(); !void {
			t.strike(f.attempt)
		}
		return true
	})
}

func (t *Table) accepted(p *pass) bool { return t.config.Facts(p.series(p.streams[0])).AcceptFailures }

// hasGoodFrame reports whether this site can read a frame on which the pass has succeeded, to try a worker on.
func (t *Table) hasGoodFrame(p *pass) bool {
	return slices.ContainsFunc(p.streams, func(stream string) bool {
		_, found := t.goodFrame(p, stream)
		return found
	})
}

// failsWidely reports whether the failures here may be more than a broken worker's. If only
// one or two have failed, those of another keeper may be about to have the pass's first success.
func (t *Table) failsWidely(p *pass) bool {
	return len(p.probations) >= strikesToFail || !t.claimedElsewhere(p)
}
