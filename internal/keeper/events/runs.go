package events

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// countGap is the least time between two events about a count that is still rising.
const countGap = time.Minute

// saidOfRun is what the log has said of a run. It outlasts the events.
type saidOfRun struct {
	Opened bool `cbor:"1,keyasint,omitempty"`
	// End, Settled and Complete are said again after the run's end has been corrected. Complete counts results.
	End      end              `cbor:"2,keyasint,omitzero"`
	Settled  bool             `cbor:"3,keyasint,omitempty"`
	Complete map[string]count `cbor:"10,keyasint,omitempty"`
	Deleted  bool             `cbor:"5,keyasint,omitempty"`

	Lost count `cbor:"6,keyasint,omitzero"`
	Late count `cbor:"7,keyasint,omitzero"`
	// LastLoss is the time of the newest loss record that Lost covers.
	LastLoss int64 `cbor:"8,keyasint,omitempty"`
	// Savings is the run's when Lost was said. Keepers hear at different times that a lost frame has come after all,
	// and this shows whether a keeper's other total is newer or older than the log's.
	Savings count `cbor:"9,keyasint,omitzero"`
}

type end struct {
	_           struct{} `cbor:",toarray"`
	Ended       bool
	Frames      uint32
	Corrections uint32
}

// A count is a total, and when it was logged.
type count struct {
	_     struct{} `cbor:",toarray"`
	Total int
	At    int64
}

// due reports whether the count may be logged again. A time far ahead is from a keeper whose clock was wrong.
func (c count) due(now int64) bool { return max(now-c.At, c.At-now) >= countGap.Milliseconds() }

// runFacts is what is true of a run now.
type runFacts struct {
	client.Run
	// record is the ledger's. A keeper reads it after the log, so it is no older than what the log has said.
	record   inventory.RunRecord
	savings  int
	lastLoss func() time.Time
}

func (f runFacts) lost() int { return f.Lost + f.LostBeyondEnd }

func (f runFacts) end() end {
	if !f.record.Ended {
		return end{}
	}
	return end{Ended: true, Frames: f.record.Frames, Corrections: f.record.Corrections}
}

// inherited is what is taken as said of a run that an earlier release began. Nothing shows when it ended or settled,
// so all that it has been through is left out of the log.
func (f runFacts) inherited() saidOfRun {
	said := saidOfRun{
		Opened: f.record.Opened != 0, End: f.end(), Settled: f.Settled || f.record.Settled, Deleted: f.record.Deleted(),
		Lost: count{Total: f.lost()}, Savings: count{Total: f.savings}, Complete: map[string]count{},
	}
	if f.lost() > 0 {
		said.LastLoss = milli(f.lastLoss())
	}
	for _, p := range f.Passes {
		if f.Ended && p.Done >= p.Due { // it may look incomplete just now, if a store is silent
			said.Complete[p.Name] = count{Total: p.Done}
		}
	}
	return said
}

// addRun logs what is new of a run. It must be called again after any news, since the write may fail.
func (d *draft) addRun(f runFacts, now time.Time) (again bool, _ error) {
	said, known, err := d.saidOf(f.Run.Run)
	if err != nil {
		return true, err
	}
	if !known && !f.record.JoinersOweAll {
		d.setSaid(f.Run.Run, f.inherited())
		return true, nil
	}
	news := newsOf(f, said, now)
	if len(news.events) > 0 {
		d.setSaid(f.Run.Run, news.said)
		d.events = append(d.events, news.events...)
	}
	return news.waits || len(news.events) > 0, nil
}

// runNews works out the events that bring the log up to date with one run.
type runNews struct {
	runFacts
	said   saidOfRun
	now    int64
	events []stored
	// waits says that a count has risen, and is not yet due.
	waits bool
}

func newsOf(f runFacts, said saidOfRun, now time.Time) *runNews {
	n := &runNews{runFacts: f, said: said, now: now.UnixMilli()}
	n.opening()
	if n.deletion(); !n.said.Deleted {
		n.ending()
		n.losses()
		n.lateness()
		n.settling()
		n.completion()
	}
	return n
}

// add logs an event whose text follows the words "Run N".
func (n *runNews) add(at int64, e client.Event, text string, args ...any) {
	e.Run, e.Text = &n.Run.Run, fmt.Sprintf("Run %d", n.Run.Run)+fmt.Sprintf(text, args...)
	n.events = append(n.events, stored{Event: e, Time: cmp.Or(at, n.now)})
}

func (n *runNews) opening() {
	if n.record.Opened != 0 && !n.said.Opened {
		n.said.Opened = true
		n.add(n.record.Opened, client.Event{Kind: client.RunOpened}, " was opened")
	}
}

