package store

import (
	"context"
	"io"
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/assert"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/disk"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/store/retention"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// proofBytes is about how much a witness reads for one answer, so that the answer is still fresh when it is used.
const proofBytes = 256 * frame.MiB

// A question to a witness is protocol.List or protocol.Vouch.
type question = wire.Method[protocol.Selection, []frame.Copy]

// drop deletes the copies that two witnesses, one at each site, have just read from their devices as primary ones.
func (s *store) drop(ctx context.Context, _ wire.Peer, req protocol.DropRequest) (done protocol.Done, _ error) {
	own, err := s.storage.Disk.Select(req.Series, req.Frames)
	if err != nil {
		return done, err
	}
	// A listing costs nothing, and spares both witnesses their reads unless each has the same bytes.
	here, there, err := s.askBoth(ctx, protocol.List, req)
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
	here, there, err := s.askBoth(ctx, protocol.Vouch, req)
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
	if err != nil || req.There == "" {
		return here, s.evictedThere(here), err
	}
	there, err = s.ask(ctx, q, req.There, s.Config.OtherSite(s.Self.Location), req.Selection)
	return here, there, err
}

// ask puts a question to another store, which must be of the given site.
func (s *store) ask(ctx context.Context, q question, name, site string, of protocol.Selection) ([]frame.Copy, error) {
	witness := s.Config.Node(name)
	if witness == nil || witness == s.Self || witness.Role != cluster.Store || witness.Location != site ||
		witness.Now().Draining {
		return nil, wire.Errorf(http.StatusBadRequest, "%q cannot be the witness for %s", name, site)
	}
	return q.Call(ctx, s.Client, witness, of)
}

// vouch lists the primary copies that it has just read from their devices. A rotten one is set aside.
func (s *store) vouch(ctx context.Context, from wire.Peer, req protocol.Selection) ([]frame.Copy, error) {
	copies, err := s.list(ctx, from, req)
	if err != nil {
		return nil, err
	}
	sound := map[frame.Copy]bool{}
	for _, c := range copies {
		sound[c] = c.Mark == frame.Primary && s.readWhole(ctx, c) == nil
	}
	copies, err = s.list(ctx, from, req) // a mark may have changed meanwhile
	return slices.DeleteFunc(copies, func(c frame.Copy) bool { return !sound[c] }), err
}

func (s *store) readWhole(ctx context.Context, c frame.Copy) error {
	reread := func() (*disk.Reader, error) { return s.storage.Disk.Reread(c.Key, c.Sum) }
	source, err := s.openInBackground(ctx, c.Key, false, reread)
	if err != nil {
		return err
	}
	defer source.Close()
	_, err = source.WriteTo(io.Discard)
	return err
}
