package dispatch

import (
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A program may fail at one site alone, where a database is stale or the machines have less memory. So:
//
//	A frame that has two strikes at one site has its third attempt at the other, if that has workers for the pass.
//
// Keepers tell each other of strikes in their Reports, and add them up. If the other site does not take a frame up in
// time, the first makes the attempt, and its failure is suspect (suspect.go).
const (
	// reportsSpread is how long a keeper keeps its claim after the second strike, so that the others hear of it first.
	reportsSpread = time.Second
	// maxReferrals bounds a Report. The oldest frames of the most urgent passes come first.
	maxReferrals = 4096
)

// A Report is what a keeper tells the others of failures.
type Report struct {
	Site int
	// Idle is as idleForUrgent gives it. If that is not 0, Keeper is as in KeeperState.
	Idle, Keeper int `cbor:",omitempty"`
	// Unheard stands in for the report of a keeper that is silent, yet reaches the ledger. It may have any workers.
	Unheard bool
	// Repairing is as in KeeperState.
	Repairing bool
	// Builds has "program build" for each that its workers offer. It is empty if the keeper cannot claim frames.
	Builds map[string]bool
	// Loaded is the live run, if one of its workers has loaded that run's program.
	Loaded uint64 `cbor:",omitempty"`
	// Unfit is the passes for which none of its workers will do all the same.
	Unfit     []PassID
	Referrals []Referral
	// Trying is the frames that the other site has referred, and whose slow attempts here have a time limit.
	Trying []frame.Key
}

// A Referral is a frame that has strikes at a keeper, and waits for another attempt.
type Referral struct {
	Key     frame.Key
	Build   string
	Strikes int
	// Since is the time since the last strike, or else since the first of the Deaths.
	Since time.Duration
	// Deaths and Lasted are set if the strikes are deaths of workers; see evidence.
	Deaths int
	Lasted time.Duration
}

// Lasting is the referrals that still hold after a restart. Deaths do not, since they count only beside survivors.
func (r Report) Lasting() (lasting []Referral) {
	for _, referral := range r.Referrals {
		if referral.Since = 0; referral.Deaths == 0 && len(lasting) < maxReferrals {
			lasting = append(lasting, referral)
		}
	}
	return lasting
}

// A referral is what an item knows of other keepers' strikes.
type referral struct {
	heard      int           // how many it has been given
	triedThere bool          // one is the other site's
	leftFor    time.Duration // for how long the frame has been left to the other site in vain
}

// Report describes this keeper to the others.
func (t *Table) Report() Report {
	r := Report{Site: t.self.Site, Repairing: t.self.Repairing, Builds: map[string]bool{}}
	if !t.self.Ledger {
		return r
	}
	if r.Loaded, r.Idle = t.loadedRun(), t.idleForUrgent(); r.Idle > 0 {
		r.Keeper = t.self.Keeper
	}
	for build := range t.Census().Slots {
		r.Builds[build] = true
	}
	for _, p := range t.order {
		if !t.hasWorkerFor(p) {
			r.Unfit = append(r.Unfit, p.id)
		}
		for _, it := range p.waiting {
			if referral := t.refer(it); referral.Strikes > 0 && len(r.Referrals) < maxReferrals {
				r.Referrals = append(r.Referrals, referral)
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

// refer has no Strikes if there is nothing to tell. A deadly frame has all but its last trial at one keeper.
func (t *Table) refer(it *item) Referral {
	r := Referral{Key: it.key, Build: it.pass.build, Strikes: it.strikes - it.borrowed, Since: t.since(it.failedAt)}
	if it.deadly() {
		r.Deaths, r.Lasted, r.Since = it.deaths, it.lasted, t.since(it.firstDeath)
	}
	if it.closed || it.deadly() && r.Strikes < strikesToFail-1 {
		return Referral{}
	}
	return r
}

func (t *Table) hasWorkerFor(p *pass) bool {
	return slices.ContainsFunc(t.roster, func(w *worker) bool { return w.suits(p) })
}

// hearReports takes in what the other keepers have last said.
func (t *Table) hearReports() {
	builds := map[PassID]string{} // of the passes that have workers here
	for _, p := range t.passes {
		if t.hasWorkerFor(p) {
			builds[p.id] = p.build
		}
		p.staffedThere = slices.ContainsFunc(t.self.Reports, func(r Report) bool {
			staffed := r.Unheard || r.Builds[p.program+" "+p.build] && !slices.Contains(r.Unfit, p.id)
			return r.Site != t.self.Site && staffed
		})
	}
	strikes := map[frame.Key]int{} // of all keepers so far
	for _, report := range t.self.Reports {
		for _, key := range report.Trying {
			if it := t.findItem(key); it != nil {
				it.leftFor = 0
			}
		}
		for _, r := range report.Referrals {
			s := t.series[r.Key.Series()]
			if s != nil && builds[PassID{r.Key.Run, r.Key.Pass}] == r.Build && s.mayTry(r.Key.N) {
				strikes[r.Key] += r.Strikes
				r.Strikes = strikes[r.Key]
				t.hearReferral(t.item(s, r.Key.N), r, report.Site != t.self.Site)
			}
		}
	}
}

// mayTry reports whether this keeper could have a frame tried, once no other has claimed it.
func (s *series) mayTry(n uint32) bool {
	return s.facts.active() && s.facts.Due.Has(n) && !s.facts.Done.Has(n) && !s.deferred.Has(n)
}

// hearReferral adds other keepers' strikes to a frame's, up to two in all. An attempt that is under way did not begin
// as the third, so it keeps its place among those two.
func (t *Table) hearReferral(it *item, r Referral, fromOtherSite bool) {
	it.triedThere = it.triedThere || fromOtherSite
	more := min(r.Strikes-it.heard, strikesToFail-1-it.failures()-it.counted())
	if more <= 0 || it.deadly() && r.Deaths == 0 {
		return
	}
	it.strikes, it.borrowed, it.heard = it.strikes+more, it.borrowed+more, it.heard+more
	then := t.now.Add(-r.Since)
	if r.Deaths > 0 {
		it.deaths, it.lasted = max(it.deaths, r.Deaths), max(it.lasted, r.Lasted)
		it.firstDeath, it.diedAt, it.failedAt, it.othersLost = then, t.now, t.now, t.lost
	} else if then.After(it.failedAt) {
		it.failedAt = then
	}
	it.wake()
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
