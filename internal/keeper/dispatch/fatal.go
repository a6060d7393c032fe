package dispatch

import (
	"fmt"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/timing"
	"github.com/halcyon-daq/butterfly/internal/work"
)

// This file finds the frames that kill their workers, for example by using up all the memory.
//
// A worker that dies tells nobody why, and preemption looks just the same, so no number of deaths
// proves anything. The difference is that preemption does not wait for the frame. So the keeper
// makes the frame wait, and sees whether the deaths wait with it:
//
//  1. When three workers have died while on it, a frame becomes a suspect.
//  2. A suspect is held back for a cooldown.
//  3. Its next attempt is a trial. That runs on a worker that has lived through the whole
//     cooldown, and has processed some other frame meanwhile.
//  4. If that worker dies as quickly as the earlier ones did, the death counts, and step 2
//     follows with twice the cooldown. No regular rhythm of preemption can fit all the trials.
//  5. The fourth such death in a row proves the frame's failure.
//
// A suspect may be a good frame, which is still due. So other keepers may take it during a cooldown.
// And the suspicion is dropped if other workers are dying too, or if the deadline draws near.
const (
	deathsToSuspect = 3
	deathsToFail    = deathsToSuspect + 4

	// One worker in bystanders may die of other causes during a frame's trials.
	// If none might, a keeper with many workers would never finish the trials.
	bystanders = 50
	// With fewer than fewWorkers, preemption may show on no other worker, so cooldowns are longer.
	fewWorkers = 4
)

// A suspicion is the evidence that a frame kills its workers.
type suspicion struct {
	deaths      int           // those that count
	fatal       *attempt      // the attempt whose worker died last
	diedAt      time.Time     // when that was noticed
	due         time.Time     // the frame's deadline, counted from the first attempt whose worker died
	timeToDeath time.Duration // the longest that any of those workers may have lived after starting on the frame
	lostBefore  int           // Table.lost at the start of the attempt that made the frame a suspect
}

func (s *suspicion) suspect() bool { return s.deaths >= deathsToSuspect }

// clearSuspicion has a suspect treated like any other frame, until one more worker dies while on it.
func (s *suspicion) clearSuspicion() { s.deaths = min(s.deaths, deathsToSuspect-1) }

// recordDeaths counts a silent worker's death against each frame that it was processing.
// It must be called before the worker's attempts are ended.
func (t *Table) recordDeaths(w *worker) {
	if w.slots == 0 {
		return // it said that it was leaving
	}
	explained := false
	for _, a := range w.attempts {
		if a.item != nil && a.running() {
			t.recordDeath(a.item, a)
			explained = explained || a.item.suspect()
		}
	}
	// A death that a suspect explains is no sign of preemption. Otherwise two fatal frames would clear each other for ever.
	if !explained {
		t.lost++
	}
}

// recordDeath counts the death of an attempt's worker against its frame.
func (t *Table) recordDeath(it *item, a *attempt) {
	lived := max(a.worker.heard.Sub(a.started), 0) + timing.WorkerBeat // at most: it died before its next heartbeat
	trialConfirms := a.trial == it.deaths && lived <= it.timeToDeath+timing.WorkerBeat
	if !it.suspect() || trialConfirms {
		it.deaths++
	} else {
		it.deaths = deathsToSuspect // the trials begin again
	}
	if it.fatal == nil {
		it.due = a.started.Add(t.config.Deadline)
	}
	if it.deaths == deathsToSuspect {
		it.lostBefore = a.lostBefore
	}
	it.fatal, it.diedAt = a, t.now
	it.timeToDeath = max(it.timeToDeath, lived)
}

