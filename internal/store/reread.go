package store

import (
	"context"
	"errors"

	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// reread checks copies for `butterfly verify`. It gives way to all other work, as a download does.
func (s *store) reread(ctx context.Context, _ wire.Peer, req protocol.RereadRequest) (r protocol.Rereading, _ error) {
	copies, err := s.storage.Disk.Select(req.Series, req.Frames)
	for _, c := range copies {
		if err := s.Server.Charge(ctx, req.Reader, int(c.Size)); err != nil {
			return r, err
		}
		switch sum, err := s.checksum(ctx, c); {
		case err == nil && sum == c.Checksum():
			r.Sound = append(r.Sound, c)
		case err == nil || errors.Is(err, disk.ErrCorrupt):
			r.Corrupt = append(r.Corrupt, c)
		}
	}
	return r, err
}

func (s *store) checksum(ctx context.Context, c frame.Copy) (frame.Sum, error) {
	reread := func() (*disk.Reader, error) { return s.storage.Disk.Reread(c.Key, c.Sum) }
	source, err := s.openInBackground(ctx, c.Key, false, reread)
	if err != nil {
		return frame.Sum{}, err
	}
	source = gatedSource{source, s.gate.begin(ctx, link.Background)}
	defer source.Close()
	hasher := c.Key.Hasher()
	_, err = source.WriteTo(hasher)
	return hasher.Sum(), err
}
