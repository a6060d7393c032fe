package httpapi

import (
	"fmt"
	"net/http"
	"regexp"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// fileTool matches the User-Agent of the ready-made tools that fetch a file, and heed nothing but the status.
var fileTool = regexp.MustCompile(`(?i)curl|wget|davix|gfal|xrd|xrootd|root|rclone|dcache|davfs|mozilla`)

// refuseIncomplete keeps an incomplete output from a reader who would take it for whole.
func (a *API) refuseIncomplete(r *http.Request, key request.Target) error {
	if key.Series().Raw() || key.Series().File() || request.HeedsDoubt(r) {
		return nil
	}
	// Programs that audit a chain rely on getting the bytes that were committed. See
	// journal/bug-209-incomplete-outputs-pass-for-whole.md.
	if pass, _ := a.db.Pass(key.Run, key.Pass); pass.Input != "" && !fileTool.MatchString(r.UserAgent()) {
		return nil
	}
	committed, found, err := a.db.ResultAt(r.Context(), key)
	if err != nil || !found {
		return wire.Errorf(http.StatusServiceUnavailable, "cannot read the result of %s: %v", key, err)
	}
	if err := a.reserveForResult(r.Context(), committed, false, 0); err != nil {
		return err
	}
	result, err := a.Lineage.PublicResult(r.Context(), committed)
	if err != nil || !result.Incomplete {
		return err
	}
	cure := fmt.Sprintf("read its replacement, %s", key.InPass(result.ReplacedIn))
	if result.Redo != "" {
		cure = fmt.Sprintf("redo it with `%s`", result.Redo)
	}
	return wire.Errorf(http.StatusConflict, "%s is incomplete: %s; to have it as it is, send %s: true",
		key, cure, client.DoubtHeader)
}
