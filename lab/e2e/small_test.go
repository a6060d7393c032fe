package e2e

import (
	"bytes"
	"log/slog"
	"net/http"

	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// checkSmallOutputs checks that an output's bytes meet the same checks inside messages. The rogue has stored it.
func checkSmallOutputs(u user, r *rogue, job protocol.Job, output []byte) {
	t, key := u.t, job.Lease.Key
	store, far := u.Config.Node("ridgeway-store-0"), u.Config.Node("corbel-store-0")
	put := func(c frame.Copy, data []byte) error {
		return protocol.PutSmallOutput(t.Context(), r.Client, store, job.Permit, protocol.Small{Copy: c, Bytes: data})
	}
	described, other := outputOf(key, output), noise(len(output))
	wantStatus(t, http.StatusForbidden, "a small raw frame", put(outputOf(key.InPass(""), output), output))
	wantStatus(t, http.StatusConflict, "a second small output", put(outputOf(key, other), other))
	wantStatus(t, http.StatusBadRequest, "other bytes than were described", put(described, other))
	must(0, put(described, output))

	keeper := must(node.New(node.System, u.Config, "ridgeway-keeper-0", slog.New(slog.DiscardHandler))).Client
	defer keeper.Close()
	small := must(protocol.ReadSmall.Unhurried().Call(t.Context(), keeper, store, described))
	take := protocol.TakeRequest{
		Key: key, Sum: described.Sum, From: store.Name, Mark: frame.Pending, Rank: link.Prompt,
		Brought: &protocol.Small{Copy: small.Copy, Bytes: other},
	}
	_, err := protocol.Take.Call(t.Context(), keeper, far, take)
	wantStatus(t, http.StatusBadRequest, "bytes that changed on their way through a keeper", err)
	take.Brought = &small
	if taken := must(protocol.Take.Call(t.Context(), keeper, far, take)); taken.Copy != small.Copy || !taken.Welcome {
		t.Errorf("an idle store took %+v as %+v", small.Copy, taken)
	}
	if !bytes.Equal(must(protocol.ReadSmall.Call(t.Context(), keeper, far, described)).Bytes, output) {
		t.Error("the other site has other bytes")
	}
}
