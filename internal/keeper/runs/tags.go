package runs

import (
	"cmp"
	"fmt"
	"net/http"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// maxTags bounds a run's tags, since every machine has a copy of its record.
const maxTags = 64

// Tag marks a run.
func (m *Manager) Tag(w http.ResponseWriter, r *http.Request, t request.Target) error {
	return m.changeTag(w, r, t, func(tags *inventory.Tags, name string, p request.Premise) error {
		switch _, has := tags.ByName[name]; {
		case !has && len(tags.ByName) >= maxTags:
			return wire.Errorf(http.StatusConflict, "run %d has %d tags, and may have no more", t.Run, maxTags)
		case !has && tags.Removed > 0 && p.MayBeLate(tags.Version):
			return request.DemandVersion(w, tags.Version)
		case p.HoldsAt(tags.Removed):
			*tags = tags.With(name, wire.Bearer(r))
		case p.Asks || !has:
			return p.Refuse(w, tags.Version)
		}
		return nil
	})
}

// Untag takes a mark off a run. Others may rely on it, so only its owner or an admin may.
func (m *Manager) Untag(w http.ResponseWriter, r *http.Request, t request.Target) error {
	admin := m.Server.Allows(r, auth.Admin, r.URL.Path) == nil
	return m.changeTag(w, r, t, func(tags *inventory.Tags, name string, p request.Premise) error {
		switch tag, has := tags.ByName[name]; {
		case has && tag.Owner != wire.Bearer(r) && !admin:
			return wire.Errorf(http.StatusForbidden,
				"%s gave run %d the tag %s: ask them or an admin", tag.Owner, t.Run, name)
		case has && tags.Removed > 0 && p.MayBeLate(tags.Version):
			return request.DemandVersion(w, tags.Version)
		case p.HoldsAt(tag.Given):
			*tags = tags.Without(name)
		case p.Asks || has:
			return p.Refuse(w, tags.Version)
		}
		return nil
	})
}

func (m *Manager) changeTag(
	w http.ResponseWriter, r *http.Request, t request.Target,
	change func(*inventory.Tags, string, request.Premise) error,
) error {
	name := r.PathValue("tag")
	if err := frame.CheckName(name); err != nil {
		return wire.Errorf(http.StatusBadRequest, "%w", err)
	}
	p, err := request.PremiseOf(w, r, m.watch, watch.TagsOf(t.Run))
	if err := cmp.Or(err, m.watch.CheckHeardOf(t.Run)); err != nil {
		return err
	}
	amend := func(record *inventory.RunRecord) error { return change(&record.Tags, name, p) }
	if err := m.watch.AmendRun(r.Context(), t.Run, amend); err != nil {
		return err
	}
	m.watch.AnnounceCommand(r.Context(), watch.TagsOf(t.Run))
	if m.Server.Allows(r, auth.Read, fmt.Sprint("/v1/runs/", t.Run)) != nil {
		return wire.WriteJSON(w, http.StatusOK, client.Run{Run: t.Run, Passes: []client.Pass{}, PassesStale: true})
	}
	return m.GetRun(w, r, t)
}
