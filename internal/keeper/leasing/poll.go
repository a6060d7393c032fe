package leasing

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/dispatch"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/task"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// homesOffered bounds the stores named for an output. A worker that needs more has the cluster file.
const homesOffered = 3

// inputMemory is what it takes to describe one input to a worker.
const inputMemory = 384

// briefWithin bounds the look-ups for an answer, so that its worker does not give up on this keeper.
const briefWithin = timing.KeeperAnswer / 4

// poll takes a worker's heartbeat, and answers as soon as there is something to say.
func (d *Dispatcher) poll(ctx context.Context, from wire.Peer, req protocol.PollRequest) (protocol.PollAnswer, error) {
	if err := d.admit(from); err != nil {
		return protocol.PollAnswer{}, err
	}
	for i, r := range req.Heartbeat.Reports {
		if err := d.checkOutput(r); err != nil { // it may have been right under an earlier map
			req.Heartbeat.Reports[i] = work.Report{Lease: r.Lease, State: work.Returned, Error: err.Error()}
		}
	}
	req.Heartbeat.Slots = d.offered(req.Heartbeat)
	id := identify(from, req.Secret)
	woken := make(chan struct{})
	// The table keeps these for every process, so the cluster file bounds them.
	maps.DeleteFunc(req.Heartbeat.Programs, func(name, _ string) bool {
		_, listed := d.node.Config.Now().Programs[name]
		return !listed || d.Heeds != nil && !d.Heeds(req.Heartbeat.Map)
	})

	d.mu.Lock()
	d.configure()
	current := d.table.Hear(time.Now(), id, req.Heartbeat)
	if current {
		d.table.Connected(id, wire.ConnectionOf(ctx))
	}
	orders, urgent := d.table.Orders(id)
	renewed := d.held(id, req.Renew)
	wait := current && req.Wait && !urgent && len(renewed) == 0
	if wait {
		d.answer(id)
		d.polls[id] = woken
	}
	stepped := d.stepped
	d.mu.Unlock()
	if !current {
		return protocol.PollAnswer{}, wire.Errorf(http.StatusConflict, "a later heartbeat has overtaken this one")
	}
	if !req.Wait { // the worker has news, and the slots that this frees are filled in the same answer
		d.stepSoon()
		orders = d.await(ctx, id, stepped)
	} else if wait {
		orders = d.await(ctx, id, woken)
	}
	ctx, cancel := context.WithTimeout(ctx, briefWithin)
	defer cancel()
	if wire.Reserve(ctx, inputMemory*d.countInputs(slices.Concat(orders.Start, renewed))) != nil {
		orders.Start, renewed = nil, nil // the worker asks again
	}
	answer := d.brief(ctx, from, orders)
	answer.Permits, answer.Load = d.renew(ctx, from, renewed), d.loadOrder(ctx, from, req.Heartbeat)
	return answer, nil
}

// countInputs counts the inputs that an answer about some leases lists, which are at most those of two of the largest tasks.
func (d *Dispatcher) countInputs(leases []work.Lease) (count int64) {
	for _, lease := range leases {
		if lease.Scope.OneFrame() || count > task.MaxInputs {
			continue
		}
		for range d.plan(lease.Key.Run, lease.Key.Pass).Inputs(lease.Key, lease.Scope) {
			count++
		}
	}
	return count
}

// await holds a poll until its worker has new orders, for a Beat at most.
func (d *Dispatcher) await(ctx context.Context, id dispatch.WorkerID, woken chan struct{}) work.Orders {
	clock.SleepUntil(ctx, woken, timing.WorkerBeat)
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.polls[id] == woken {
		delete(d.polls, id)
	}
	orders, _ := d.table.Orders(id)
	return orders
}

// answer ends the wait of a worker's poll, if it has one.
func (d *Dispatcher) answer(id dispatch.WorkerID) {
	if woken := d.polls[id]; woken != nil {
		close(woken)
		delete(d.polls, id)
	}
}

