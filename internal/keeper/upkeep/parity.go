package upkeep

import (
	"context"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/keeper/repair"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/parity"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// dropParity suggests that a store drop a parity. A draining one that finds no proof hands it to a neighbour instead.
func (u *Service) dropParity(ctx context.Context, r repair.Request) error {
	_, err := protocol.DropParity.Call(ctx, u.Client, r.To, r.Group)
	if err == nil || r.Witness == nil {
		return err
	}
	at := slices.IndexFunc(r.Group.Parities, func(p parity.Stored) bool { return p.Store == r.To.Name })
	if _, err := protocol.Take.Call(ctx, u.Client, r.Witness, protocol.TakeRequest{
		Key: r.Group.Key, Sum: r.Group.Parities[at].Sum, Size: r.Size, From: r.To.Name, Mark: frame.Primary,
		Rank: link.Backfill, Insist: r.Insist,
	}); err != nil {
		return err
	}
	r.Group.Heir = r.Witness.Name
	_, err = protocol.DropParity.Call(ctx, u.Client, r.To, r.Group)
	return err
}
