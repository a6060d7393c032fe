package store

import (
	"io"
	"net/http"
	"net/url"

	"github.com/halcyon-daq/butterfly/internal/model/attachment"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// narrow cuts an object down to the output or the file that a keeper's redirect names, if it names one.
func narrow(c *wire.Content, query url.Values, answer http.Header) error {
	if !query.Has("part") {
		return nil
	}
	part, err := attachment.ParseAddress(query.Get("part"), c.Size)
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "%w", err)
	}
	answer.Set("Butterfly-Files", query.Get("files"))
	c.Bytes, c.Size, c.Checksum, c.Adler = shifted{c.Bytes, part.Offset}, part.Size, part.Checksum, part.Adler
	return nil
}

// shifted begins further on. A wire.Content seeks from the start before it reads, and keeps within its size.
type shifted struct {
	io.ReadSeeker
	by int64
}

func (s shifted) Seek(offset int64, _ int) (int64, error) {
	at, err := s.ReadSeeker.Seek(s.by+offset, io.SeekStart)
	return at - s.by, err
}