// admit refuses a caller that is not one of the site's workers.
func (d *Dispatcher) admit(from wire.Peer) error {
	site := d.node.Self.Location
	if from.Location != site {
		return wire.Errorf(http.StatusForbidden, "%s is not a worker of %s", from.Name, site)
	}
	if !d.resultDB.Loaded() {
		return wire.Errorf(http.StatusServiceUnavailable, "this keeper is catching up with the ledger")
	}
	return nil
}

// checkOutput says why the output or log that a report names is of no use under today's map, or is nil.
func (d *Dispatcher) checkOutput(r work.Report) error {
	if r.State != work.Finished && r.Store == "" || r.Canary {
		return nil
	}
	if r.Carries() {
		limit := min(protocol.MaxSmall, d.node.Config.Now().MaxOutput(d.pass(r.Key.Run, r.Key.Pass).Program))
		if r.Size != int64(len(r.Output)) || r.Size > limit || r.Key.SumOf(r.Output) != r.Sum {
			return fmt.Errorf("the report's output is not as described, or has over %d bytes", limit)
		}
		return nil
	}
	site := d.node.Self.Location
	if at := d.node.Config.Node(r.Store); at == nil || at.Role != cluster.Store || at.Location != site {
		return fmt.Errorf("%.40q is not a store of %s", r.Store, site)
	}
	if r.Size < 0 || r.Size > int64(d.node.Config.Now().MaxFrame) {
		return fmt.Errorf("max_frame allows no output of %d bytes", r.Size)
	}
	return nil
}

// identify names a process by a hash of its certificate's name and its secret.
// The name is public, in every attempt's, and of no use to any other process.
func identify(from wire.Peer, secret [16]byte) dispatch.WorkerID {
	sum := sha256.Sum256(slices.Concat(secret[:], []byte(from.String())))
	return dispatch.WorkerID{Node: from.Name, Job: from.Job, Process: strings.ToLower(base32.StdEncoding.EncodeToString(sum[:10]))}
}

// brief adds to each new lease what its worker needs to know.
func (d *Dispatcher) brief(ctx context.Context, to wire.Peer, orders work.Orders) protocol.PollAnswer {
	answer := protocol.PollAnswer{Drop: orders.Drop, Weight: d.weight()}
	inputs := 0
	for _, lease := range orders.Start {
		job := d.job(ctx, to, lease)
		answer.Start = append(answer.Start, job)
		if inputs += len(job.Inputs); inputs > task.MaxInputs {
			break // one message has only so much room, and the worker asks again at once
		}
	}
	return answer
}

func (d *Dispatcher) job(ctx context.Context, to wire.Peer, lease work.Lease) protocol.Job {
	plan, homes := d.plan(lease.Key.Run, lease.Key.Pass), d.site.Homes(lease.Key)
	job := protocol.Job{
		Lease: lease, Pass: d.firstPass(plan.Pass), First: plan.First(lease.Key.N), Program: plan.Program, Parameters: plan.Parameters,
		ProgramID: d.resultDB.Control(plan.Run, plan.Name).ProgramID,
		Homes:     cluster.Names(homes[:min(len(homes), homesOffered)]),
		Files:     d.files(ctx, plan.Pass, plan.First(lease.Key.N), lease.Scope),
	}
	if plan.ListsInputs() {
		job.Inputs = d.site.Inputs(ctx, plan, lease)
	} else {
		job.Holders = cluster.Names(d.site.Holders(job.Frame()))
	}
	job.Permit, job.Carry = d.permit(to, job), d.mayCarry()
	return job
}

// firstPass names the pass that a redo goes back to, or else the pass itself.
func (d *Dispatcher) firstPass(p results.Pass) string {
	if p.Redoes == "" {
		return p.Name
	}
	return cmp.Or(d.firstPass(d.pass(p.Run, p.Redoes)), p.Redoes)
}

func (d *Dispatcher) weigh(_ context.Context, from wire.Peer, _ struct{}) (protocol.Weight, error) {
	return d.weight(), d.admit(from)
}

func (d *Dispatcher) weight() protocol.Weight {
	s := d.summary.Load()
	return protocol.Weight{Slots: s.counts.Slots, Ledger: s.ledger, MissedStores: s.missedStores}
}
