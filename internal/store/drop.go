package store

import (
	"context"
	"io"
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
	"github.com/halcyon-daq/butterfly/internal/store/retention"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// proofBytes is about how much a witness reads for one answer, so that room is freed as the reading goes on.
const proofBytes = 256 * frame.MiB

// A question asks a witness which of some copies it has.
type question func(context.Context, *wire.Client, *cluster.Node, protocol.Selection) ([]frame.Copy, error)

// askToVouch is the question for which a witness reads its copies.
func (s *store) askToVouch(
	ctx context.Context, client *wire.Client, witness *cluster.Node, of protocol.Selection,
) ([]frame.Copy, error) {
	return protocol.Vouch.Call(ctx, client, witness, s.vouchRequest(of))
}

// vouchRequest calls a drop pressing if someone waits for it: the store is to be emptied, or is short of room.
func (s *store) vouchRequest(of protocol.Selection) protocol.VouchRequest {
	used, free := s.storage.Disk.Usage()
	cramped := float64(free) < cluster.PromptReserve*float64(used+free)
	return protocol.VouchRequest{Selection: of, Pressing: cramped || s.Self.Now().Draining}
}

// drop deletes the copies that two witnesses, one at each site, have just read from their devices as primary ones.
func (s *store) drop(ctx context.Context, _ wire.Peer, req protocol.DropRequest) (done protocol.Done, _ error) {
	own, err := s.storage.Disk.Select(req.Series, req.Frames)
	if err != nil {
		return done, err
	}
	// A listing costs nothing, and spares both witnesses their reads unless each has the same bytes.
	here, there, err := s.askBoth(ctx, protocol.List.Call, req)
	for own = retention.Needless(own, here, there, true); err == nil && len(own) > 0; {
		count := 0
		for bytes := int64(0); count < len(own) && bytes < proofBytes; count++ {
			bytes += own[count].Size
		}
		own, err = own[count:], s.dropProven(ctx, req, own[:count])
	}
	return done, err
}

// dropProven deletes those of some copies that the witnesses vouch for.
func (s *store) dropProven(ctx context.Context, req protocol.DropRequest, own []frame.Copy) error {
	// A primary copy first ceases to be a witness, so that two drops cannot rest on each other.
	config := s.Config.Now()
	if !s.Self.Now().Draining {
		if err := s.storage.Disk.Demote(own...); err != nil {
			return err
		}
	}
	req.Frames = nil
	for _, c := range own {
		req.Frames = req.Frames.With(c.Key.N)
	}
	here, there, err := s.askBoth(ctx, s.askToVouch, req)
	if err == nil {
		here, err = s.stillAt(ctx, req.Here, req.Selection, here)
	}
	if err != nil {
		return err
	}
	if own, err = s.storage.Disk.Select(req.Series, req.Frames); err != nil {
		return err
	}
	// Under a map in between, this store may have been a witness itself.
	draining := s.Self.Now().Draining && s.Config.Now() == config
	needless := retention.Needless(own, here, there, draining)
	assert.That(draining || all(needless, frame.Extra), "a store drops only extra copies", req.Series)
	return s.storage.Disk.Delete(needless...)
}

func (s *store) askBoth(ctx context.Context, q question, req protocol.DropRequest) (here, there []frame.Copy, _ error) {
	here, err := s.ask(ctx, q, req.Here, s.Self.Location, req.Selection)
	if err != nil {
		return nil, nil, err
	} else if req.There == "" {
		there, err = s.evictedThere(ctx, here)
		return here, there, err
	}
	there, err = s.ask(ctx, q, req.There, s.Config.OtherSite(s.Self.Location), req.Selection)
	return here, there, err
}

// stillAt gives those of its copies that this site's witness still has, since the other's may have taken long.
func (s *store) stillAt(
	ctx context.Context, witness string, of protocol.Selection, vouched []frame.Copy,
) (listed []frame.Copy, err error) {
	if witness == s.Self.Name {
		listed, err = s.list(ctx, wire.Peer{}, of)
	} else {
		listed, err = s.ask(ctx, protocol.List.Call, witness, s.Self.Location, of)
	}
	return slices.DeleteFunc(listed, func(c frame.Copy) bool { return !slices.Contains(vouched, c) }), err
}

// ask puts a question to another store, which must be of the given site.
func (s *store) ask(ctx context.Context, q question, name, site string, of protocol.Selection) ([]frame.Copy, error) {
	witness := s.Config.Node(name)
	if witness == nil || witness == s.Self || witness.Role != cluster.Store || witness.Location != site ||
		witness.Now().Draining {
		return nil, wire.Errorf(http.StatusBadRequest, "%q cannot be the witness for %s", name, site)
	}
	return q(ctx, s.Client, witness, of)
}

// vouch lists the primary copies that it has just read from their devices. A rotten one is set aside.
func (s *store) vouch(ctx context.Context, from wire.Peer, req protocol.VouchRequest) ([]frame.Copy, error) {
	copies, err := s.list(ctx, from, req.Selection)
	if err != nil {
		return nil, err
	}
	turn := s.inSpareTime
	if req.Pressing {
		turn = s.readScheduler.inTurn
	}
	sound := map[frame.Copy]bool{}
	for _, c := range copies {
		reread := func() (*disk.Reader, error) { return s.storage.Disk.Reread(c.Key, c.Sum) }
		volume := s.storage.Disk.VolumeOf(c.Key)
		sound[c] = c.Mark == frame.Primary && s.readWhole(ctx, turn, volume, io.Discard, reread) == nil
	}
	copies, err = s.list(ctx, from, req.Selection) // a mark may have changed meanwhile
	return slices.DeleteFunc(copies, func(c frame.Copy) bool { return !sound[c] }), err
}
