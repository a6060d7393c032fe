package leasing

import (
	"context"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/transport/permit"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// runToLoad is the live run, if workers should load its prompt pass's program before they get its frames, or else 0.
// With rolling files, nobody knows yet what a process should load.
func (d *Dispatcher) runToLoad() uint64 {
	run, config := d.site.Live(), d.node.Config.Now()
	p, begun := d.resultDB.Pass(run, frame.Prompt)
	spec := config.Programs[p.Program]
	if !begun || !spec.Resident && !spec.Shared || p.Rolls() || slices.Contains(config.Origin().Held, p.Program) ||
		d.resultDB.Control(run, frame.Prompt).Halted() != nil {
		return 0
	}
	return run
}

// loadOrder tells a worker that has yet to begin it what to load for the live run, or is nil.
// Its permit opens only the pass's files.
func (d *Dispatcher) loadOrder(ctx context.Context, to wire.Peer, beat work.Heartbeat) *protocol.Job {
	run := d.summary.Load().load
	if run == 0 || run == beat.Loading {
		return nil
	}
	p := d.pass(run, frame.Prompt)
	if beat.Programs[p.Program] == "" {
		return nil
	}
	scope := work.Scope{Skipped: d.skipped(run, p.Name, 0, len(d.spares(p)))}
	job := &protocol.Job{
		Lease: work.Lease{Key: frame.Key{Run: run, Pass: p.Name}}, Pass: p.Name, Program: p.Program,
		Parameters: p.Parameters, ProgramID: d.resultDB.Control(run, p.Name).ProgramID,
		Files: d.files(ctx, p, 0, scope),
	}
	for _, file := range job.Files {
		if len(file.Holders) == 0 {
			return nil // it is on its way to this site
		}
	}
	job.Permit = d.permits.Issue(time.Now(),
		permit.Permit{Worker: to.String(), Attempt: "load", Inputs: filesOf(*job), ReadOnly: true})
	return job
}
