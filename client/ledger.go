package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"
)

// A keeper answers an export or a restore only when it has read all the packs that it needs.
const (
	exportWait  = 5 * time.Minute
	restoreWait = 6 * time.Hour
)

// ExportLedger returns a backup of the ledger, for RestoreLedger. It needs the admin scope.
func (c *Client) ExportLedger(ctx context.Context) ([]byte, error) {
	return c.exchange(ctx, "/v1/ledger", request{method: http.MethodGet, wait: exportWait})
}

// RestoreLedger fills an empty ledger from an export, which may be nil, and from what the
// keepers and stores know. It needs the admin scope. It answers 409 for a ledger that is in use,
// and, unless acceptLoss is set, when something that may know of a result is missing.
func (c *Client) RestoreLedger(ctx context.Context, export []byte, acceptLoss bool) (r Restored, err error) {
	path := fmt.Sprint("/v1/ledger/restore?accept_loss=", acceptLoss)
	answer, err := c.exchange(ctx, path, request{method: http.MethodPost, body: export, wait: restoreWait})
	if err == nil {
		err = json.Unmarshal(answer, &r)
	}
	return r, err
}

// Restored counts what RestoreLedger took back, by where it was found.
type Restored struct {
	Passes    int    `json:"passes"`
	FromPacks uint64 `json:"from_packs"`
	// FromExports counts the results from the given export and from the keepers' memory.
	FromExports uint64 `json:"from_exports"`
	// FromOutputs counts the results of which only the output was left. Their attempt is "recovered".
	FromOutputs uint64 `json:"from_outputs"`
	// Lost results are known to have existed, and nothing is left of them. Their frames are processed again.
	Lost uint64 `json:"lost"`
	// Paused names the passes, as RUN/PASS, of which nothing recorded whether they were running.
	Paused []string `json:"paused,omitempty"`
	// Cancelled names those of which nothing recorded even the program.
	Cancelled []string `json:"cancelled,omitempty"`
}

// A LedgerMember is a member of the ledger as a keeper last found it.
type LedgerMember struct {
	Name     string `json:"name"`
	Location string `json:"location"`
	Serving  bool   `json:"serving"`
	Leads    bool   `json:"leads,omitempty"`
	// Problem says why the member does not serve, and OutSeconds for how long it has not.
	Problem    string  `json:"problem,omitempty"`
	OutSeconds float64 `json:"out_s,omitempty"`
}
