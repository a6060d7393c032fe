package leasing

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/keeper/dispatch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/transport/permit"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// PermitKey is what the site's stores need to check this keeper's permits.
func (d *Dispatcher) PermitKey() permit.Key { return d.permits.Key(time.Now()) }

// permit says what a lease lets its worker do at the stores.
func (d *Dispatcher) permit(to wire.Peer, job protocol.Job) permit.Token {
	lease, key := job.Lease, job.Lease.Key
	return d.permits.Issue(time.Now(), permit.Permit{
		Worker:     to.String(),
		Attempt:    lease.Attempt,
		Inputs:     readBy(job),
		Output:     key,
		MaxOutput:  d.node.Config.Now().MaxOutput(job.Program),
		ReadOnly:   lease.Canary,
		OwnersPart: d.site.OwnersPart(key.Run, key.Pass),
	})
}

func filesOf(job protocol.Job) (inputs []permit.Input) {
	for _, name := range slices.Sorted(maps.Keys(job.Files)) {
		key := job.Files[name].Key
		inputs = append(inputs, permit.Input{Series: key.Series(), Frames: frame.SetOf(key.N)})
	}
	return inputs
}

// readBy is all that a job reads: of each series, one range. That keeps a permit short, however scattered the missing
// inputs are.
func readBy(job protocol.Job) []permit.Input {
	inputs := filesOf(job)
	if key := job.Frame(); len(job.Inputs) == 0 {
		return append(inputs, permit.Input{Series: key.Series(), Frames: frame.SetOf(key.N)})
	}
	places := map[frame.Series]int{}
	for _, in := range job.Inputs {
		if i, seen := places[in.Key.Series()]; seen {
			inputs[i].Frames[0].To = in.Key.N + 1
		} else if in.Missing == "" {
			places[in.Key.Series()], inputs = len(inputs), append(inputs, permit.Input{Series: in.Key.Series(), Frames: frame.SetOf(in.Key.N)})
		}
	}
	return inputs
}

// held finds the leases of those attempts that the worker is running. The caller holds mu.
func (d *Dispatcher) held(id dispatch.WorkerID, attempts []string) (leases []work.Lease) {
	for _, attempt := range slices.Compact(slices.Sorted(slices.Values(attempts))) {
		if lease, held := d.table.Holds(id, attempt); held {
			leases = append(leases, lease)
		}
	}
	return leases
}

// renew gives each of a worker's leases a new permit.
func (d *Dispatcher) renew(ctx context.Context, to wire.Peer, leases []work.Lease) map[string]permit.Token {
	permits := map[string]permit.Token{}
	for _, lease := range leases {
		permits[lease.Attempt] = d.job(ctx, to, lease).Permit
	}
	return permits
}
