package dispatch

import (
	"fmt"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// A committed failure cannot be taken back, so a frame is blamed only when nothing else can be:
//
//	A frame fails at its third strike. A strike is a failed attempt by a worker that is shown to be
//	sound. The third attempt waits until the program is shown to be sound too.
//
// A worker that reports a failure is shown to be sound when it then succeeds on another frame
// (probation.go). One that dies can show nothing afterwards, so it must have done so before (fitForTrial).
// The program is shown to be sound when it has got past the frame (breakdown.go).
// In a pass that has no success to show either, a person's word stands in for both (accept.go).
// Until then it stalls, and if it kills workers it is kept from them (outbreak.go).
const (
	strikesToFail = 3
	// A program that fails at random gives sound frames three strikes too. While it is seen to, a frame is spared
	// its third so many times. If half of all attempts fail, that leaves one sound frame in a million.
	reprieves = 17
	// appeal is how long a third strike waits for such a sign, unless the deadline is short.
	appeal = 5 * time.Second

	// A program that dies of SIGTERM has most likely been preempted, so a frame's first few such ends count for nothing. The
	// rest are failures. Preemption makes no strike of those either, since it takes the worker, which then succeeds on nothing.
	signalsExcused = 3

	// A death looks just like preemption, so a frame's first few only mark it as deadly.
	deathsToDeadly = 4
	// One worker in bystanders may die of other causes during a deadly frame's trials.
	// If none might, a keeper with many workers would never finish them.
	bystanders = 50
)

// evidence is what one keeper has against a frame.
type evidence struct {
	strikes       int
	borrowed      int       // those of them that are other keepers'; see sites.go
	unconfirmed   int       // failures whose workers have not succeeded since
	failedAt      time.Time // when the last of either was noted
	lastErr       string
	programSound  bool     // the program has got past the frame
	outwaited     bool     // it has not, but the frame may wait no longer
	provenFailure *attempt // the third strike
	reprieved     int
	succeeded     bool // after all
	sentenced     bool // its failure may be in the ledger already

	signals int // the attempts whose programs died as if preempted

	deaths     int
	firstDeath time.Time
	witnesses  int           // the workers here that outlived the last
	diedAt     time.Time     // when the last was noticed
	lasted     time.Duration // the longest that any of those workers lived after starting on the frame
	othersLost int           // Table.lost when it became deadly
}

func (e *evidence) failures() int { return e.strikes + e.unconfirmed }

func (e *evidence) deadly() bool { return e.deaths >= deathsToDeadly }

func signalled(r work.Report) bool {
	return r.State == work.Returned && r.Cause == work.Signalled
}

// outOfExcuses reports whether the attempt has failed if a signal ends its program. A canary's failure counts against no frame.
func (a *attempt) outOfExcuses() bool { return a.Canary || a.item.signals >= signalsExcused }

// mayBeTried reports whether the frame may have another attempt. The first two follow each other at once,
// since a failure is most often the worker's. If the third did too, all could fall within one hiccup.
func (it *item) mayBeTried() bool {
	thirdMustWait := it.failures() >= strikesToFail-1 && it.unconfirmed > 0
	return it.provenFailure == nil && !thirdMustWait && !it.awaitsProgram()
}

// counts reports whether an attempt's failure may become a strike. A speculative or an
// adopted attempt may have run beside the first two, and so cannot be the third.
func (e *evidence) counts(a *attempt) bool {
	return e.failures() < strikesToFail-1 || e.failures() == strikesToFail-1 && a.third
}

// strike counts an attempt against its frame.
func (t *Table) strike(a *attempt) {
	it := a.item
	it.strikes, it.failedAt, it.lastErr = it.strikes+1, t.now, a.Error
	it.leftFor = 0
	t.noteFluke(it)
	if it.strikes == strikesToFail {
		it.provenFailure, a.suspect = a, it.outwaited || a.outOfTurn && it.owedToOtherSite()
	}
	it.wake()
}

// condemned reports whether a frame's third strike stands, and takes it back if it may be a fluke.
// The first frames that a program fails at random look like bad ones, so it waits to see how the next ones fare.
func (t *Table) condemned(it *item) bool {
	switch {
	case it.provenFailure == nil:
		return false
	case it.sentenced || it.provenFailure.trial:
		return true
	case t.mayBeFluke(it):
		it.provenFailure, it.strikes, it.reprieved = nil, strikesToFail-1, it.reprieved+1
		return false
	}
	it.sentenced = t.since(it.failedAt) >= min(appeal, t.config.Deadline/60)
	return it.sentenced
}

// noteFluke notes if a frame has both a strike and a success, which shows that the pass's strikes may mean nothing.
func (t *Table) noteFluke(it *item) {
	if it.succeeded && it.strikes > 0 {
		it.pass.flukeAt = t.now
	}
}

// mayBeFluke reports whether a frame's strikes may be the program's bad luck, and there is time to find out.
func (t *Table) mayBeFluke(it *item) bool {
	lately := t.now.Add(-t.config.Deadline / 4)
	return it.pass.flukeAt.After(lately) && it.created.After(lately) && it.reprieved < reprieves
}

// recordDeath notes that a worker has gone without a word, during these attempts.
func (t *Table) recordDeath(attempts []*attempt) {
	for _, a := range attempts {
		t.weighDeath(a)
	}
	// A death that a deadly frame explains is no sign of preemption. Otherwise two would acquit each other for ever.
	if !slices.ContainsFunc(attempts, func(a *attempt) bool { return a.item.deadly() }) {
		t.lost++
	}
}

// weighDeath makes a strike of a death on trial, if it came as soon as the earlier ones and spared other workers.
func (t *Table) weighDeath(a *attempt) {
	it := a.item
	lasted := max(a.worker.heard.Sub(a.started), 0) + timing.WorkerBeat // at most: it died before its next heartbeat
	asBefore := lasted <= it.lasted+timing.WorkerBeat
	if !it.deadly() {
		it.othersLost = t.lost
	}
	if it.deaths == 0 {
		it.firstDeath = t.now
	}
	it.deaths, it.diedAt, it.lasted, it.witnesses = it.deaths+1, t.now, max(it.lasted, lasted), 0
	t.noteOutbreak(it)
	if !a.trial || !asBefore || t.othersAreDying(it) {
		it.strikes, it.borrowed = 0, 0 // preemption is about, so the trials begin again
	} else if it.counts(a) {
		a.State, a.Error = work.Failed, fmt.Sprintf("%d workers died of it, each within %s of starting on it", it.deaths, it.lasted.Round(time.Second))
		t.strike(a)
	}
}

// acquit has a deadly frame treated like any other frame, until one more worker dies on it.
func (e *evidence) acquit() {
	if e.deadly() {
		e.deaths, e.strikes, e.borrowed = deathsToDeadly-1, 0, 0
	}
}

// longLife is how long a worker must have lived to be given a deadly frame. It doubles
// with each strike, so that no regular rhythm of preemption can fit all three.
func (e *evidence) longLife() time.Duration { return e.lasted << (1 + e.strikes) }

// cooldown is how long a deadly frame is kept from workers, to see that they do not die without it.
// Ten that live through a tenth of the time show as much as one that lives through all of it.
func (e *evidence) cooldown() time.Duration {
	return max(e.longLife()/time.Duration(max(e.witnesses, 1)), min(e.longLife(), timing.LeaseExpiry+timing.WorkerBeat))
}

// countWitnesses counts the workers that have outlived a deadly frame's last death. They show nothing where the program
// has never been seen to work: all of this keeper's may be unfit for it, and other keepers must have their turn.
func (t *Table) countWitnesses(it *item) (count int) {
	for _, w := range t.roster {
		if it.pass.proven && w.suits(it.pass) && w.joined.Before(it.diedAt) && w.heard.After(it.diedAt) {
			count++
		}
	}
	return count
}

// triesHere reports whether a deadly frame is to stay with this keeper, because its trial is near. Any other would
// begin to count from nothing.
func (t *Table) triesHere(it *item) bool {
	near := t.config.Deadline / 4
	return it.deadly() && it.witnesses > 1 && it.cooldown() < near && t.since(it.diedAt) < near
}

// fitForTrial reports whether a worker's death on a deadly frame would point at that frame. Preemption
// does not wait for a frame, so the worker must have lived and worked without this one, or any like it.
func (t *Table) fitForTrial(w *worker, it *item) bool {
	alone := !slices.ContainsFunc(w.attempts, (*attempt).onTrial) && !slices.ContainsFunc(it.attempts, (*attempt).onTrial)
	return t.outlivedCooldown(w, it) && (w.succeededSinceDeath(it) || t.triesWithoutProof(it)) && alone
}

func (t *Table) outlivedCooldown(w *worker, it *item) bool {
	return t.since(it.diedAt) >= it.cooldown() && t.since(w.joined) >= it.ageForTrial()
}

// ageForTrial is how old a worker must be to get a deadly frame. With witnesses, it need only outlast the dead
// ones by far.
func (e *evidence) ageForTrial() time.Duration {
	return max(e.cooldown(), min(e.longLife(), 4*e.lasted))
}

func (w *worker) succeededSinceDeath(it *item) bool {
	return w.succeededIn == it.pass && w.succeededAt.After(it.diedAt)
}

// reviewDeadly acquits the deadly frames that workers die without. For the others, if no
// worker has had the chance to succeed, one is put on probation so that it gets a canary.
func (t *Table) reviewDeadly(p *pass) {
	for _, it := range p.waiting {
		if !it.deadly() || !it.needsAttempt() {
			continue
		}
		it.witnesses = t.countWitnesses(it)
		survivor := func(w *worker) bool { return w.suits(p) && t.outlivedCooldown(w, it) }
		prepared := func(w *worker) bool { return survivor(w) && (w.succeededSinceDeath(it) || w.probations[p] != nil) }
		i := slices.IndexFunc(t.roster, survivor)
		noneLivesLongEnough := i < 0 && t.since(it.diedAt) > it.ageForTrial()+t.config.Deadline/4
		if t.othersAreDying(it) || noneLivesLongEnough {
			it.acquit()
		} else if i >= 0 && !p.unprovable && !slices.ContainsFunc(t.roster, prepared) {
			t.beginProbation(t.roster[i], p)
		}
	}
}

func (t *Table) othersAreDying(it *item) bool {
	return t.lost-it.othersLost > t.counts.Workers/bystanders
}
