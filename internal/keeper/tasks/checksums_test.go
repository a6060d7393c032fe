package tasks

import (
	"context"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// There is time for one look-up, and the last two of three outputs have a namesake from before the ledger's restore.
func TestAnOutputWithANamesakeIsNotFetchedByNameAlone(t *testing.T) {
	var inputs []protocol.Input
	for n := range uint32(3) {
		inputs = append(inputs, protocol.Input{
			Key: frame.Series{Run: 1, Pass: frame.Prompt, Stream: "s"}.At(n), Holders: []string{"store"},
		})
	}
	committed := frame.SumOf([]byte("second"))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	addChecksums(ctx, inputs, []int{1, 2}, func(context.Context, frame.Key) (r results.Result, ok bool, _ error) {
		cancel()
		r.Sum = committed
		return r, true, nil
	})
	if inputs[0].Holders == nil || inputs[1].Holders == nil || inputs[1].Sum != committed || inputs[2].Holders != nil {
		t.Errorf("the inputs are %+v", inputs)
	}
}
