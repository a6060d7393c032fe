package buffer

import (
	"bytes"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/buffer/custody"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

func TestAParitysMemoryLastsUntilItsLastPieceIsSent(t *testing.T) {
	const want = "a parity"
	g, data := &custody.Group{}, disk.NewMapping(len(want))
	copy(data.Bytes, want)
	made := madeParity{frame.Describe(frame.Key{}, data.Bytes), data}
	b := &buffer{parities: map[*custody.Group][]madeParity{g: {made}}}

	piece := assert.Must(b.readParity(protocol.Piece{Sum: made.copy.Sum, Length: frame.MiB}))
	b.tendParities(custody.Actions{Ended: []*custody.Group{g}})
	var got bytes.Buffer
	if _, err := piece.WriteTo(&got); err != nil || got.String() != want {
		t.Errorf("sent %q: %v", &got, err)
	}
	if piece.Close(); data.Bytes != nil {
		t.Error("its memory was not given back")
	}
}
