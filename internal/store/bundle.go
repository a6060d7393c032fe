package store

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sort"

	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// maxOffers bounds the bundles whose contents a store remembers. Those read least lately are forgotten first.
// maxOffered bounds the frames in all of them.
const maxOffers, maxOffered = 256, 25 * bundle.MaxFrames

// layoutMemory is what it takes to lay out each frame of a bundle. All who are reading that bundle share it.
const layoutMemory = 2 << 10

// weight counts a bundle's frames, and their attributes as the further frames that would take as much memory.
func weight(c bundle.Contents) int {
	const bytesPerFrame = 256
	text := 0
	for _, f := range c.Copies {
		text += len(f.Attributes)
	}
	return len(c.Copies) + text/bytesPerFrame
}

// offer learns from a keeper what a bundle holds, and gives a ticket for the client that the keeper will send here.
func (s *store) offer(_ context.Context, _ wire.Peer, o protocol.BundleOffer) (string, error) {
	s.offers.Add(o.Name, o)
	frames := 0
	for _, kept := range slices.Backward(s.offers.Values()) {
		if frames += weight(kept.Contents); frames > maxOffered && kept.Name != o.Name {
			s.offers.Remove(kept.Name)
		}
	}
	return s.tickets.Issue(s.ticketSubject(o.Name, o.Reader)), nil
}

func (s *store) readBack(ctx context.Context, _ wire.Peer, req bundle.ReadBack) (protocol.Done, error) {
	flow := s.gate.begin(ctx, link.Background)
	defer flow.end()
	err := req.Do(ctx, func(body io.Reader) io.Reader { return gatedReader{body, flow} })
	if bundle.IsLost(err) {
		return protocol.Done{}, wire.Errorf(http.StatusGone, "%w", err)
	} else if err != nil {
		return protocol.Done{}, wire.Errorf(http.StatusConflict, "%w", err)
	}
	return protocol.Done{}, nil
}

// downloadBundle serves a client that a keeper has redirected here.
func (s *store) downloadBundle(w http.ResponseWriter, r *http.Request) error {
	name, reader := r.PathValue("bundle"), r.URL.Query().Get("reader")
	done, err := s.tickets.Use(s.ticketSubject(name, reader), r.URL.Query().Get("ticket"))
	if err != nil {
		return wire.Errorf(http.StatusUnauthorized, "ask a keeper for this bundle, and follow its redirect: %v", err)
	}
	defer done()
	if err := s.limit(w, r, reader); err != nil {
		return err
	}
	if err := reserveForReading(r.Context(), pieceSize); err != nil {
		return err
	}
	offer, ok := s.offers.Get(name)
	if !ok {
		return wire.Errorf(http.StatusServiceUnavailable, "this store has forgotten what %s holds: ask a keeper again", name)
	}
	// The name fixes the bytes, but not where the frames are.
	memory := layoutMemory * int64(weight(offer.Contents))
	laid, err := wire.Share(r.Context(), name+whereabouts(offer), memory, func() layout {
		return layout{offer.Contents.Lay(), offer.Holders}
	})
	if err != nil {
		return err
	}
	b := &bundleReader{ctx: r.Context(), store: s, layout: laid}
	defer b.close()
	if b.Name != name {
		return wire.Errorf(http.StatusServiceUnavailable, "this store and the keeper lay %s out differently: their versions differ", name)
	}
	w.Header().Set(bundle.Header, name)
	return s.serve(w, r, wire.Content{
		Bytes: io.NewSectionReader(b, 0, b.Size), Size: b.Size, Type: "application/x-tar",
		Checksum: name, Adler: b.Adler,
	})
}

// whereabouts is a digest of which stores have a bundle's frames.
func whereabouts(offer protocol.BundleOffer) string {
	digest := sha256.New()
	for _, c := range offer.Contents.Copies {
		fmt.Fprint(digest, offer.Holders[c.Key.N])
	}
	return string(digest.Sum(nil))
}

// A layout says where each byte of a bundle goes, and which stores have its frames.
type layout struct {
	bundle.Bundle
	holders map[uint32][]string
}

// A bundleReader puts a bundle together, from this store's frames and from those of others.
type bundleReader struct {
	layout
	ctx   context.Context
	store *store
	open  *failover // the frame that was read last
}

func (b *bundleReader) ReadAt(p []byte, offset int64) (n int, err error) {
	for n < len(p) && err == nil {
		at := offset + int64(n)
		part := b.Parts[sort.Search(len(b.Parts), func(i int) bool { return b.Parts[i].Offset > at })-1]
		if at -= part.Offset; part.Copy == nil {
			n += copy(p[n:], part.Text[at:])
		} else if err = b.seek(*part.Copy, part.From+at); err == nil {
			var read int
			read, err = io.ReadFull(b.open, p[n:min(int64(len(p)), int64(n)+part.To-part.From-at)])
			n += read
		}
	}
	return n, err
}

// seek makes `open` read a frame from an offset on.
func (b *bundleReader) seek(c frame.Copy, offset int64) (err error) {
	if b.open != nil && (b.open.described.Key != c.Key || b.open.described.Sum != c.Sum) {
		b.open.Close()
		b.open = nil
	}
	if b.open == nil {
		b.open, err = b.store.openFailover(b.ctx, c.Key, c.Sum, b.holders[c.Key.N], false)
	}
	if err == nil && b.open.offset != offset {
		_, err = b.open.Seek(offset, io.SeekStart)
	}
	return err
}

func (b *bundleReader) close() {
	if b.open != nil {
		b.open.Close()
	}
}
