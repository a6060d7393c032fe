package httpapi

import (
	"net/http"

	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// logChange logs a request that has changed something, or may have, with who sent it.
// One that was refused has changed nothing.
func (a *API) logChange(r *http.Request, outcome error) {
	changes := r.Method == http.MethodPut || r.Method == http.MethodPost || r.Method == http.MethodDelete
	if changes && wire.Status(outcome)/100 != 4 {
		a.Log.Info("a change was asked for", "request", r.Method+" "+r.URL.Path, "by", wire.Bearer(r),
			"client", r.RemoteAddr, "confirmed", outcome == nil)
	}
}
