package locate

import (
	"context"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// RereadPage is how many members of a series are reread for one request, and RereadMemory is what their list takes.
const (
	RereadPage   = 256
	RereadMemory = RereadPage * copyMemory
)

// Reread has this site's stores reread a page of a series, from a number on. next is where the following page begins,
// or 0. The copies of a store that does not answer are left out.
func (l *Locator) Reread(
	ctx context.Context, name frame.Series, from uint32, reader string,
) (all protocol.Rereading, next uint32) {
	holdings, left := l.holdingsAt([]string{l.Self.Location}, name)
	left = left.Minus(frame.Span(0, from))
	page := left.Lowest(RereadPage)
	if left = left.Minus(page); !left.Empty() {
		next = left[0].From
	}
	var stores []*cluster.Node
	for _, h := range holdings[l.Self.Location] {
		if !h.frames.Intersect(page).Empty() {
			stores = append(stores, h.store)
		}
	}
	req := protocol.RereadRequest{Selection: protocol.Selection{Series: name, Frames: page}, Reader: reader}
	answers, _ := watch.AskAll(ctx, l.Client, protocol.Reread, stores, req)
	for _, answer := range answers {
		all.Sound = append(all.Sound, answer.Value.Sound...)
		all.Corrupt = append(all.Corrupt, answer.Value.Corrupt...)
	}
	return all, next
}
