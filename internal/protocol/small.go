package protocol

import (
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
)

// MaxSmall is the size up to which a copy's bytes may travel inside a message.
const MaxSmall = 16 * frame.KiB

// A Small is a copy with its bytes.
type Small struct {
	_     struct{} `cbor:",toarray"`
	Copy  frame.Copy
	Bytes []byte
}

// ReadSmall gets the copy with a Key and Sum from a store, unless it is larger than MaxSmall.
var ReadSmall = method[frame.Copy, Small]("read-small", cluster.Keeper)
