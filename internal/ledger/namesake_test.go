package ledger

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// A tripwire is a log that ends a context at its first line.
type tripwire context.CancelFunc

func (trip tripwire) Write(line []byte) (int, error) {
	trip()
	return len(line), nil
}

// Bug 2332.
func TestAMemberWaitsWhileAnotherHasItsName(t *testing.T) {
	const name = "corbel-ledger-0"
	b := newBench(t, "guarded", 1)
	b.ready(name)
	old := b.node(name)
	members := old.Config.Select("", cluster.Ledger)
	m := &member{node: old, members: members, self: slices.Index(members, old.Self)}
	ctx, waited := context.WithCancel(t.Context())
	defer waited()
	old.Log = slog.New(slog.NewTextHandler(tripwire(waited), nil))
	for began := time.Now(); m.awaitOwnName(ctx) == nil; { // on a busy machine, one question can go unanswered
		if time.Since(began) > patience {
			t.Fatal("a second member of that name would start")
		}
	}
}
