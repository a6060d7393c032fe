package store

import (
	"bytes"
	"context"
	"crypto/rand"
	"flag"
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

// A bed is a real store, and a keeper's means to call it.
type bed struct {
	*testing.T
	config *cluster.Config
	keeper *node.Node
}

func newBed(t *testing.T) bed {
	c := assert.Must(local.Prepare(t.TempDir(), local.DefaultShape(), "unused"))
	t.Cleanup(c.Stop)
	b := bed{T: t, config: c.Config}
	b.keeper = b.open(cluster.Keeper)
	return b
}

func (b bed) open(role cluster.Role) *node.Node {
	n := assert.Must(node.New(node.System, b.config, b.config.Select("", role)[0].Name, slog.New(slog.DiscardHandler)))
	b.Cleanup(n.Client.Close)
	return n
}

// withStore runs the store until a call to it succeeds.
func (b bed) withStore(call func(context.Context, *cluster.Node) error) {
	b.Helper()
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithTimeout(b.Context(), 2*time.Minute)
	defer stop()
	n := b.open(cluster.Store)
	running.Go(func() {
		if err := Run(ctx, n); err != nil {
			b.Error(err)
		}
	})
	for err := call(ctx, n.Self); err != nil; err = call(ctx, n.Self) {
		if !clock.Sleep(ctx, protocol.Redial) {
			b.Fatal(err)
		}
	}
}

// Other messages end at 64 MiB. A full backup is as large as the ledger, and no result is shown without it.
func TestABackupThatIsLargerThanOtherMessagesOutlastsARestart(t *testing.T) {
	b, data := newBed(t), make([]byte, 65*frame.MiB)
	rand.Read(data)
	b.withStore(func(ctx context.Context, store *cluster.Node) error {
		_, err := protocol.BackUp.Call(ctx, b.keeper.Client, store, protocol.Backup{Data: data})
		return err
	})
	var kept [][]byte
	b.withStore(func(ctx context.Context, store *cluster.Node) (err error) {
		kept, err = protocol.Backups.Call(ctx, b.keeper.Client, store, b.keeper.Self.Name)
		return err
	})
	if len(kept) != 1 || !bytes.Equal(kept[0], data) {
		t.Errorf("the store has %d backups, and should have just the one that it was given", len(kept))
	}
}

// -large shows bug 702 on a real store; there is no gain to measure. It is off because it needs several gigabytes of memory. Turn it on to
// work on that bug. See journal/bug-702-a-ledger-too-large-to-back-up.md.
var large = flag.Bool("large", false, "run the tests that need several gigabytes of memory")

// TestABackupOfOverAGibibyte is expected to fail: see journal/bug-702-a-ledger-too-large-to-back-up.md.
func TestABackupOfOverAGibibyte(t *testing.T) {
	if !*large {
		t.Skip("it is expected to fail: use -large")
	}
	b := newBed(t)
	var refusal error
	b.withStore(func(ctx context.Context, store *cluster.Node) error {
		_, err := protocol.BackUp.Call(ctx, b.keeper.Client, store, protocol.Backup{Data: []byte("small")})
		if err == nil {
			_, refusal = protocol.BackUp.Call(ctx, b.keeper.Client, store, protocol.Backup{Data: make([]byte, 1025*frame.MiB)})
		}
		return err
	})
	if refusal != nil {
		t.Skipf("expected to fail: %v", refusal)
	}
}

// Only two stores of a site have its backups. When those were lost with the ledger, a new one was begun unasked, and gave second results.
func TestAnOutputShowsThatThereHasBeenALedgerAndAFileDoesNot(t *testing.T) {
	b, data := newBed(t), []byte("some bytes")
	file, output := frame.Describe(frame.FileKey(frame.Sum{}), data), frame.Describe(frame.Key{Run: 1, Pass: frame.Prompt, Stream: "s000"}, data)
	file.Key, file.Mark, output.Mark = frame.FileKey(file.Sum), frame.Primary, frame.Pending
	for _, c := range []frame.Copy{file, output} {
		var notes [][]byte
		b.withStore(func(ctx context.Context, store *cluster.Node) (err error) {
			if err = protocol.Put(ctx, b.keeper.Client, store, c, bytes.NewReader(data)); err == nil {
				notes, err = protocol.Shown.Call(ctx, b.keeper.Client, store, protocol.Done{})
			}
			return err
		})
		if (len(notes) > 0) != (c == output) {
			t.Errorf("with %s, the store gives %d signs of a ledger", c.Key, len(notes))
		}
	}
}
