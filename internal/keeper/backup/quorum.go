package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// quorum is how many stores must have a backup before what is in it is shown. A restore is whole if fewer stores than
// that may have lost theirs. It is two where a dark site and one more dead store leave that many.
func quorum(config *cluster.Live) int {
	for _, site := range config.Sites {
		draining := func(n *cluster.Node) bool { return n.Now().Draining }
		if len(slices.DeleteFunc(slices.Clone(config.Select(site, cluster.Store)), draining)) < 3 {
			return 1
		}
	}
	return 2
}

// Quorum is how many stores have each backup.
func (a Archive) Quorum() int { return quorum(a.Config) }

// PutBackup deals the stores into two lists, this site's first, and has one store of each list take the backup.
// It needs no time limit: a call fails by itself once its store is silent, or that store's disks make no progress.
func (a Archive) PutBackup(ctx context.Context, b *results.Backup) error {
	data, marks := b.Bytes(), b.Shown().Bytes()
	put := func(stores []*cluster.Node) (*cluster.Node, error) {
		return protocol.Hedge(ctx, stores, watch.Promptly,
			func(ctx context.Context, store *cluster.Node) (*cluster.Node, error) {
				return store, protocol.PutBackup(ctx, a.Client, store, b.Number, data, marks)
			})
	}
	stores := a.watch.UpStores(slices.Concat(
		a.Config.Select(a.Self.Location, cluster.Store),
		a.Config.Select(a.Config.OtherSite(a.Self.Location), cluster.Store),
	))
	var lists [2][]*cluster.Node
	for i, store := range stores {
		lists[i%2] = append(lists[i%2], store)
	}
	var takers [2]*cluster.Node
	var failures [2]error
	var puts sync.WaitGroup
	for i, list := range lists {
		puts.Go(func() { takers[i], failures[i] = put(list) })
	}
	puts.Wait()
	taken, err := slices.Index(failures[:], nil), errors.Join(failures[:]...)
	switch {
	case err == nil:
		return nil
	case taken < 0:
		return fmt.Errorf("no store of either site takes it, and the last to be asked said: %w", err)
	case quorum(a.Config) == 1:
		return nil
	}
	rest := slices.DeleteFunc(slices.Clone(lists[taken]), func(n *cluster.Node) bool { return n == takers[taken] })
	if _, err := put(rest); err != nil {
		return errors.Join(failures[1-taken], err)
	}
	return nil
}

// Enlist gives the stores that are not enlisted some marks, which it asks for only once it has seen those stores.
func (a Archive) Enlist(ctx context.Context, marks func() results.Marks) {
	boots := map[*cluster.Node]uint64{}
	for _, s := range a.watch.Sources() {
		if s.Up && s.Gauges.Unenlisted && !s.Gauges.Diskless() {
			boots[s.Node] = s.Boot()
		}
	}
	if len(boots) == 0 {
		return
	}
	reached := marks()
	if reached == nil {
		return
	}
	var calls sync.WaitGroup
	for _, store := range a.Config.Select("", cluster.Store) {
		if e := (protocol.Enlistment{Boot: boots[store], Marks: reached.Bytes()}); e.Boot != 0 {
			calls.Go(func() { _, _ = protocol.Enlist.Call(ctx, a.Client, store, e) }) // a failure is tried again
		}
	}
	calls.Wait()
}
