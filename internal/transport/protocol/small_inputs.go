package protocol

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"net/url"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/permit"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// A request costs far more than a small input does, so a worker may ask for several in one.
// The answer has, for each in turn, its size in four bytes, its attributes' in two, its Sum, its bytes and its
// attributes.
// A size of 0 says that the store has passed it over, and GetInput then says why.

const smallInputsPath = leasedPath + "/small"

// The bounds of one GetSmallInputs.
const (
	MaxSmallInput  = 64 << 10
	MaxSmallInputs = 64
)

const smallHead = 4 + 2 + len(frame.Sum{})

// A Wanted is an input, and the permit to read it.
type Wanted struct {
	Token permit.Token
	Key   frame.Key
}

// GetSmallInputs calls got for one input after another, with its verified bytes and attributes, or else with nil.
func GetSmallInputs(
	ctx context.Context, c *wire.Client, from *cluster.Node, all []Wanted, got func([]byte, frame.Attributes),
) error {
	query := url.Values{}
	for _, w := range all {
		query.Add("permit", string(w.Token))
		query.Add("copy", encodeCopy(frame.Copy{Key: w.Key}))
	}
	resp, err := c.Bulk(ctx, from, http.MethodGet, smallInputsPath+"?"+query.Encode(), nil, 0)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	var head [smallHead]byte
	for _, w := range all {
		if _, err := io.ReadFull(resp.Body, head[:]); err != nil {
			return err
		}
		size := min(binary.BigEndian.Uint32(head[:]), MaxSmallInput)
		data := make([]byte, size+uint32(binary.BigEndian.Uint16(head[4:])))
		if _, err := io.ReadFull(resp.Body, data); err != nil {
			return err
		}
		data, attributes := data[:size:size], frame.Attributes(data[size:])
		if size == 0 || attributes.Mix(w.Key.SumOf(data)) != frame.Sum(head[6:]) {
			data, attributes = nil, ""
		}
		got(data, attributes)
	}
	_, _ = resp.Body.Read(head[:]) // at its end, the connection is kept
	return nil
}

// An InputOpener finds an input that a worker asks for.
type InputOpener func(context.Context, wire.Peer, permit.Token, frame.Key, frame.Sum) (Source, error)

func serveSmallInputs(s *wire.Server, open InputOpener) {
	s.Bulk("GET "+smallInputsPath, workers, func(w http.ResponseWriter, r *http.Request, from wire.Peer) error {
		query := r.URL.Query()
		tokens, copies := query["permit"], query["copy"]
		if len(tokens) != len(copies) || len(copies) > MaxSmallInputs {
			return wire.Errorf(http.StatusBadRequest, "ask for up to %d inputs, each with a permit", MaxSmallInputs)
		}
		w.Header().Set("Content-Type", "application/octet-stream")
		answer, entry := bufio.NewWriterSize(w, min(len(copies)<<12, MaxSmallInput)), []byte{}
		for i, text := range copies {
			entry = append(entry[:0], make([]byte, smallHead)...)
			asked, err := decodeCopy(text)
			if err != nil {
				return wire.Errorf(http.StatusBadRequest, "malformed copy: %w", err)
			}
			if source, err := open(r.Context(), from, permit.Token(tokens[i]), asked.Key, asked.Sum); err == nil {
				entry = fillSmall(entry, source)
			}
			if _, err := answer.Write(entry); err != nil {
				return err
			}
		}
		return answer.Flush()
	})
}

// fillSmall closes a source. It leaves an empty entry as it is, unless the source is small and can be read.
func fillSmall(entry []byte, source Source) []byte {
	defer source.Close()
	c := source.Copy()
	if c.Size > MaxSmallInput {
		return entry
	}
	entry = append(entry, make([]byte, c.Size)...)
	if _, err := io.ReadFull(source, entry[smallHead:]); err != nil {
		return entry[:smallHead]
	}
	binary.BigEndian.PutUint32(entry, uint32(c.Size))
	binary.BigEndian.PutUint16(entry[4:], uint16(len(c.Attributes)))
	copy(entry[6:], c.Sum[:])
	return append(entry, c.Attributes...)
}
