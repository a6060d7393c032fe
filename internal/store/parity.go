package store

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/parity"
	"github.com/halcyon-daq/butterfly/internal/storage"
	"github.com/halcyon-daq/butterfly/internal/store/retention"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// admitParity refuses the parity of a deleted run. The purge would remove it, and spare its frames.
func (s *store) admitParity(key frame.Key) error {
	if key.Series().Parity() && s.storage.Run(key.Run).Deleted() {
		return wire.Errorf(http.StatusConflict, "run %d is deleted, so its new frames need copies", key.Run)
	}
	return nil
}

// rebuild works out a frame from the rest of its group. The frame's own checksum shows that the bytes are right.
func (s *store) rebuild(ctx context.Context, _ wire.Peer, req protocol.RebuildRequest) (done protocol.Done, _ error) {
	if s.Self.Now().Draining {
		return done, wire.Errorf(http.StatusServiceUnavailable, "%s is draining", s.Self.Name)
	}
	var parities []frame.Sum
	for _, p := range req.Parities {
		parities = append(parities, p.Sum)
	}
	has := func(key frame.Key) bool { _, found := req.Find(key); return found }
	return done, s.inTurn(ctx, req.Rank, req.Frame, req.Size, func(flow *flow) error {
		r, err := parity.NewRebuilder(req.Frame, req.Key, parities, has, s.opener(ctx, req.Whereabouts, req.Rank, flow))
		if err != nil {
			return wire.Errorf(http.StatusBadGateway, "cannot rebuild %s: %v", req.Frame, err)
		}
		defer r.Close()
		writer, err := s.allocate(req.Frame, 0, r.Frame.Size)
		if err != nil {
			return storage.Explain(req.Frame, err)
		}
		defer writer.Abort()
		if _, err := writer.ReadFrom(r); err != nil {
			return wire.Errorf(http.StatusBadGateway, "cannot rebuild %s: %v", req.Frame, err)
		}
		r.Frame.Mark = frame.Extra
		_, err = commit(writer, r.Frame)
		return err
	})
}

// opener reads a group's frames and parities from their stores.
func (s *store) opener(ctx context.Context, where parity.Whereabouts, rank link.Rank, flow *flow) parity.Opener {
	return func(key frame.Key, sum frame.Sum, offset int64) (io.ReadCloser, error) {
		found, _ := where.Find(key)
		for _, p := range where.Parities {
			if p.Sum == sum {
				found.Here = p.Store
			}
		}
		from := s.Config.Node(cmp.Or(found.Here, found.There))
		if from == nil || from.Role != cluster.Store {
			return nil, fmt.Errorf("no store is known to have %s", key)
		}
		_, body, err := protocol.GetAtRank(ctx, s.Client, from, rank, key, sum, offset)
		return struct {
			io.Reader
			io.Closer
		}{gatedReader{body, flow}, body}, err
	}
}

// dropParity deletes a parity, once other stores have vouched that each of its frames is at both sites, or archived.
// Nobody can vouch that a frame is beyond rebuilding, so a draining store leaves such a parity to an heir.
func (s *store) dropParity(ctx context.Context, _ wire.Peer, where parity.Whereabouts) (done protocol.Done, _ error) {
	at := slices.IndexFunc(where.Parities, func(p parity.Stored) bool { return p.Store == s.Self.Name })
	if at < 0 || !where.Key.Series().Parity() {
		return done, wire.Errorf(http.StatusBadRequest, "that names no parity of %s", s.Self.Name)
	}
	own, err := s.storage.Find(where.Key, where.Parities[at].Sum)
	if err != nil {
		return done, storage.Explain(where.Key, err)
	}
	if where.Heir != "" {
		return done, s.bequeath(ctx, own, where.Heir)
	}
	header, err := s.storage.ParityHeader(own.Key, own.Sum)
	if err != nil {
		return done, err
	}
	for _, member := range slices.Concat(header.Rows...) {
		if found, _ := where.Find(member.Key); !s.inAnArchive(ctx, member.Key) {
			if err := s.confirmAtBoth(ctx, member, found); err != nil {
				return done, err
			}
		}
	}
	return done, s.storage.Disk.Delete(own)
}

// bequeath deletes a draining store's parity, once a neighbour has vouched for its own copy of that.
func (s *store) bequeath(ctx context.Context, own frame.Copy, heir string) error {
	config, one := s.Config.Now(), protocol.Selection{Series: own.Key.Series(), Frames: frame.SetOf(own.Key.N)}
	vouched, err := s.ask(ctx, s.askToVouch, heir, s.Self.Location, one)
	if err != nil {
		return err
	}
	// Under a map in between, this store may have been an heir itself.
	draining := s.Self.Now().Draining && s.Config.Now() == config
	if !draining || !slices.ContainsFunc(vouched, func(c frame.Copy) bool { return c.Sum == own.Sum }) {
		return wire.Errorf(http.StatusConflict, "%s cannot leave %s to %s", s.Self.Name, own.Key, heir)
	}
	return s.storage.Disk.Delete(own)
}

func (s *store) confirmAtBoth(ctx context.Context, c frame.Copy, found parity.Found) (err error) {
	one := protocol.Selection{Series: c.Key.Series(), Frames: frame.SetOf(c.Key.N)}
	var here []frame.Copy
	if found.Here == s.Self.Name { // repair has put it beside its parity
		here, err = s.vouch(ctx, wire.Peer{}, s.vouchRequest(one))
	} else {
		here, err = s.ask(ctx, s.askToVouch, found.Here, s.Self.Location, one)
	}
	if err != nil {
		return err
	}
	there, err := s.ask(ctx, s.askToVouch, found.There, s.Config.OtherSite(s.Self.Location), one)
	if err == nil {
		here, err = s.stillAt(ctx, found.Here, one, here)
	}
	if c.Mark = frame.Extra; err == nil && len(retention.Needless([]frame.Copy{c}, here, there, false)) == 0 {
		return wire.Errorf(http.StatusConflict, "%s still needs its parity", c.Key)
	}
	return err
}
