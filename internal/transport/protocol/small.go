package protocol

import (
	"context"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/permit"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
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

// PutSmallOutput is a PutOutput of at most MaxSmall bytes, for a worker that has many. They share one connection.
func PutSmallOutput(ctx context.Context, c *wire.Client, to *cluster.Node, token permit.Token, output Small) error {
	_, err := putSmall.Unhurried().Call(ctx, c, to, smallOutput{Token: token, Small: output})
	return err
}

var putSmall = method[smallOutput, Done]("put-small", cluster.Worker)

type smallOutput struct {
	_     struct{} `cbor:",toarray"`
	Token permit.Token
	Small Small
}

func (o smallOutput) Check() error { return checkCopy(o.Small.Copy) }
