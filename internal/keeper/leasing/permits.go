package leasing

import (
	"time"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/dispatch"
	"github.com/halcyon-daq/butterfly/internal/permit"
	"github.com/halcyon-daq/butterfly/internal/wire"
	"github.com/halcyon-daq/butterfly/internal/work"
)

// PermitKey is what the site's stores need to check this keeper's permits.
func (d *Dispatcher) PermitKey() permit.Key { return d.permits.Key(time.Now()) }

// permit says what a lease lets its worker do at the stores.
func (d *Dispatcher) permit(to wire.Peer, lease work.Lease) permit.Token {
	key := lease.Key
	return d.permits.Issue(time.Now(), permit.Permit{
		Worker:    to.String(),
		Attempt:   lease.Attempt,
		Inputs:    []permit.Input{{Series: key.Series().InPass(""), Frames: frame.Span(key.N, key.N+1)}},
		Output:    key,
		MaxOutput: d.node.Config.MaxOutput(d.pass(key.Run, key.Pass).Program),
		ReadOnly:  lease.Canary,
	})
}

// held finds the leases of those attempts that the worker is running. The caller holds mu.
func (d *Dispatcher) held(id dispatch.WorkerID, attempts []string) (leases []work.Lease) {
	for _, attempt := range attempts {
		if lease, held := d.table.Holds(id, attempt); held {
			leases = append(leases, lease)
		}
	}
	return leases
}

// renew gives each of a worker's leases a new permit.
func (d *Dispatcher) renew(to wire.Peer, leases []work.Lease) map[string]permit.Token {
	permits := map[string]permit.Token{}
	for _, lease := range leases {
		permits[lease.Attempt] = d.permit(to, lease)
	}
	return permits
}
