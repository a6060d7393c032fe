package bundle

import (
	"archive/tar"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// maxIndex is twice the index of a bundle with MaxFrames, all of whose attributes JSON has had to escape.
const maxIndex = 128 << 20

// A Reader reads a bundle from its start.
type Reader struct {
	Index Index
	// Name is the name that belongs to this index.
	Name string

	tar *tar.Reader
}

// NewReader reads a bundle's index.
func NewReader(from io.Reader) (*Reader, error) {
	r := &Reader{tar: tar.NewReader(from)}
	if _, err := r.tar.Next(); err != nil {
		return nil, fmt.Errorf("it is not a bundle: %w", err)
	}
	text, err := io.ReadAll(io.LimitReader(r.tar, maxIndex))
	if err != nil {
		return nil, err
	}
	if json.Unmarshal(text, &r.Index) != nil || r.Index.Format != format {
		return nil, fmt.Errorf("it does not begin with a bundle's index of format %d", format)
	}
	r.Name = r.Index.name(text)
	return r, nil
}

// Each reads every member, and checks it against the index. It writes a member's bytes to `to` as they
// come, and calls `checked` once they have proved right.
func (r *Reader) Each(to io.Writer, checked func(Member) error) error {
	var hasher frame.Hasher
	for _, m := range r.Index.Members {
		header, err := r.tar.Next()
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		if err != nil {
			return fmt.Errorf("%s: %w", m.File, err)
		}
		if header.Name != m.File || header.Size != m.Size {
			return fmt.Errorf("%s is not where the index says", m.File)
		}
		if !m.Annex || hasher.Writer == nil { // an annex's checksum covers its output too
			hasher = series(r.Index.Run, r.Index.Pass, r.Index.Stream).At(m.Frame).Hasher()
		}
		if _, err := io.Copy(io.MultiWriter(hasher, to), r.tar); err != nil {
			return fmt.Errorf("%s: %w", m.File, err)
		}
		if sum, listed := hasher.Sum().String(), m.Checksum+m.OutputChecksum; sum != listed {
			return fmt.Errorf("%s is damaged: its checksum is %s, and the index says %s", m.File, sum, listed)
		}
		if m.Checksum != "" && m.Attributes.Mix(hasher.Sum()).String() != m.Content() {
			return fmt.Errorf("%s is damaged: its attributes in the index do not match their checksum", m.File)
		}
		if err := checked(m); err != nil {
			return err
		}
	}
	return nil
}
