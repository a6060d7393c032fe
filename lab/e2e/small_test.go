package e2e

import (
	"bytes"
	"io"
	"log/slog"
	"net/http"

	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// checkSmallOutputs checks that outputs meet a store's checks inside a deposit too, and that each fails alone.
func checkSmallOutputs(u user, r *rogue, job protocol.Job, output []byte) {
	t, key, far := u.t, job.Lease.Key, u.Config.Node("corbel-store-0")
	keeper := must(node.New(node.System, u.Config, "ridgeway-keeper-0", slog.New(slog.DiscardHandler))).Client
	defer keeper.Close()
	of := func(outputs ...protocol.Small) protocol.DepositRequest {
		return protocol.DepositRequest{Outputs: outputs, Rank: link.Prompt}
	}
	sound := protocol.Small{Copy: frame.Describe(key, output), Bytes: output}
	sound.Copy.Mark = frame.Pending
	changed := protocol.Small{Copy: outputOf(key, noise(len(output))), Bytes: output}
	raw := protocol.Small{Copy: outputOf(key.InPass(""), output), Bytes: output}

	_, err := protocol.Deposit.Call(t.Context(), r.Client, u.Config.Node("ridgeway-store-0"), of(sound))
	wantStatus(t, http.StatusForbidden, "a worker's deposit", err)
	_, err = protocol.Deposit.Call(t.Context(), keeper, far, of(raw))
	wantStatus(t, http.StatusBadRequest, "a small raw frame", err)
	for range 2 {
		answer := must(protocol.Deposit.Call(t.Context(), keeper, far, of(changed, sound)))
		if len(answer.Refused) != 1 || answer.Refused[0] == "" || !answer.Welcome {
			t.Errorf("an idle store answered %+v to changed bytes beside sound ones", answer)
		}
	}
	_, body, err := protocol.Get(t.Context(), keeper, far, key, sound.Copy.Sum, 0)
	must(0, err)
	defer body.Close()
	if !bytes.Equal(must(io.ReadAll(body)), output) {
		t.Error("the other site has other bytes")
	}
}
