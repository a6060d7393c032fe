package protocol

import (
	"errors"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// MaxSmall is the size up to which a copy's bytes may travel inside a message.
const MaxSmall = 16 * frame.KiB

// MaxDeposited bounds the outputs of one Deposit.
const MaxDeposited = 512

// A Small is a copy with its bytes.
type Small struct {
	_     struct{} `cbor:",toarray"`
	Copy  frame.Copy
	Bytes []byte
}

// A keeper makes these calls for all the results that it commits together.
var (
	// Deposit has a store keep small outputs, each of which succeeds or fails alone. Asking twice does no harm.
	Deposit = method[DepositRequest, Deposited]("deposit", cluster.Keeper)
	// ClosingTimes says when each of some frames closed, in Unix milliseconds. It is 0 for one that the machine lacks.
	ClosingTimes = method[[]frame.Key, []int64]("closing-times", cluster.Keeper)
)

// A DepositRequest has pending outputs of one pass.
type DepositRequest struct {
	_       struct{} `cbor:",toarray"`
	Outputs []Small
	Rank    link.Rank
	// OwnersPart is as in a permit.
	OwnersPart float32
}

// Check refuses a request that no keeper would send.
func (r DepositRequest) Check() error {
	if len(r.Outputs) == 0 || len(r.Outputs) > MaxDeposited || r.Rank >= link.Ranks {
		return errors.New("no outputs, too many, or no such rank")
	}
	for _, o := range r.Outputs {
		c, pass := o.Copy, r.Outputs[0].Copy.Key.Pass
		if c.Mark != frame.Pending || pass == "" || c.Key.Pass != pass || c.Size > MaxSmall {
			return errors.New("only small, pending outputs of one pass can be deposited")
		}
		if err := checkCopy(o.Copy); err != nil {
			return err
		}
	}
	return nil
}

// Deposited says that the outputs are durable, but for those that are Refused.
type Deposited struct {
	_ struct{} `cbor:",toarray"`
	// Refused has the reasons, by place in the request.
	Refused map[int]string
	// Welcome is as in Taken.
	Welcome bool
}
