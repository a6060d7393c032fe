package sim

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// The detector's run is never deleted or corrected, so promises.go can say exactly what must become of it.
// The operator's runs go on beside it. Anything may be done to them, and this file checks what must hold even so.

// A runHistory is what the operator has done to one run. Of the detector's run, it has only the later passes.
type runHistory struct {
	number               uint64
	sent                 uint32 // frames of each stream
	frames               []*sentFrame
	calls                []*call
	results              map[frame.Key]client.Result // as first listed
	lastWorker           string                      // that of the result which was last added to those
	purged               bool                        // a deletion has taken copies of it
	wasEvicted, cameBack bool                        // see roundTrip
}

// A sentFrame is one PUT of a frame of an operator's run.
type sentFrame struct {
	key    frame.Key
	sum    frame.Sum
	buffer *process
	sent   time.Duration
	status int
	// excused says that a disaster has left no store with it, or that a deletion has rightly taken a copy.
	excused bool
}

// owed reports whether the cluster has promised to keep the frame.
func (f *sentFrame) owed() bool { return f.status/100 == 2 && !f.excused }

// ofDetector reports whether a key is a frame of the detector's run, or an output of its prompt pass.
func ofDetector(key frame.Key) bool {
	return key.Run == run && (key.Pass == "" || key.Pass == frame.Prompt)
}

func (w *world) runHistory(number uint64) *runHistory {
	i := slices.IndexFunc(w.runs, func(r *runHistory) bool { return r.number == number })
	if i < 0 {
		i, w.runs = len(w.runs), append(w.runs, &runHistory{number: number, results: map[frame.Key]client.Result{}})
	}
	return w.runs[i]
}

func (w *world) sendFrame(r *runHistory, s *stream, key frame.Key) {
	p := s.buffer.life
	if p == nil {
		return
	}
	data := w.content(key)
	f := &sentFrame{key: key, sum: frame.SumOf(data), buffer: p, sent: w.now()}
	r.frames = append(r.frames, f)
	status, err := p.put(key, data)
	f.status = status
	w.trace(p.machine, "answer to", key, status, err)
	if f.owed() && w.copiesOf(f) == [3]int{} && !w.mayBeDeleted(r, f) {
		w.broken(2, "%s is acknowledged, and is on no disk", key)
	}
}

// isFrame reports whether bytes with this sum were sent under a name.
func (w *world) isFrame(key frame.Key, sum frame.Sum) bool {
	if key.Run == run {
		return sum == w.trueSum(key)
	}
	return slices.ContainsFunc(w.runHistory(key.Run).frames, func(f *sentFrame) bool { return f.key == key && f.sum == sum })
}

// copiesOf counts a frame's sound copies at each location.
// A site's archive is a part of it.
func (w *world) copiesOf(f *sentFrame) [3]int {
	count := w.onDisks(f)
	for site, a := range w.archives {
		if a.has(f) {
			count[site]++
		}
	}
	return count
}

func (w *world) onDisks(f *sentFrame) (count [3]int) {
	for _, m := range w.byName[f.key.Stream].writers {
		if slices.ContainsFunc(m.disks, func(v *volume) bool { return v.has(f.key, f.sum) && !v.rotten[f.key] }) {
			count[m.location]++
		}
	}
	return count
}

// deletions lists those that may be in force: the majority may have agreed to each, and no undelete has been acknowledged since.
func (r *runHistory) deletions() (standing []*call) {
	for _, d := range r.calls {
		undoes := func(u *call) bool { return u.Verb == UndeleteRun && u.succeeded() && d.overBy(u.sent) }
		if d.Verb == DeleteRun && d.majority && d.mayHaveWorked() && !slices.ContainsFunc(r.calls, undoes) {
			standing = append(standing, d)
		}
	}
	return standing
}

// mayBeDeleted reports whether a deletion may cover a frame. None covers a frame that was sent after it.
func (w *world) mayBeDeleted(r *runHistory, f *sentFrame) bool {
	return slices.ContainsFunc(r.deletions(), func(d *call) bool { return !d.overBy(f.sent) })
}

// checkKept is told of each copy that goes: no acknowledged frame is gone unless the majority deleted its run.
func (w *world) checkKept(m *machine, c frame.Copy) {
	r := w.runHistory(c.Key.Run)
	for _, f := range r.frames {
		switch {
		case f.key != c.Key || f.sum != c.Sum:
		case m.location != readout && c.Mark == frame.Primary && w.mayBeDeleted(r, f):
			f.excused, r.purged = true, true
			w.figures.Purged++
		case f.owed() && w.copiesOf(f) == [3]int{} && !w.mayBeDeleted(r, f):
			w.broken(2, "%s has removed the last copy of %s, which no deletion by the majority covers", m.Name, f.key)
		case m.location != readout && c.Mark == frame.Primary:
			w.checkEvicted(m, f)
		}
	}
}

// excuseDestroyed follows a fault that destroyed copies. Whether it took more than it may is judged on the detector's run.
func (w *world) excuseDestroyed(hit []*machine) {
	for _, r := range w.runs {
		for _, f := range r.frames {
			touched := slices.ContainsFunc(hit, func(m *machine) bool {
				return slices.ContainsFunc(w.damage.disks[m], func(v *volume) bool { return v.has(f.key, f.sum) })
			})
			if at := w.copiesOf(f); touched && at[0]+at[1] == 0 {
				f.excused = true
			}
		}
	}
}

// runsMended is world.mended for the operator's runs.
func (w *world) runsMended() bool {
	return !slices.ContainsFunc(w.runs, func(r *runHistory) bool {
		return slices.ContainsFunc(r.frames, func(f *sentFrame) bool { return f.sent < w.damage.at+noticeWithin && w.lacksASite(r, f) })
	})
}

