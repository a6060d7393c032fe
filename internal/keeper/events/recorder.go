package events

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/health"
	"github.com/halcyon-daq/butterfly/internal/keeper/progress"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/node"
)

// A Log is one keeper's way to add to the log of events, and to serve it.
type Log struct {
	*node.Node
	watch    *watch.Watcher
	db       *resultdb.DB
	progress *progress.Tracker
	// verdicts is the keeper's judgement. It needs the view to be current.
	verdicts func() []client.Verdict

	// Only Run uses these.
	queue     *watch.Queue
	ledger    string // the identity of the last that it has read
	witness   *witness
	notebook  notebook
	complaint rate.Sometimes
}

// New makes a keeper's Log.
func New(watcher *watch.Watcher, db *resultdb.DB, tracker *progress.Tracker, verdicts func() []client.Verdict) *Log {
	self := watcher.Self
	return &Log{
		Node: watcher.Node, watch: watcher, db: db, progress: tracker, verdicts: verdicts,
		queue: watcher.NewQueue(), witness: newWitness(self.Location, self.Name),
		notebook:  notebook{dir: self.Dir, cluster: watcher.Config.Name},
		complaint: rate.Sometimes{Interval: watch.ComplainEvery},
	}
}

// Run keeps the log up to date, until ctx ends.
func (l *Log) Run(ctx context.Context) {
	started := time.Now()
	l.noteStart()
	for clock.Tick(ctx, health.Every) {
		l.observe(ctx, time.Since(started))
		if l.mayWrite(ctx) {
			l.complain("cannot read the log of events", l.write(ctx))
		}
		l.complain("cannot keep notes for the log of events", l.notebook.save(l.witness.notes))
	}
}

func (l *Log) observe(ctx context.Context, running time.Duration) {
	problem := l.db.Problem()
	if problem != nil && running < 2*timing.LedgerSession { // it has only just started, which is no outage
		return
	}
	verdicts := []client.Verdict{ledgerVerdict(problem)}
	if l.watch.UpToDate(ctx, watch.Heard(watch.OnFrames)) == nil {
		verdicts = append(verdicts, l.verdicts()...)
	}
	l.witness.observe(verdicts, clock.Now(), running)
}

func (l *Log) complain(message string, err error) {
	if err != nil {
		l.complaint.Do(func() { l.Log.Warn(message, "error", err) })
	}
}

func (l *Log) noteStart() {
	notes, lastRunning, err := l.notebook.recall()
	l.complain("cannot read the notes for the log of events", err)
	l.witness.notes = notes
	l.witness.note(client.Event{
		Time: clock.Now(), Kind: client.KeeperStarted, Text: l.Self.Name + " started", LastRunning: lastRunning,
	})
}

// mayWrite reports whether the keeper knows of no reason why its facts could be old.
func (l *Log) mayWrite(ctx context.Context) bool {
	return l.watch.UpToDate(ctx, watch.Heard(watch.OnResults)) == nil &&
		l.watch.UpToDate(ctx, watch.InTouch(watch.OnResults)) == nil && l.db.EventVersion().Ledger != ""
}

// write makes one attempt to log all that is new. It may lose to another keeper's, which is no error.
func (l *Log) write(ctx context.Context) error {
	s, err := newSnapshot(l.db.Events())
	if err != nil {
		return err
	}
	if l.ledger != s.version.Ledger { // a restore may have lost events of runs that will not change again
		l.ledger = s.version.Ledger
		for _, run := range l.watch.Runs() {
			l.queue.Again(run)
		}
	}
	d := newDraft(s)
	if s.version.Restores > s.Restores {
		e := client.Event{Kind: client.LedgerRestored, Text: "The ledger was restored from its backups"}
		d.events = append(d.events, stored{Event: e, Time: milli(clock.Now())})
	}
	d.addNotes(l.witness, l.db.Live, clock.Now())
	for _, run := range l.queue.Take() {
		if d.full() || l.addRun(d, run) {
			l.queue.Again(run)
		}
	}
	values, err := d.finish()
	if err == nil && (values == nil || l.db.SwapEvents(ctx, s.version, values) == nil) {
		l.witness.notes = nil
	}
	return err
}

// addRun adds a run's news to a draft. It reports whether the run must be looked at again even if it does not change.
func (l *Log) addRun(d *draft, run uint64) (again bool) {
	record := l.db.StoredRun(run).RunRecord
	if !record.FromLedger() {
		return false
	}
	// The view has a copy of the record, and the summary must not be from before the ledger's last change to it.
	view := l.watch.SnapshotWithResults(run)
	seen, _ := view.Run(run)
	summary, err := l.progress.Summary(run)
	if err != nil || seen.Version != record.Version || l.db.StoredRun(run).Version != record.Version || summary.Queued {
		return true
	}
	facts := runFacts{Run: summary, record: record, savings: view.Savings(run)}
	if summary.Settled && l.watch.Snapshot(run).Savings(run) != facts.savings { // the two must be of one moment
		return true
	}
	facts.lastLoss = func() time.Time { return l.watch.Snapshot(run).LastLoss(run) }
	again, err = d.addRun(facts, clock.Now())
	l.complain("cannot read the log of events", err)
	return again
}
