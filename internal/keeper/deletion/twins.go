package deletion

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// Twins names the copies that a deletion in its grace did not see, but that have the very bytes of one that it did.
// A frame that was sent to two buffers has two origins, and the stores with one of them may have been silent.
// What cannot be compared now, and was not when the run settled, is left out, and so is kept. The error then names
// a store that has not answered, and only a forced purge may go on.
func (p *Purger) Twins(ctx context.Context, run uint64, d inventory.Deletion) (twins []inventory.Extent, _ error) {
	ctx, cancel := context.WithTimeout(ctx, Wait)
	defer cancel()
	var missed, stores []*cluster.Node
	for _, s := range p.uncompared(run) {
		missed = append(missed, s.Node)
	}
	surveys, _ := watch.AskAll(ctx, p.Client, protocol.Survey, p.upStores(), run)
	unseen := map[string]frame.Set{}
	for _, survey := range surveys {
		stores = append(stores, survey.Node)
		missed = slices.DeleteFunc(missed, func(n *cluster.Node) bool { return n.Name == survey.Node.Name })
		for _, e := range survey.Value {
			unseen[e.Stream] = unseen[e.Stream].Union(withOtherOrigins(d.Hidden, e))
		}
	}
	for _, stream := range slices.Sorted(maps.Keys(unseen)) {
		copies, silent := p.list(ctx, stores, frame.Series{Run: run, Stream: stream}, unseen[stream])
		missed = append(missed, silent...)
		if found := twinsAmong(copies, d); len(found) > 0 {
			twins = append(twins, inventory.ExtentOf(stream, found))
		}
	}
	noted, _ := resultdb.Memo[[]inventory.Extent](p.db, twinsMemo(run))
	twins = append(twins, ofHidden(noted, d.Hidden)...)
	if len(missed) > 0 && !d.Purged {
		return twins, fmt.Errorf("%s has not said what it has of the run, and may have copies that the deletion has "+
			"not seen: ask again, or give --now and --force", missed[0].Name)
	}
	return twins, nil
}

// upStores includes those that are draining, since they have copies too.
func (p *Purger) upStores() (stores []*cluster.Node) {
	for _, s := range p.watch.UpSources() {
		if s.Role == cluster.Store {
			stores = append(stores, s.Node)
		}
	}
	return stores
}

// list is the copies of some frames at those of the machines that answer, and the machines that do not.
func (p *Purger) list(
	ctx context.Context, nodes []*cluster.Node, name frame.Series, frames frame.Set,
) (copies []frame.Copy, silent []*cluster.Node) {
	for page := (protocol.Selection{Series: name}); !frames.Empty(); frames = frames.Minus(page.Frames) {
		page.Frames = frames.Lowest(protocol.MaxSelection)
		lists, failed := watch.AskAll(ctx, p.Client, protocol.List, nodes, page)
		silent = append(silent, failed...)
		for _, list := range lists {
			copies = append(copies, list.Value...)
		}
	}
	return copies, silent
}

// withOtherOrigins is those of a store's frames that are hidden, but not with the origins that they have there.
func withOtherOrigins(hidden []inventory.Extent, stored inventory.Extent) (frames frame.Set) {
	i := slices.IndexFunc(hidden, func(e inventory.Extent) bool { return e.Stream == stored.Stream })
	if i < 0 {
		return nil
	}
	for _, in := range stored.Intakes {
		others := in.Frames.Intersect(hidden[i].Frames)
		for _, seen := range hidden[i].Intakes {
			if seen.Origin == in.Origin {
				others = others.Minus(seen.Frames)
			}
		}
		frames = frames.Union(others)
	}
	return frames
}

// twinsAmong leaves out copies with no origin, since to name those is to name any bytes under their names.
func twinsAmong(copies []frame.Copy, d inventory.Deletion) (twins []frame.Copy) {
	named := map[frame.Key][]frame.Sum{}
	for _, c := range copies {
		if d.Names(c) {
			named[c.Key] = append(named[c.Key], c.Sum)
		}
	}
	for _, c := range copies {
		if c.Origin != 0 && !d.Names(c) && slices.Contains(named[c.Key], c.Sum) {
			twins = append(twins, c)
		}
	}
	slices.SortFunc(twins, func(a, b frame.Copy) int { return a.Key.Compare(b.Key) })
	return twins
}
