package passes

import (
	"context"
	"net/http"
	"strings"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// Distrust records that a worker's results are not to be believed, in one run or in all. That includes runs that are
// deleted or purged, and what the worker's revoked credentials have made and is not committed yet.
func (m *Manager) Distrust(w http.ResponseWriter, r *http.Request, _ request.Target) error {
	var wanted client.Distrust
	if err := wire.ReadJSON(r, &wanted); err != nil {
		return err
	}
	names := strings.SplitN(wanted.Worker, "/", 2)
	for _, name := range names {
		if err := frame.CheckName(name); err != nil {
			return wire.Errorf(http.StatusBadRequest, "the worker must be NODE or NODE/JOB: %w", err)
		}
	}
	// A keeper that is cut off may not have heard of the revocation.
	if err := m.watch.UpToDate(r.Context(), watch.AllConfirmed(watch.OnResults)); err != nil {
		return wire.Errorf(http.StatusServiceUnavailable, "nothing was recorded, since this keeper may be behind: %v",
			err)
	}
	d := results.Distrust{Worker: wanted.Worker, Run: wanted.Run, Revoked: map[string]int64{}}
	revoked, _ := m.Identity.Revocations.List()
	for name, serial := range revoked {
		if name == names[0] || strings.HasPrefix(name+"/", wanted.Worker+"/") {
			d.Revoked[name] = serial
		}
	}
	ctx, cancel := context.WithTimeout(r.Context(), controlWithin)
	defer cancel()
	if err := m.db.Distrust(ctx, d); err != nil {
		return wire.Errorf(http.StatusServiceUnavailable, "the ledger did not confirm the distrust: %v", err)
	}
	m.Log.Warn("a worker's results are distrusted", "worker", d.Worker, "by", wire.Bearer(r), "client", r.RemoteAddr)
	return wire.WriteJSON(w, http.StatusOK, wanted)
}
