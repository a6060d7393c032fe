package dispatch

import (
	"fmt"
	"slices"
	"time"
)

// A frame may bring down its whole worker, which then tells nobody. To a keeper that is
// just what preemption looks like, so no number of deaths proves anything. What tells the
// two apart is that preemption does not wait for the frame.
//
// So after its third death a frame is a suspect, and is held back for a rest. Its next attempt is
// a trial, on a worker that has lived through all of that rest and has processed another frame
// meanwhile. A death counts only if it then comes as soon as the earlier ones did. The rest
// doubles each time, so that no rhythm of preemption fits them all, and the fourth such death
// in a row is the frame's failure. If other workers are lost meanwhile, the frame is
// tried again at once, and the count begins anew.
//
// A suspect may be sound, and is still due. So other keepers may have it during a rest,
// and a rest is broken off when it has taken half of what was left of the deadline.
const (
	deathsToSuspect = 3
	deathsToFail    = deathsToSuspect + 4

	// One worker in bystanders may be lost during a frame's trials, or a large keeper would never finish any.
	bystanders = 50
	// With fewer than fewWorkers, preemption may show nowhere else, so rests are longer.
	fewWorkers = 4
)

// A suspicion is what a keeper holds against a frame whose workers have died.
type suspicion struct {
	deaths      int
	fatal       *attempt  // the last
	due         time.Time // the deadline, counted from the first of those attempts
	diedAt      time.Time
	timeToDeath time.Duration // the longest that one of those workers may have lasted
	lostBefore  int           // Table.lost when the attempt began that made it a suspect
}

func (s *suspicion) suspect() bool { return s.deaths >= deathsToSuspect }

// recordDeaths sees to a worker that has fallen silent, before its attempts are ended.
func (t *Table) recordDeaths(w *worker) {
	if w.slots == 0 {
		return // it said that it was leaving
	}
	// Deaths that have a suspect do not count as preemption, or two fatal frames would clear each other for ever.
	explained := false
	for _, a := range w.attempts {
		if k := a.task; k != nil && a.running() {
			t.recordDeath(k, a)
			explained = explained || k.suspect()
		}
	}
	if !explained {
		t.lost++
	}
}

func (t *Table) recordDeath(k *task, a *attempt) {
	lasted := max(a.worker.heard.Sub(a.started), 0) + Beat
	if !k.suspect() || a.trial == k.deaths && lasted <= k.timeToDeath+Beat {
		k.deaths++
	} else {
		k.deaths = deathsToSuspect
	}
	if k.fatal == nil {
		k.due = a.started.Add(t.config.Deadline)
	}
	if k.deaths == deathsToSuspect {
		k.lostBefore = a.lostBefore
	}
	k.fatal, k.diedAt, k.timeToDeath = a, t.now, max(k.timeToDeath, lasted)
}

// clearSuspicion has a suspect tried like any other frame, until its next death.
func (s *suspicion) clearSuspicion() { s.deaths = min(s.deaths, deathsToSuspect-1) }

// reviewSuspect moves a suspect's case on, and reports whether it only awaits its verdict.
func (t *Table) reviewSuspect(k *task) (awaiting bool) {
	switch {
	case !k.suspect() || k.provenFailure != nil:
	case t.lost-k.lostBefore > t.counts.Workers/bystanders:
		k.clearSuspicion()
	case k.needsAttempt() && k.diedAt.Before(k.due) && t.now.Sub(k.diedAt) > k.due.Sub(t.now):
		k.clearSuspicion()
	case k.deaths < deathsToFail:
		t.prepareTrial(k)
	case t.since(k.diedAt) <= expireAfter: // others may have died with it
		return true
	default:
		k.provenFailure = k.fatal
		k.provenFailure.State = Failed
		k.provenFailure.Error = fmt.Sprintf("%d workers died of it, each within %s of starting on it", k.deaths, (k.timeToDeath + Beat).Round(time.Second))
	}
	return false
}

// prepareTrial has a worker probed, if a trial lacks only that.
func (t *Table) prepareTrial(k *task) {
	if !k.needsAttempt() || t.since(k.diedAt) < t.cooldown(k) {
		return
	}
	var unproven *worker
	for e := t.ready.Front(); e != nil; e = e.Next() {
		if w := e.Value.(*worker); t.available(w) && w.suits(k.pass) && t.outlived(w, k) {
			if w.succeededSince(k) || w.probations[k.pass] != nil {
				return
			}
			unproven = w
		}
	}
	if unproven != nil {
		t.probation(unproven, k.pass)
	}
}

// rest is how long a suspect is held back.
func (t *Table) cooldown(k *task) time.Duration {
	return k.timeToDeath << (1 + k.deaths - deathsToSuspect) * time.Duration(max(1, fewWorkers/max(t.counts.Workers, 1)))
}

func (t *Table) outlived(w *worker, k *task) bool {
	return min(t.since(k.diedAt), t.since(w.joined)) >= t.cooldown(k)
}

func (w *worker) succeededSince(k *task) bool {
	return w.succeededIn == k.pass && w.succeededAt.After(k.diedAt)
}

// fitForTrial reports whether a worker's death would say something of a suspect.
//
// Many frames may have their first trial at once. Later ones have their worker to
// themselves, as far as suspects go, and leave half the workers to show any preemption.
func (t *Table) fitForTrial(w *worker, k *task) bool {
	mayYetDie := func(a *attempt) bool { return t.since(a.started) < k.timeToDeath+Beat+expireAfter }
	if !t.outlived(w, k) || !w.succeededSince(k) || slices.ContainsFunc(k.attempts, mayYetDie) {
		return false
	}
	if slices.ContainsFunc(w.attempts, func(a *attempt) bool {
		return a.running() && a.trial > 0 && max(a.trial, k.deaths) > deathsToSuspect
	}) {
		return false
	}
	t.trials = slices.DeleteFunc(t.trials, func(a *attempt) bool { return !a.running() })
	return k.deaths == deathsToSuspect || len(t.trials) < max(t.counts.Workers/2, 1)
}

// beginTrial notes that an attempt is a suspect's.
func (t *Table) beginTrial(a *attempt) {
	if a.trial = a.task.deaths; a.trial > deathsToSuspect {
		t.trials = append(t.trials, a)
	}
}
