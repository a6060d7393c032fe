package store

import (
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/storage"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// upload sends a bundle to the site's archive. Its frames are read as a client's are, behind all live work.
func (s *store) upload(ctx context.Context, _ wire.Peer, req protocol.UploadRequest) (sent bundle.Sent, err error) {
	laid := layout{req.Bundle.Contents.Lay(), req.Bundle.Holders}
	if laid.Name != req.Bundle.Name {
		return sent, wire.Errorf(http.StatusConflict, "this store and the keeper lay %s out differently", laid.Name)
	}
	sent, err = req.To.Do(ctx, bundle.Body{Size: req.To.Size, Write: func(ctx context.Context, to io.Writer) error {
		from := &bundleReader{ctx: ctx, store: s, layout: laid}
		defer from.close()
		_, err := io.CopyBuffer(to, io.NewSectionReader(from, req.To.Offset, req.To.Size), make([]byte, frame.MiB))
		return err
	}})
	if err != nil {
		return sent, wire.Errorf(http.StatusBadGateway, "%w", err)
	}
	return sent, nil
}

// evictedAt reports whether a site has evicted a frame to the archive that it has now.
func (s *store) evictedAt(site string, key frame.Key) bool {
	archived := s.storage.Run(key.Run).Retention.Archived[site][key.Stream]
	archive := s.Config.Now().Retention.Archives[site]
	return archive != nil && key.Series().Raw() && archived.Dropped().Has(key.N) && archived.Place == archive.Place()
}

// retrieve takes frames back from the site's archive, with the times and origins that they had.
func (s *store) retrieve(ctx context.Context, _ wire.Peer, req bundle.Retrieval) (protocol.Done, error) {
	err := req.Do(ctx, func(c frame.Copy, body io.Reader) error { return s.keepRetrieved(ctx, c, body) })
	if bundle.IsLost(err) || wire.Status(err) == http.StatusBadRequest { // which is how commit refuses other bytes
		err = wire.Errorf(http.StatusGone, "%v", err)
	} else if err != nil && wire.Status(err) != http.StatusInsufficientStorage {
		err = wire.Errorf(http.StatusBadGateway, "%v", err)
	}
	return protocol.Done{}, err
}

func (s *store) keepRetrieved(ctx context.Context, c frame.Copy, body io.Reader) error {
	t, err := s.awaitTurn(ctx, protocol.TakeRequest{Key: c.Key, Rank: link.Background})
	if err != nil {
		return err
	}
	defer s.endTurn(c.Key, t)
	if s.storage.Run(c.Key.Run).Purged() {
		return wire.Errorf(http.StatusConflict, "run %d is deleted", c.Key.Run)
	}
	if _, err := s.storage.Find(c.Key, c.Sum); !errors.Is(err, disk.ErrNotFound) {
		return err // repair may have brought it from the other site
	}
	flow, err := s.gate.beginIntake(ctx, link.Background, c.Size)
	if err != nil {
		return err
	}
	defer flow.end()
	writer, err := s.allocate(c.Key, cluster.FrameReserve, c.Size)
	if err != nil {
		return storage.Explain(c.Key, err)
	}
	defer writer.Abort()
	if _, err := writer.ReadFrom(gatedReader{body, flow}); err != nil {
		return storage.Explain(c.Key, err)
	}
	c.Mark = frame.Primary
	_, err = commit(writer, c)
	return err
}
