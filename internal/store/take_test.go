package store

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/halcyon-daq/butterfly/internal/assert"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/link"
	"github.com/halcyon-daq/butterfly/internal/protocol"
)

// Orders from before a cut arrive after it, already cancelled. They once put a site's oldest frames ahead of its live ones.
func TestARankIsLentOnlyWhileItsAskerWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &store{taking: map[frame.Key]*turn{}}
		owed := assert.Must(s.awaitTurn(t.Context(), protocol.TakeRequest{Rank: link.Backfill}))
		ctx, leave := context.WithCancel(t.Context())
		go s.awaitTurn(ctx, protocol.TakeRequest{Rank: link.First})
		if synctest.Wait(); owed.rank() != link.First {
			t.Errorf("while a first copy is wanted, the rank is %d", owed.rank())
		}
		leave()
		if synctest.Wait(); owed.rank() != link.Backfill {
			t.Errorf("once it is no longer wanted, the rank is %d", owed.rank())
		}
	})
}
