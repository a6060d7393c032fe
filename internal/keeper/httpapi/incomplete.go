package httpapi

import (
	"fmt"
	"net/http"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// refuseIncomplete keeps an output that is incomplete or in doubt from a reader who would take it for whole.
func (a *API) refuseIncomplete(r *http.Request, key request.Target) error {
	if key.Series().Raw() || key.Series().File() || request.HeedsDoubt(r) {
		return nil
	}
	committed, found, err := a.db.ResultAt(r.Context(), key)
	if err != nil || !found {
		return resultdb.Unreadable(key, err)
	}
	if err := a.reserveForResult(r.Context(), committed, false, 0); err != nil {
		return err
	}
	result, err := a.Lineage.PublicResult(r.Context(), committed)
	if err != nil || !result.Incomplete && result.Doubt == "" {
		return err
	}
	if !result.Incomplete {
		const doubt = "%s is among results that may be wrong: %s; to have it as it is, send %s: true"
		return wire.Errorf(http.StatusConflict, doubt, key, result.Doubt, client.DoubtHeader)
	}
	cure := fmt.Sprintf("read its replacement, %s", key.InPass(result.ReplacedIn))
	if result.Redo != "" {
		cure = fmt.Sprintf("to have it redone, run `%s`", result.Redo)
	}
	return wire.Errorf(http.StatusConflict, "%s is incomplete: %s; to have it as it is, send %s: true",
		key, cure, client.DoubtHeader)
}
