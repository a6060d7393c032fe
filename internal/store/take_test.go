package store

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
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

// A copy that was left half across before a cut kept its key's turn behind all first copies, and its frame could not become held.
func TestACopyThatANeighbourHasDoesNotWaitForTheLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		far, near := &cluster.Node{Name: "far", Location: "corbel"}, &cluster.Node{Name: "near", Location: "ridgeway"}
		config := cluster.NewLive(&cluster.Config{Nodes: []*cluster.Node{far, near}})
		far, near = config.Node(far.Name), config.Node(near.Name)
		s := &store{Node: &node.Node{Config: config, Self: near}, receiver: &receiver{life: t.Context()}, taking: map[frame.Key]*turn{}}
		request := protocol.TakeRequest{From: far.Name, Rank: link.Late}
		first, _ := s.awaitTurn(t.Context(), request)
		go func() {
			_ = s.fetchOverLink(t.Context(), first, far, request, &partial{})
			s.endTurn(request.Key, first)
		}()
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := s.awaitTurn(ctx, protocol.TakeRequest{From: near.Name, Rank: link.Extra}); err != nil {
			t.Error(err)
		}
	})
}

// A keeper stops waiting for an output's far copy, and the store finishes it all the same.
func TestACopyDoesNotRiseWhenItsAskerLeaves(t *testing.T) {
	s := &store{taking: map[frame.Key]*turn{}}
	output := assert.Must(s.awaitTurn(t.Context(), protocol.TakeRequest{Rank: link.Background}))
	if s.countAsker(output, link.Background, -1); output.rank() != link.Background {
		t.Errorf("its rank is %d", output.rank())
	}
}