// lacksASite reports whether a frame should be at both sites, and is not.
func (w *world) lacksASite(r *runHistory, f *sentFrame) bool {
	at := w.copiesOf(f)
	return f.owed() && min(at[0], at[1]) == 0 && !w.mayBeDeleted(r, f)
}

func (w *world) inCalm(promise int, format string, args ...any) *Violation {
	return &Violation{promise, w.now(), "in calm, " + fmt.Sprintf(format, args...)}
}

// runFinished is world.unfinished for a run of the operator's. It also does what a person would to finish the run.
func (w *world) runFinished(r *runHistory) *Violation {
	if i := slices.IndexFunc(r.calls, func(c *call) bool { return c.answered == 0 }); i >= 0 {
		return w.inCalm(0, "%s has not answered %s", r.calls[i].keeper.Name, r.calls[i].Command)
	}
	for _, f := range r.frames {
		if w.lacksASite(r, f) {
			return w.inCalm(2, "%s has copies %v, and no deletion by the majority covers it", f.key, w.copiesOf(f))
		}
	}
	var first string
	for _, m := range slices.Concat(w.keepers[:]...) {
		state, v := w.runFinishedAt(m.life, r)
		if v != nil {
			return v
		}
		if first == "" {
			first = state
		} else if state != first {
			return w.inCalm(3, "run %d is %s at one keeper, and %s at %s", r.number, first, state, m.Name)
		}
	}
	if first == "settled" && w.Archives > 0 {
		return w.roundTrip(r)
	}
	return nil
}

func (w *world) runFinishedAt(k *process, r *runHistory) (state string, _ *Violation) {
	var shown client.Run
	status, err := k.get(fmt.Sprint("runs/", r.number), &shown)
	switch {
	case status == http.StatusNotFound && !slices.ContainsFunc(r.frames, (*sentFrame).owed):
		return "unknown", nil
	case err != nil:
		return "", w.inCalm(3, "%s does not show run %d: %v", k.Name, r.number, err)
	case !shown.Deleted.IsZero() && len(r.deletions()) == 0 && !shown.Purged:
		return "", w.inCalm(2, "%s shows run %d as deleted, and the majority has not deleted it", k.Name, r.number)
	case !shown.Deleted.IsZero():
		return "deleted", nil
	case shown.Queued:
		return "", w.inCalm(3, "%s still shows a command to run %d as queued", k.Name, r.number)
	case r.droppedEnd(shown) != nil && w.figures.Damages == 0: // or else its only disks may have been destroyed
		return "", w.inCalm(3, "%s shows no trace of the acknowledged command %s", k.Name, r.droppedEnd(shown))
	case !shown.Ended || shown.Frames != r.sent || len(shown.OverruledEnds) > 0:
		w.call(r, k, Command{At: w.now(), Site: k.location, Verb: EndRun, Run: r.number, Force: true})
		return "", w.inCalm(3, "%s does not show run %d as ended with %d frames", k.Name, r.number, r.sent)
	case !shown.Settled:
		return "", w.inCalm(3, "%s does not show run %d as settled: %+v", k.Name, r.number, shown)
	}
	if v := w.runCatalogued(k, r); v != nil {
		return "", v
	}
	return "settled", w.passesFinished(k, r, shown.Passes)
}

// droppedEnd is the last end or reopening, if it was acknowledged after all others were over,
// and neither stands nor has raised the alarm.
func (r *runHistory) droppedEnd(shown client.Run) *call {
	ends := slices.DeleteFunc(slices.Clone(r.calls), func(c *call) bool {
		return c.Verb != EndRun && c.Verb != ReopenRun || !c.mayHaveWorked()
	})
	if len(ends) == 0 || len(shown.OverruledEnds) > 0 {
		return nil
	}
	last := ends[len(ends)-1]
	crossed := slices.ContainsFunc(ends, func(c *call) bool { return c != last && !c.overBy(last.sent) })
	stands := shown.Ended == (last.Verb == EndRun) && (!shown.Ended || shown.Frames == last.length)
	if stands || crossed || !last.succeeded() {
		return nil
	}
	return last
}

// runCatalogued: a frame that was acknowledged is shown as saved, and one that was turned away is not said never to have come.
func (w *world) runCatalogued(k *process, r *runHistory) *Violation {
	var catalog client.Catalog
	if _, err := k.get(fmt.Sprintf("runs/%d/catalog", r.number), &catalog); err != nil {
		return w.inCalm(3, "%s has no catalog of run %d: %v", k.Name, r.number, err)
	}
	for _, entry := range catalog.Streams {
		unsaved := framesIn(entry.Unsaved, nil)
		unheardOf := framesIn(entry.Unsaved, func(g client.Gap) bool { return g.Reason == "never_received" })
		for i, f := range r.frames {
			repeat := slices.ContainsFunc(r.frames[:i], func(earlier *sentFrame) bool { return earlier.key == f.key })
			switch {
			case f.key.Stream != entry.Stream || r.purged && w.mayBeDeleted(r, f):
			case f.owed() && (f.key.N >= entry.Known || unsaved.Has(f.key.N)):
				return w.inCalm(3, "%s does not show %s as saved", k.Name, f.key)
			case f.status >= 400 && !repeat && f.buffer.alive.Err() == nil && w.figures.Damages == 0 && unheardOf.Has(f.key.N):
				return w.inCalm(5, "%s was answered %d, and %s says that it was never received", f.key, f.status, k.Name)
			}
		}
	}
	return nil
}
