package keeper

import (
	"context"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/link"
	"github.com/halcyon-daq/butterfly/internal/protocol"
)

// auditAfter is how long a series must have been still before its copies are compared.
const auditAfter = 2 * time.Second

// audit looks for different bytes under one name. Inventories name frames and not
// their checksums, so a buffer that had forgotten a name, and took it a second time,
// can leave two stores that seem to agree. Once a series is still, they compare digests.
func (k *keeper) audit(ctx context.Context) {
	for clock.Sleep(ctx, choreEvery) {
		due := map[frame.Series][]catalog.Holder{}
		k.mu.Lock()
		for name, changed := range k.audits {
			if time.Since(changed) > auditAfter {
				delete(k.audits, name)
				due[name] = slices.DeleteFunc(slices.Clone(k.view.Holders(name)), func(h catalog.Holder) bool { return h.Role != cluster.Store })
			}
		}
		k.mu.Unlock()

		for name, holders := range due {
			if err := k.compareAll(ctx, name, holders); err != nil {
				k.mu.Lock()
				k.audits[name] = time.Now()
				k.mu.Unlock()
			}
		}
	}
}

// mayDiffer reports whether a series is worth an audit. One of a settled run is so only
// if a buffer has taken a frame anew, or if it has a conflict, of which repair copies just one side,
// or if the run is Early: what settled may then be an earlier use of its number, on disks that have come back since.
// The caller holds mu.
func (k *keeper) mayDiffer(name frame.Series) bool {
	run, _ := k.view.Run(name.Run)
	return name.Raw() && (!run.Settled || run.Early || slices.ContainsFunc(k.view.Holders(name), func(h catalog.Holder) bool {
		return !h.Doubled.Empty() || h.Role == cluster.Buffer && !h.Good().Empty()
	}))
}

// compareAll makes each of this site's holders compare with every other holder.
func (k *keeper) compareAll(ctx context.Context, name frame.Series, holders []catalog.Holder) error {
	for _, ours := range holders {
		for _, other := range holders {
			if ours.Location != k.Self.Location || ours.Draining || ours.Node == other.Node {
				continue
			}
			for both := ours.Marked[frame.Primary].Intersect(other.Good()); !both.Empty(); {
				page := both.Lowest(protocol.MaxSelection)
				if err := k.compare(ctx, protocol.Selection{Series: name, Frames: page}, ours.Node, other.Node); err != nil {
					return err
				}
				both = both.Minus(page)
			}
		}
	}
	return nil
}

// compare has one store take whatever bytes another has under the same names.
// The store then has both, and reports the frame as doubled.
func (k *keeper) compare(ctx context.Context, frames protocol.Selection, ours, other *cluster.Node) error {
	mine, err := protocol.Digest.Call(ctx, k.Client, ours, frames)
	if err != nil {
		return err
	}
	if theirs, err := protocol.Digest.Call(ctx, k.Client, other, frames); err != nil || theirs == mine {
		return err
	}
	copies, err := protocol.List.Call(ctx, k.Client, other, frames)
	if err != nil {
		return err
	}
	for _, c := range copies {
		take := protocol.TakeRequest{Key: c.Key, Sum: c.Sum, Size: c.Size, From: other.Name, Mark: frame.Primary, Rank: link.Backfill}
		if _, err := protocol.Take.Call(ctx, k.Client, ours, take); err != nil {
			return err
		}
	}
	return nil
}
