package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
)

// RestoreLedger fills an empty ledger from the backups in the stores. It needs the admin scope. It answers 409
// for a ledger that is in use, and, unless acceptLoss is set, if a result may have been shown that the stores lack.
// acceptLoss brings results back after such a refusal; there is no gain to measure. It is off because frames can get a second result. Turn it
// on only when what the refusal names is gone for good. See journal/ledger-backups.md.
func (c *Client) RestoreLedger(ctx context.Context, acceptLoss bool) (r Restored, err error) {
	path := fmt.Sprintf("/v1/ledger/restore?accept_loss=%t", acceptLoss)
	answer, err := c.exchange(ctx, path, request{method: http.MethodPost})
	if err == nil {
		err = json.Unmarshal(answer, &r)
	}
	return r, err
}

// Restored is what RestoreLedger took back.
type Restored struct {
	Passes  int    `json:"passes"`
	Results uint64 `json:"results"`
	// Doubts say why results may have been lost. With none, every result that was ever shown is as it was.
	Doubts []string `json:"doubts,omitempty"`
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

// AwaitsOperator is the Problem of a LedgerMember that no restart helps.
const AwaitsOperator = "waits for an operator, because most members have lost their disks"
