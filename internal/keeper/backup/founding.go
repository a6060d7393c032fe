package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/timing"
)

var (
	errUnfounded = errors.New("no store or buffer has told this keeper the cluster's incarnation; a new cluster gets " +
		"one once most machines in two locations, a store at each site, and all stores but one have answered")
	errApart = errors.New("the disks are of different incarnations of the cluster; `butterfly status` names them, " +
		"and docs/operations.md says how to choose")
)

// IsNew reports whether a cluster may be founded on the machines' disks.
func (a Archive) IsNew() bool { return watch.AskFounding(a.watch, (*catalog.Founding).IsNew) }

// Found has a new cluster's incarnation stamped on all machines that answer promptly, and on at least one store at
// each site. The others are stamped as keepers watch them.
func (a Archive) Found(ctx context.Context, drawn uint64) error {
	i := inventory.Incarnation(drawn)
	a.watch.TellFounding(func(f *catalog.Founding) {
		if f.IsNew() {
			f.Confirm(i)
		}
	})
	if own, _ := a.Incarnation(drawn); own != drawn {
		return nil // the caller asks too, and learns why
	}
	// The buffers come first, since a stamped store refuses one that knows itself to be of an unfounded cluster.
	for _, role := range []cluster.Role{cluster.Buffer, cluster.Store} {
		briefly, cancel := context.WithTimeout(ctx, watch.Promptly)
		watch.AskAll(briefly, a.Client, protocol.Found, a.Config.Select("", role), i)
		cancel()
	}
	for _, site := range a.Config.Sites {
		if _, err := protocol.Hedge(ctx, a.Config.Select(site, cluster.Store), watch.Promptly,
			func(ctx context.Context, store *cluster.Node) (protocol.Done, error) {
				return protocol.Found.Call(ctx, a.Client, store, i)
			}); err != nil {
			return fmt.Errorf("no store at %s has taken the new cluster's incarnation: %w", site, err)
		}
	}
	return nil
}

// Incarnation is the one that the keeper goes by, once it has heard the ledger's. That is 0 if the ledger has none.
func (a Archive) Incarnation(ofLedger uint64) (own uint64, err error) {
	a.watch.TellFounding(func(f *catalog.Founding) {
		f.HearLedger(inventory.Incarnation(ofLedger))
		switch own = uint64(f.Own()); {
		case own != 0:
		case len(f.OnDisks()) > 0 && !f.Undecided():
			err = errApart
		case ofLedger != 0 && f.IsNew():
			err = results.ErrOtherIncarnation
		default:
			err = errUnfounded
		}
	})
	return own, err
}

// chooseIncarnation refuses a restore while the disks disagree. With join, the operator says that the unstamped
// machines replace ones that a disaster destroyed, so that what they hold belongs to the stamped ones' cluster.
func (rs *Restorer) chooseIncarnation(ctx context.Context, join bool) error {
	found := watch.AskFounding(rs.watch, (*catalog.Founding).OnDisks)
	apart := slices.DeleteFunc(slices.Clone(rs.Config.Now().Nodes), func(n *cluster.Node) bool {
		return !rs.watch.Foreign(n)
	})
	switch decided := watch.AskFounding(rs.watch, (*catalog.Founding).Own).Founded(); {
	case len(apart) == 0, decided && watch.AskFounding(rs.watch, (*catalog.Founding).Offer).Certain:
		return nil
	case len(found) != 1:
		return fmt.Errorf("%w: %w", results.ErrRefused, errApart)
	case !join:
		return fmt.Errorf("%w: machines with empty disks took frames or runs before those with data were back, and %s "+
			"is kept apart. After a disaster, --join makes them one cluster, and runs of one number one run. After a "+
			"wipe, empty the old disks instead", results.ErrRefused, apart[0].Name)
	}
	if err := rs.noteJoin(ctx); err != nil {
		return err
	}
	// The unstamped machines are foreign from now on, until they have been heard with their stamps.
	unstamped := slices.DeleteFunc(watch.AskFounding(rs.watch, (*catalog.Founding).Unfounded), rs.unheard)
	rs.watch.TellFounding(func(f *catalog.Founding) { f.Confirm(found[0]) })
	ctx, cancel := context.WithTimeout(ctx, timing.LedgerSession)
	defer cancel()
	for slices.ContainsFunc(slices.Concat(apart, unstamped), rs.unheard) {
		if !clock.Sleep(ctx, watch.Tick) {
			return errors.New("the machines are joined, and not all have been heard yet; run it again")
		}
	}
	return nil
}

func (rs *Restorer) unheard(n *cluster.Node) bool {
	if rs.watch.Foreign(n) {
		return true
	}
	rs.watch.Lock()
	defer rs.watch.Unlock()
	return !rs.watch.View.Source(n).Up
}
