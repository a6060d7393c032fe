package locate

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// onlyArchived is the frames that an archive has, and no store. here is those of them in this site's archive.
func (l *Locator) onlyArchived(name frame.Series) (all, here frame.Set) {
	sum := l.watch.Snapshot(name.Run).Summary(name)
	all = sum.ArchivedHere.Union(sum.ArchivedThere).Minus(sum.Here).Minus(sum.There)
	return all, all.Intersect(sum.ArchivedHere)
}

func errArchived(key frame.Key) error {
	return wire.Errorf(http.StatusConflict,
		"%s is archived, and in no store: `butterfly run recall %d` brings it back", key, key.Run)
}

// archivedCopies describes those of some frames that are only in an archive, in order.
func (l *Locator) archivedCopies(ctx context.Context, name frame.Series, frames frame.Set) ([]frame.Copy, error) {
	all, here := l.onlyArchived(name)
	if frames = frames.Intersect(all); frames.Empty() {
		return nil, nil
	}
	if elsewhere := frames.Minus(here); !elsewhere.Empty() {
		return nil, errArchived(name.At(elsewhere[0].From))
	}
	if err := wire.Reserve(ctx, int64(here.Len())*copyMemory); err != nil {
		return nil, err
	}
	copies, err := l.Archived(ctx, name)
	if errors.Is(err, bundle.ErrNoManifest) {
		return nil, errArchived(name.At(frames[0].From))
	} else if err != nil {
		return nil, wire.Errorf(http.StatusServiceUnavailable,
			"%s is archived, and its list cannot be read: %v", name, err)
	}
	slices.SortFunc(copies, func(a, b frame.Copy) int { return a.Key.Compare(b.Key) })
	return slices.DeleteFunc(copies, func(c frame.Copy) bool { return !frames.Has(c.Key.N) }), nil
}

func (l *Locator) evicted(key frame.Key) bool {
	return l.watch.Snapshot(key.Run).Evicted(key.Series(), l.Self.Location).Has(key.N)
}

// unmatched reports whether all of a site's copies of a frame may have other bytes than it has evicted under that name.
// Once that is known to be so, they are a conflict.
func (l *Locator) unmatched(site string, copies []Copy) bool {
	key := copies[0].Key
	view := l.watch.Snapshot(key.Run)
	archived, there := view.Archived(key.Series())
	if site != l.Self.Location {
		archived = there
	}
	return !slices.ContainsFunc(copies, func(c Copy) bool { return !archived.Disowns(c.Copy) }) &&
		!view.Summary(key.Series()).Conflicts.Has(key.N)
}
