package membership

import (
	"context"
	"net/http"
	"reflect"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/maintenance"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// longestMaintenance keeps a mistyped date from silencing a site's alarms for a year.
const longestMaintenance = 14 * 24 * time.Hour

// ServeMaintenance adds the routes that begin and end a site's maintenance. status is the keeper's present one.
func (m *Manager) ServeMaintenance(status func() client.Status) {
	const path = "/v1/sites/{site}/maintenance"
	m.Server.Public("DELETE "+path, auth.Admin, func(w http.ResponseWriter, r *http.Request) error {
		return m.maintain(w, r, func(now *client.Maintenance) (*client.Maintenance, error) {
			if now != nil && now.Site != r.PathValue("site") {
				return now, nil
			}
			return nil, nil
		})
	})
	m.Server.Public("PUT "+path, auth.Admin, func(w http.ResponseWriter, r *http.Request) error {
		var asked client.Maintenance
		if err := wire.ReadJSON(r, &asked); err != nil {
			return err
		}
		if left := asked.Until.Sub(clock.Now()); left <= 0 || left > longestMaintenance {
			return wire.Errorf(http.StatusBadRequest, "until must lie in the next %d days: longer work can be extended",
				longestMaintenance/(24*time.Hour))
		}
		asked.Site, asked.Until = r.PathValue("site"), asked.Until.UTC()
		return m.maintain(w, r, func(now *client.Maintenance) (*client.Maintenance, error) {
			why := maintenance.WhyOut(status(), m.Config.OtherSite(asked.Site))
			if now != nil && now.Site != asked.Site {
				why = now.Site + " is in maintenance until " + now.Until.Format(time.RFC3339)
			}
			if why != "" {
				return nil, wire.Errorf(http.StatusConflict, "%s cannot be spared, since %s", asked.Site, why)
			}
			return &asked, nil
		})
	})
}

// maintain changes the map's maintenance. The map is swapped as a whole, so two sites never begin at once.
func (m *Manager) maintain(
	w http.ResponseWriter, r *http.Request, change func(now *client.Maintenance) (*client.Maintenance, error),
) (err error) {
	if site := r.PathValue("site"); !slices.Contains(m.Config.Sites[:], site) {
		return wire.Errorf(http.StatusNotFound, "there is no site %.80q: the cluster has %v", site, m.Config.Sites)
	}
	premise, err := request.ParsePremise(r)
	if err != nil {
		return err
	}
	var later uint64
	request.ShowingLife(w, func() { later, err = m.swapMaintenance(r, premise, change) })
	if later != 0 {
		return premise.Refuse(w, later)
	} else if err == nil {
		w.WriteHeader(http.StatusNoContent)
	}
	return err
}

// swapMaintenance returns the map's version, which is its Serial, if that is too late for the premise.
func (m *Manager) swapMaintenance(
	r *http.Request, premise request.Premise, change func(now *client.Maintenance) (*client.Maintenance, error),
) (later uint64, _ error) {
	ctx, cancel := context.WithTimeout(r.Context(), ledgerWait)
	defer cancel()
	current, err := m.newest(ctx)
	if err != nil {
		return 0, wire.Errorf(http.StatusServiceUnavailable, "a change needs the ledger's majority: %w", err)
	} else if current.Epoch == 0 {
		return 0, wire.Errorf(http.StatusServiceUnavailable, "the cluster has no map yet")
	}
	now := current.MaintenanceAt(clock.Now())
	wanted, err := change(now)
	if err != nil {
		return 0, err
	}
	version := uint64(current.Serial) // it is also the time of the last change
	if holds := premise.HoldsAt(version) || premise.Implied && current.Serial < wire.SentAfter(r).UnixMicro(); !holds {
		if !premise.Asks && reflect.DeepEqual(wanted, now) { // another attempt of this command has done it
			return 0, nil
		}
		return version, nil
	}
	// Even an end that changes nothing makes a version, since the beginning may still be on its way.
	next := current.Closing(current.Closed, clock.Now())
	next.Maintenance = wanted
	if _, err := m.confirm(ctx, current, next); err != nil {
		return 0, err
	}
	m.Log.Warn("a site's maintenance was changed", "site", r.PathValue("site"), "maintenance", wanted,
		"by", wire.Bearer(r), "client", r.RemoteAddr)
	m.Gossip.HandOutMap(r.Context())
	return 0, nil
}
