package store

import (
	"io"
	"net/http"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// maxFiles is how many small files fill a store's share for them. Every keeper remembers each, however small it is.
const maxFiles = 10_000

// putFile keeps a file, unless the store has it.
func (s *store) putFile(c frame.Copy, body io.Reader) error {
	if _, err := s.storage.Find(c.Key, c.Sum); err == nil {
		return checkBytes(c, body) // writing it again would take room that is not counted
	}
	return s.keep(c, body)
}

// putWithinShare keeps a new file, unless others fill the share that files may have: nothing ever deletes them.
// Its further copies are taken from this one and are never refused, since a site without them could not process.
func (s *store) putWithinShare(from wire.Peer, c frame.Copy, body io.Reader) error {
	if _, err := s.storage.Find(c.Key, c.Sum); err == nil {
		return s.putFromKeeper(from, c, body)
	}
	used, free := s.storage.Disk.Usage()
	share := s.Config.Now().FileShare * float64(used+free)
	cost := func(size int64) int64 { return max(size, int64(share/maxFiles)) }

	// Those that are arriving are counted first, so that one which ends meanwhile is not missed.
	taken := s.filesArriving.Add(cost(c.Size)) - cost(c.Size)
	defer s.filesArriving.Add(-cost(c.Size))
	for series, holding := range s.storage.Disk.Holdings() {
		if series.File() {
			taken += cost(holding.Bytes)
		}
	}
	if float64(taken) >= share {
		return wire.Errorf(http.StatusConflict, "files fill their share of %s: ask an admin to raise `file_share` in the cluster file", s.Self.Name)
	}
	return s.putFromKeeper(from, c, body)
}

// checkBytes reads an upload to its end, and says whether it is what it was described as.
func checkBytes(c frame.Copy, body io.Reader) error {
	hasher := c.Key.Hasher()
	if _, err := io.Copy(hasher, body); err != nil {
		return err
	}
	if hasher.Sum() != c.Sum {
		return wire.Errorf(http.StatusBadRequest, "%s arrived with checksum %s", c.Key, hasher.Sum())
	}
	return nil
}
