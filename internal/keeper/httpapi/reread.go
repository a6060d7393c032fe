package httpapi

import (
	"cmp"
	"net/http"
	"strconv"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/locate"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// reread has this site's stores check a page of a stream's frames or outputs.
func (a *API) reread(w http.ResponseWriter, r *http.Request, t request.Target) error {
	from, err := strconv.ParseUint(cmp.Or(r.URL.Query().Get("page"), "0"), 10, 32)
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "page must be the `next` of an earlier answer")
	}
	if err := wire.Reserve(r.Context(), locate.RereadMemory); err != nil {
		return err
	}
	var found protocol.Rereading
	var answer client.Rereading
	request.ShowingLife(w, func() {
		found, answer.Next = a.Locator.Reread(r.Context(), t.Series(), uint32(from), wire.Bearer(r))
	})
	plan := a.db.Plan(t.Run, t.Pass)
	describe := func(copies []frame.Copy) []client.Checked {
		checked := make([]client.Checked, len(copies))
		for i, c := range copies {
			c, _ = a.db.AsServed(r.Context(), c) // a reader who gets another checksum reads the output itself
			checked[i] = client.Checked{Frame: plan.First(c.Key.N), Size: c.Size, Checksum: c.Checksum().String()}
		}
		return checked
	}
	answer.Sound, answer.Corrupt = describe(found.Sound), describe(found.Corrupt)
	w.Header().Set("Cache-Control", "no-store")
	return wire.WriteJSON(w, http.StatusOK, answer)
}
