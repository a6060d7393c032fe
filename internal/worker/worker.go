// Package worker is the role that runs the physicists' programs on frames.
//
// A worker decides nothing about frames. It keeps telling one keeper of its site all the leases that it
// holds, and starts or stops attempts as the answers say (keeper.go). An attempt reads its inputs from
// stores (inputs.go), runs the program, and writes the output to a store (attempt.go). A program is started for
// each task (once.go), kept running for one slot (resident.go), or shared by all slots (shared.go).
// Each process has a new directory with what its program declares (workspace.go). try.go runs a task with no cluster.
// A success that preemption may have cut short waits (hold.go).
//
// A worker only connects outward, keeps only scratch files on disk, and may vanish at any moment.
package worker

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/base/sched"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/worker/family"
)

type worker struct {
	node         *node.Node
	secret       [16]byte
	programs     *programs
	files        files
	metrics      *metrics
	slots        chan struct{} // holds a token for each slot of each attempt under way
	filling      chan struct{} // held by the attempt that is taking slots, so that no two wait with a part each
	transfers    turns
	smallOutputs turns
	putTook      atomic.Int64 // see putPatience
	reads, puts  protocol.Speeds
	news         chan struct{} // an attempt has ended, or needs a permit
	attempts     sync.WaitGroup
	keeper       atomic.Pointer[contact] // nil while none answers

	mu              sync.Mutex
	seq             uint64
	loading, loaded uint64            // runs; see work.Heartbeat
	leases          map[string]*lease // by attempt, until a keeper says to drop it
}

type lease struct {
	report  work.Report
	cancel  context.CancelFunc
	permit  heldPermit
	arrival *arrival
	given   time.Time
	madeBy  *process // the one that made its output; nil in a simulation

	// from is the keeper that gave it, and heard is when that one last answered a report with its output.
	from  *cluster.Node
	heard time.Time

	failedWithFrameOnDisk bool // see whyFailed
}

func newWorker(n *node.Node) *worker {
	w := &worker{
		node:         n,
		programs:     newPrograms(n),
		slots:        make(chan struct{}, max(n.Self.Slots, 1)),
		transfers:    make(turns, maxTransfers),
		smallOutputs: make(turns, maxSmallOutputs),
		filling:      make(chan struct{}, 1),
		news:         make(chan struct{}, 1),
		files:        files{copies: map[fileID]*file{}},
		leases:       map[string]*lease{},
	}
	rand.Read(w.secret[:])
	w.metrics = newMetrics(n.Metrics, w.slots)
	return w
}

// Run processes frames until ctx ends, and then hands its leases back.
func Run(ctx context.Context, n *node.Node) error {
	w := newWorker(n)
	if n.Env.RunProgram == nil {
		end, err := w.programs.open()
		if err != nil {
			return err
		}
		defer end()
	}
	if err := w.programs.checkConfined(); err != nil {
		return err
	}
	defer w.attempts.Wait()

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return n.Serve(ctx, w.ready) })
	group.Go(func() error { w.programs.maintain(ctx); return nil })
	group.Go(func() error { w.programs.followMap(ctx); return nil })
	group.Go(func() error { return w.talk(ctx) })
	return group.Wait()
}

// open prepares this machine for programs. When end returns, none of their processes or files is left.
func (p *programs) open() (end func(), err error) {
	if err := family.CheckProc(); err != nil {
		return nil, err
	}
	dir := p.node.Self.Dir
	p.scratch, err = openScratch(cmp.Or(dir, os.TempDir()))
	if err != nil && dir == "" { // a batch job may inherit the $TMPDIR of the machine that submitted it
		p.log.Warn("cannot write in $TMPDIR, so scratch files go in /tmp", "error", err)
		p.scratch, err = openScratch("/tmp")
	}
	if err != nil {
		return nil, err
	}
	p.protectNeighbours()
	stopHearing := p.hearSignals()
	return func() {
		p.close()
		stopHearing()
		p.scratch.close()
	}, nil
}

func (w *worker) ready() error {
	if w.keeper.Load() == nil {
		return errors.New("no keeper of this site answers")
	}
	return nil
}