func (n *runNews) deletion() {
	switch deleted := n.record.Deleted(); {
	case deleted && !n.said.Deleted:
		n.ending()
		n.add(n.record.Deletion.At, client.Event{Kind: client.RunDeleted}, " was deleted")
	case !deleted && n.said.Deleted:
		n.add(0, client.Event{Kind: client.RunUndeleted}, " was undeleted")
		if !n.record.JoinersOweAll { // it had no passes to inherit while it was deleted
			n.said.Complete = n.inherited().Complete
		}
	}
	n.said.Deleted = n.record.Deleted()
}

func (n *runNews) ending() {
	end := n.end()
	if end == n.said.End {
		return
	}
	n.said.End, n.said.Settled, n.said.Complete = end, false, nil
	if !end.Ended {
		n.add(0, client.Event{Kind: client.RunReopened}, " was reopened")
		return
	}
	frames := int(end.Frames)
	n.add(0, client.Event{Kind: client.RunEnded, Frames: frames}, " ended, with %s a stream", plural(frames, "frame"))
}

// due reports whether a count may be logged again now. If not, the run waits.
func (n *runNews) due(c count) bool {
	n.waits = n.waits || !c.due(n.now)
	return c.due(n.now)
}

// losses logs new losses. It leaves a total that has only fallen to settling.
func (n *runNews) losses() {
	lost := n.lost()
	if lost == 0 || lost == n.said.Lost.Total || !n.Settled && !n.due(n.said.Lost) {
		return
	}
	behind := n.said.Settled && n.savings < n.said.Savings.Total
	if at := milli(n.lastLoss()); lost > n.said.Lost.Total && !behind || at > n.said.LastLoss {
		n.said.Lost, n.said.LastLoss = count{Total: lost, At: n.now}, max(at, n.said.LastLoss)
		n.said.Savings.Total = max(n.said.Savings.Total, n.savings)
		n.add(at, client.Event{Kind: client.FramesLost, Frames: lost}, " has lost %s", plural(lost, "frame"))
	}
}

func (n *runNews) lateness() {
	late := n.LateResults
	if late <= n.said.Late.Total {
		return
	}
	over := slices.ContainsFunc(n.Passes, func(p client.Pass) bool { return p.Name == client.Prompt && p.Over() })
	if !over && !n.due(n.said.Late) {
		return
	}
	n.said.Late = count{Total: late, At: n.now}
	n.add(0, client.Event{Kind: client.ResultsLate, Results: late}, " has %s", plural(late, "late result"))
}

// settling logs that the run has settled, and does so again once lost frames have come after all.
func (n *runNews) settling() {
	lost := n.lost()
	fewer := lost < n.said.Lost.Total && n.savings > n.said.Savings.Total
	if !n.Settled || n.said.Settled && (!fewer || !n.due(n.said.Savings)) {
		return
	}
	n.said.Savings = n.countOf(n.savings, n.said.Settled)
	n.said.Settled, n.said.Lost.Total = true, lost
	outcome := "every frame saved"
	if lost > 0 {
		outcome = plural(lost, "frame") + " lost"
	}
	n.add(0, client.Event{Kind: client.RunSettled, Frames: lost}, " has settled, with %s", outcome)
}

// countOf gives a count a time only if it corrects another, so that the first correction is logged at once.
func (n *runNews) countOf(total int, corrects bool) count {
	if corrects {
		return count{Total: total, At: n.now}
	}
	return count{Total: total}
}

// completion logs that a pass is complete, and does so again once it has more results.
func (n *runNews) completion() {
	for _, p := range n.Passes {
		said, again := n.said.Complete[p.Name]
		if !p.Complete || again && (p.Done <= said.Total || !n.due(said)) {
			continue
		}
		if n.said.Complete == nil {
			n.said.Complete = map[string]count{}
		}
		n.said.Complete[p.Name] = n.countOf(p.Done, again)
		e := client.Event{Kind: client.PassComplete, Pass: p.Name, Results: p.Done, Failed: p.Failed + p.Suspect}
		outcome := plural(e.Results, "result")
		if e.Failed > 0 {
			outcome += fmt.Sprintf(", of which %d failed", e.Failed)
		}
		n.add(0, e, "'s pass %s is complete, with %s", p.Name, outcome)
	}
}

func plural(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

// milli and timeOf keep 0 and the zero time for each other.
func milli(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return t.UnixMilli()
}

func timeOf(milli int64) time.Time {
	if milli == 0 {
		return time.Time{}
	}
	return time.UnixMilli(milli).UTC()
}
