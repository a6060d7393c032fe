package backup

import (
	"context"
	"fmt"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// Found has a new cluster's incarnation stamped on at least one store at each site, unless the disks have another.
// The other machines are stamped as keepers watch them.
func (a Archive) Found(ctx context.Context, drawn uint64) error {
	i := inventory.Incarnation(drawn)
	a.watch.TellFounding(func(f *catalog.Founding) {
		if len(f.OnDisks()) == 0 {
			f.Confirm(i)
		}
	})
	if own, _ := a.Incarnation(drawn); own != drawn {
		return nil // the caller asks too, and learns why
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
		own, err = uint64(f.Own()), f.Problem()
	})
	return own, err
}
