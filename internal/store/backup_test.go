package store

import (
	"bytes"
	"context"
	"crypto/rand"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/assert"
	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/cluster/local"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/protocol"
)

// Other messages end at 64 MiB. A full backup is as large as the ledger, and no result is shown without it.
func TestABackupThatIsLargerThanOtherMessagesOutlastsARestart(t *testing.T) {
	c := assert.Must(local.Prepare(t.TempDir(), local.DefaultShape(), "unused"))
	t.Cleanup(c.Stop)
	open := func(role cluster.Role) *node.Node {
		n := assert.Must(node.New(node.System, c.Config, c.Config.Select("", role)[0].Name, slog.New(slog.DiscardHandler)))
		t.Cleanup(n.Client.Close)
		return n
	}
	keeper := open(cluster.Keeper)
	// withStore runs the store until a call to it succeeds.
	withStore := func(call func(context.Context, *cluster.Node) error) {
		t.Helper()
		var running sync.WaitGroup
		defer running.Wait()
		ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
		defer stop()
		n := open(cluster.Store)
		running.Go(func() {
			if err := Run(ctx, n); err != nil {
				t.Error(err)
			}
		})
		for err := call(ctx, n.Self); err != nil; err = call(ctx, n.Self) {
			if !clock.Sleep(ctx, protocol.Redial) {
				t.Fatal(err)
			}
		}
	}

	data := make([]byte, 65*frame.MiB)
	rand.Read(data)
	withStore(func(ctx context.Context, store *cluster.Node) error {
		_, err := protocol.BackUp.Call(ctx, keeper.Client, store, protocol.Backup{Data: data})
		return err
	})
	var kept [][]byte
	withStore(func(ctx context.Context, store *cluster.Node) (err error) {
		kept, err = protocol.Backups.Call(ctx, keeper.Client, store, keeper.Self.Name)
		return err
	})
	if len(kept) != 1 || !bytes.Equal(kept[0], data) {
		t.Errorf("the store has %d backups, and should have just the one that it was given", len(kept))
	}
}