// heartbeat says all that the worker holds, but for the outputs that the keeper at hand has just heard, if there is
// one.
func (w *worker) heartbeat(atHand *cluster.Node) work.Heartbeat {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.seq++
	beat := work.Heartbeat{Seq: w.seq, Slots: cap(w.slots), Map: w.programs.mapRead.Load()}
	beat.Programs, beat.Machine = w.programs.offered(), w.node.Env.Machine
	beat.Has, beat.Loading, beat.Loaded = w.programs.stock.has, w.loading, w.loaded
	beat.Reports = w.reports(atHand)
	return beat
}

// reports are those of a heartbeat. An output for which it has no room waits for the next. The caller holds mu.
func (w *worker) reports(atHand *cluster.Node) (reports []work.Report) {
	now, room := time.Now(), maxCarried
	for _, l := range w.leases {
		report := l.report
		if l.from == atHand && now.Sub(l.heard) < repeatOutputAfter {
			continue
		}
		if room -= len(report.Output); room < 0 && report.Carries() {
			report = work.Report{Lease: report.Lease, State: work.Running, Held: true}
			w.announce()
		}
		reports = append(reports, report)
	}
	return reports
}

// noteHeard is told of a heartbeat that a keeper has answered.
func (w *worker) noteHeard(keeper *cluster.Node, beat work.Heartbeat) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	for _, r := range beat.Reports {
		if l := w.leases[r.Attempt]; l != nil && r.Carries() && l.from == keeper {
			l.heard = now
		}
	}
}

// obey carries out a keeper's answer.
func (w *worker) obey(ctx context.Context, keeper *cluster.Node, answer protocol.PollAnswer) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, attempt := range answer.Drop {
		if l := w.leases[attempt]; l != nil {
			l.cancel()
			delete(w.leases, attempt)
		}
	}
	for attempt, token := range answer.Permits {
		if l := w.leases[attempt]; l != nil {
			l.permit.receive(token)
		}
	}
	w.beginLoad(ctx, answer.Load)
	now, together := time.Now(), convoys{}
	defer func() { w.dispatch(ctx, together) }()
	for _, job := range answer.Start {
		if w.leases[job.Lease.Attempt] != nil {
			continue
		}
		ctx, cancel := context.WithCancel(ctx)
		l := &lease{report: work.Report{Lease: job.Lease, State: work.Running}, cancel: cancel, given: now}
		l.report.Cause, l.from = work.Transferring, keeper
		l.permit.receive(job.Permit)
		l.arrival = w.join(&together, job)
		w.leases[job.Lease.Attempt] = l
		w.attempts.Go(func() { w.occupySlot(ctx, l, job) })
	}
}

// occupySlot makes an attempt. It waits for its slots only while a dropped attempt's program is dying.
func (w *worker) occupySlot(ctx context.Context, l *lease, job protocol.Job) {
	sched.GrowStack()
	var report work.Report
	taken := w.takeSlots(ctx, min(max(w.node.Config.Now().Programs[job.Program].Slots, 1), cap(w.slots)))
	if ctx.Err() == nil {
		report = w.attempt(ctx, l, job)
	}
	for range taken {
		<-w.slots
	}
	if report.State == work.Finished {
		report = w.hold(ctx, l, report)
	}
	if ctx.Err() != nil { // if the worker was told to stop, then so may the program have been
		w.metrics.attempts.WithLabelValues("stopped").Inc()
		return
	}
	w.metrics.attempts.WithLabelValues(report.State.String()).Inc()
	if report.State != work.Finished {
		w.node.Log.Warn("attempt "+report.State.String(), "frame", report.Key.String(), "attempt", report.Attempt, "error", report.Error)
	}
	w.report(l, report)
}

// report tells the keeper how far an attempt has got.
func (w *worker) report(l *lease, report work.Report) {
	w.mu.Lock()
	l.report = report
	w.mu.Unlock()
	w.announce()
}

// because has the next heartbeat say why an attempt is still running.
func (w *worker) because(l *lease, cause work.Cause) {
	w.mu.Lock()
	defer w.mu.Unlock()
	l.report.Cause = cause
}

// takeSlots returns how many slots it has taken, which is fewer than wanted only if ctx has ended.
func (w *worker) takeSlots(ctx context.Context, wanted int) (taken int) {
	w.filling <- struct{}{}
	defer func() { <-w.filling }()
	for ; taken < wanted; taken++ {
		select {
		case w.slots <- struct{}{}:
		case <-ctx.Done():
			return taken
		}
	}
	return taken
}

// announce has the next heartbeat sent at once.
func (w *worker) announce() { clock.Wake(w.news) }
