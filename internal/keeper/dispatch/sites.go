package dispatch

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

// A program may fail at one site alone, where a database is stale or the machines have less memory. So:
//
//	A frame that has two strikes at one site has its third attempt at the other, if that has workers for the pass.
//
// Keepers tell each other of such frames in their Reports. If the other site does not take the frame up in time, the
// first makes the attempt, and its failure is suspect (suspect.go).
const (
	// reportsSpread is how long a keeper keeps its claim after the second strike, so that the others hear of it first.
	reportsSpread = time.Second
	// maxReferrals bounds a Report. The oldest frames of the most urgent passes come first.
	maxReferrals = 4096
)

// A Report is what a keeper tells the others of failures.
type Report struct {
	Site int
	// Builds has "program build" for each that its workers offer. It is empty if the keeper cannot claim frames.
	Builds map[string]bool
	// Unfit is the passes for which none of its workers will do all the same.
	Unfit     []PassID
	Referrals []Referral
	// Trying is the frames that the other site has referred, and whose slow attempts here have a time limit.
	Trying []frame.Key
}

// A Referral is a frame that has two strikes at a keeper.
type Referral struct {
	Key frame.Key
	// The rest is set if the strikes are deaths of workers; see evidence. Since counts from the first.
	Deaths        int
	Lasted, Since time.Duration
}

// A referral is what an item knows of the sites' parts in its strikes.
type referral struct {
	heard      bool          // it has been given another keeper's strikes, which happens once
	secondHand bool          // it still has them
	triedThere bool          // the other site has two strikes against the frame
	leftFor    time.Duration // for how long it has been left to the other site in vain
}

// Report describes this keeper to the others.
func (t *Table) Report() Report {
	r := Report{Site: t.self.Site, Builds: map[string]bool{}}
	if !t.self.Ledger {
		return r
	}
	for build := range t.Census().Slots {
		r.Builds[build] = true
	}
	for _, p := range t.order {
		if !t.hasWorkerFor(p) {
			r.Unfit = append(r.Unfit, p.id)
		}
		for _, it := range p.waiting {
			if !it.closed && it.strikes == strikesToFail-1 && !it.secondHand && len(r.Referrals) < maxReferrals {
				r.Referrals = append(r.Referrals, t.refer(it))
			}
			if it.triedThere && p.took.count > 0 && slices.ContainsFunc(it.attempts, (*attempt).atWork) {
				r.Trying = append(r.Trying, it.key)
			}
		}
	}
	return r
}

// atWork leaves out extra attempts, which a worker can prolong for ever.
func (a *attempt) atWork() bool { return a.running() && !a.extra }

func (t *Table) refer(it *item) Referral {
	if it.deadly() {
		return Referral{Key: it.key, Deaths: it.deaths, Lasted: it.lasted, Since: t.since(it.firstDeath)}
	}
	return Referral{Key: it.key}
}

func (t *Table) hasWorkerFor(p *pass) bool {
	return slices.ContainsFunc(t.roster, func(w *worker) bool { return w.suits(p) })
}

// hearReports takes in what the other keepers have last said.
func (t *Table) hearReports() {
	staffed := map[PassID]bool{}
	for _, p := range t.passes {
		staffed[p.id] = t.hasWorkerFor(p)
		p.staffedThere = slices.ContainsFunc(t.self.Reports, func(r Report) bool {
			return r.Site != t.self.Site && r.Builds[p.program+" "+p.build] && !slices.Contains(r.Unfit, p.id)
		})
	}
	for _, report := range t.self.Reports {
		for _, key := range report.Trying {
			if it := t.findItem(key); it != nil {
				it.leftFor = 0
			}
		}
		for _, r := range report.Referrals {
			if s := t.series[r.Key.Series()]; s != nil && staffed[PassID{r.Key.Run, r.Key.Pass}] && s.mayTry(r.Key.N) {
				t.hearReferral(t.item(s, r.Key.N), r, report.Site != t.self.Site)
			}
		}
	}
}

// mayTry reports whether this keeper could have a frame tried, once no other has claimed it.
func (s *series) mayTry(n uint32) bool {
	return s.facts.active() && s.facts.Due.Has(n) && !s.facts.Done.Has(n) && !s.deferred.Has(n)
}

// hearReferral gives a frame another keeper's two strikes, unless attempts of this one are still to be judged.
func (t *Table) hearReferral(it *item, r Referral, fromOtherSite bool) {
	it.triedThere = it.triedThere || fromOtherSite
	undecided := it.unconfirmed+it.counted() > 0 || it.deadly() && r.Deaths == 0
	if it.heard || undecided || it.strikes >= strikesToFail-1 {
		return
	}
	it.strikes, it.failedAt, it.heard, it.secondHand = strikesToFail-1, t.now, true, true
	if r.Deaths > 0 {
		it.deaths, it.lasted = max(it.deaths, r.Deaths), max(it.lasted, r.Lasted)
		it.firstDeath, it.diedAt, it.othersLost = t.now.Add(-r.Since), t.now, t.lost
	}
}

// owedToOtherSite reports whether the other site has workers for a frame, and has yet to fail on it.
func (it *item) owedToOtherSite() bool { return it.pass.staffedThere && !it.triedThere }

// leftToOtherSite reports whether a frame's next attempt is the third, and this keeper is not to make it. A retry has
// no deadline, and must not end in doubt again, so it waits for as long as it takes.
func (t *Table) leftToOtherSite(it *item) bool {
	third := it.strikes == strikesToFail-1 && it.needsAttempt()
	if !third || it.outwaited || !it.owedToOtherSite() {
		return false
	}
	endless := it.pass.retries != "" && !it.series.facts.AcceptFailures
	return endless || it.leftFor < t.config.Deadline/4+it.cooldown()
}

// countWaits adds a sweep's time to the frames that nobody has taken up. A deadly frame has to wait for its trial at
// either site, so that time does not count.
func (t *Table) countWaits(p *pass) {
	for _, it := range p.waiting {
		if t.leftToOtherSite(it) && it.series.open.Has(it.key.N) && (!it.deadly() || t.workerFor(it) != nil) {
			it.leftFor += sweepEvery
		}
	}
}

// timeProgram has a canary sent if a frame that has failed elsewhere hangs here, where nothing of its pass has been
// timed. Without a time there is no limit, and so no failure.
func (t *Table) timeProgram(p *pass) {
	failedElsewhere := func(a *attempt) bool { return a.item != nil && (a.item.triedThere || p.retries != "") }
	if p.took.count > 0 || len(p.probations) > 0 || !slices.ContainsFunc(p.overdue, failedElsewhere) {
		return
	}
	if i := slices.IndexFunc(t.roster, func(w *worker) bool { return t.readyFor(w, p) }); i >= 0 {
		t.beginProbation(t.roster[i], p)
	}
}

// leave gives up the claim of a frame that is left to the other site.
func (t *Table) leave(it *item) {
	if it.claim == unclaimed && !t.now.Before(it.pausedUntil) && it.series.facts.Mine.Has(it.key.N) {
		it.claim = claimed // it was won unawares
	}
	if it.claim != unclaimed && t.since(it.failedAt) >= reportsSpread {
		t.giveBack(it)
	}
}
