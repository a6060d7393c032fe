package locate

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

func takeAsNamed(ctx context.Context, store *cluster.Node, request protocol.TakeRequest) (none frame.Copy, _ error) {
	switch {
	case store.Name == "queued":
		<-ctx.Done()
		return none, ctx.Err()
	case store.Name == "full":
		return none, wire.Errorf(http.StatusInsufficientStorage, "it is full")
	case !request.Insist:
		return none, wire.Errorf(http.StatusServiceUnavailable, "its disks are slow")
	}
	return none, nil
}

// Bug 1634.
func TestASlowStoreIsAskedAgainWhileAnotherKeepsTheCopyWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		stores := []*cluster.Node{{Name: "full"}, {Name: "slow"}, {Name: "queued"}}
		_, err := TakeAtOne(ctx, stores, time.Second, protocol.TakeRequest{}, takeAsNamed)
		if err != nil || ctx.Err() != nil {
			t.Errorf("it waited for the queued copy: %v", err)
		}
		_, err = TakeAtOne(ctx, stores[:1], time.Second, protocol.TakeRequest{}, takeAsNamed)
		if wire.Status(err) != http.StatusInsufficientStorage {
			t.Errorf("a full store's answer became %v", err)
		}
	})
}