// reviewSuspect takes the next step for a suspect: it drops the suspicion, prepares a trial, or
// proves the failure. It reports whether the trials are over and only a short wait is left.
func (t *Table) reviewSuspect(it *item) (waiting bool) {
	othersAreDying := t.lost-it.lostBefore > t.counts.Workers/bystanders
	// The cooldown has used up half of the time that was left when it began.
	deadlineIsNear := it.diedAt.Before(it.due) && t.now.Sub(it.diedAt) > it.due.Sub(t.now)
	switch {
	case !it.suspect() || it.provenFailure != nil:
		// There is nothing to review.
	case othersAreDying, deadlineIsNear && it.needsAttempt():
		it.clearSuspicion()
	case it.deaths < deathsToFail:
		t.prepareTrial(it)
	case t.since(it.diedAt) <= timing.LeaseExpiry:
		return true // workers that died at the same moment may not have been noticed yet
	default:
		it.provenFailure = it.fatal
		it.provenFailure.State = work.Failed
		it.provenFailure.Error = fmt.Sprintf("%d workers died of it, each within %s of starting on it", it.deaths, (it.timeToDeath + timing.WorkerBeat).Round(time.Second))
	}
	return false
}

// prepareTrial has a canary sent to a worker, if a suspect's trial lacks only a worker that has processed another frame.
func (t *Table) prepareTrial(it *item) {
	if !it.needsAttempt() || t.since(it.diedAt) < t.cooldown(it) {
		return
	}
	var unproven *worker
	for e := t.ready.Front(); e != nil; e = e.Next() {
		w := e.Value.(*worker)
		if !t.available(w) || !w.suits(it.pass) || !t.livedThroughCooldown(w, it) {
			continue
		}
		if w.succeededSinceDeath(it) || w.probations[it.pass] != nil {
			return // it is ready for the trial, or is already due a canary
		}
		unproven = w
	}
	if unproven != nil {
		t.beginProbation(unproven, it.pass)
	}
}

// cooldown is how long a suspect is held back: twice its timeToDeath at first, and twice as long after each trial.
func (t *Table) cooldown(it *item) time.Duration {
	trials := it.deaths - deathsToSuspect
	caution := max(1, fewWorkers/max(t.counts.Workers, 1))
	return (it.timeToDeath << (1 + trials)) * time.Duration(caution)
}

// livedThroughCooldown reports whether a suspect's cooldown is over, and the worker has been alive for as long.
func (t *Table) livedThroughCooldown(w *worker, it *item) bool {
	return min(t.since(it.diedAt), t.since(w.joined)) >= t.cooldown(it)
}

// succeededSinceDeath reports whether the worker has processed a frame of the suspect's pass since the last death.
func (w *worker) succeededSinceDeath(it *item) bool {
	return w.succeededIn == it.pass && w.succeededAt.After(it.diedAt)
}

// fitForTrial reports whether a suspect may have its next trial on a worker now, so that a death would be evidence.
//
// Many suspects may have their first trial at once, even on one worker. A later trial shares its worker with no
// other trial, so that a death points to one frame. Later trials also leave half of the workers free to show any preemption.
func (t *Table) fitForTrial(w *worker, it *item) bool {
	mayYetDie := func(a *attempt) bool { return t.since(a.started) < it.timeToDeath+timing.WorkerBeat+timing.LeaseExpiry }
	if !t.livedThroughCooldown(w, it) || !w.succeededSinceDeath(it) || slices.ContainsFunc(it.attempts, mayYetDie) {
		return false
	}
	first := it.deaths == deathsToSuspect
	clashes := func(a *attempt) bool { return a.running() && a.trial > 0 && (!first || a.trial > deathsToSuspect) }
	if slices.ContainsFunc(w.attempts, clashes) {
		return false
	}
	t.laterTrials = slices.DeleteFunc(t.laterTrials, (*attempt).stopped)
	return first || len(t.laterTrials) < max(t.counts.Workers/2, 1)
}

// beginTrial notes that an attempt at a suspect has begun.
func (t *Table) beginTrial(a *attempt) {
	a.trial = a.item.deaths
	if a.trial > deathsToSuspect {
		t.laterTrials = append(t.laterTrials, a)
	}
}
