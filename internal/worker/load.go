package worker

import (
	"context"
	"runtime"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/transport/permit"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/program"
)

// When a run opens, a keeper has each worker load the run's resident or shared program before the first frame comes.
// That only saves time. If it fails, the first task starts a process as usual, and its failure is reported.

// beginLoad carries out a keeper's order. The caller holds mu.
func (w *worker) beginLoad(ctx context.Context, job *protocol.Job) {
	if job == nil || job.Lease.Key.Run == w.loading {
		return
	}
	run := job.Lease.Key.Run
	w.loading = run
	w.attempts.Go(func() {
		if err := w.load(ctx, *job); err != nil && ctx.Err() == nil {
			w.node.Log.Warn("cannot load a program ahead of its tasks", "program", job.Program, "error", err)
		}
		w.mu.Lock()
		if w.loading == run {
			w.loaded = run
		}
		w.mu.Unlock()
		w.announce()
	})
}

// load returns when the processes have loaded, or after the cluster's deadline.
func (w *worker) load(ctx context.Context, job protocol.Job) error {
	p := w.programs
	t := &task{Frame: program.Frame{Run: job.Lease.Key.Run, Pass: job.Pass, Parameters: job.Parameters}}
	if t.Parameters == nil {
		t.Parameters = map[string]string{} // as in run
	}
	in := p.installationFor(t, job.Program)
	if in == nil || in.simulated {
		return nil
	}
	b, err := in.look()
	if err != nil || b.refusal != nil || job.ProgramID != "" && job.ProgramID != b.id {
		return err
	}
	defer w.clear(t)
	l := &lease{}
	l.permit.receive(job.Permit)
	fetching, cancel := context.WithTimeout(ctx, permit.Life/2) // no keeper renews this permit
	defer cancel()
	if err := w.fetchFiles(fetching, l, job.Files, t); err != nil {
		return err
	}
	ctx, cancel = context.WithTimeout(ctx, p.deadline())
	defer cancel()
	if t.given = time.Now(); in.spec.Shared {
		return p.loadShared(ctx, in, t)
	}
	// More processes than processors would only slow each other's loading.
	idleSlots := (cap(w.slots) - len(w.slots)) / max(in.spec.Slots, 1)
	return p.loadResidents(ctx, in, t, min(idleSlots, runtime.NumCPU()))
}

// loadShared gives a process that has yet to load a socket with no task. Taking that shows that it has loaded.
func (p *programs) loadShared(ctx context.Context, in *installation, t *task) error {
	h, err := p.joinShared(ctx, in, t)
	if err != nil {
		return err
	}
	defer func() {
		if last := p.leaveShared(h, t.given, true); last {
			h.stop()
		}
	}()
	if clock.Signalled(h.loaded) {
		return nil
	}
	ours, theirs, err := socketPair()
	if err == nil {
		ours.Close()
		h.handWhenLoaded(ctx, t, theirs)
	}
	return err
}

// loadResidents does for up to so many tasks at once all that comes before a task's first byte.
func (p *programs) loadResidents(ctx context.Context, in *installation, t *task, count int) (err error) {
	var all []*resident
	var shares []share
	for range count {
		s, fits := p.stock.tryTake(in.spec, p.holdersFor(in, t))
		if !fits {
			break
		}
		t.share, shares = s, append(shares, s)
		r := p.takeReady(in, t)
		if r == nil {
			if r, err = p.startResident(in, t); err != nil {
				break
			}
		}
		all = append(all, r)
	}
	for _, r := range all {
		p.putIdle(in.name, r)
	}
	for _, s := range shares {
		p.stock.release(s)
	}
	for _, r := range all {
		clock.Await(ctx, r.loaded)
	}
	return err
}
