package resultdb

import (
	"bytes"
	"context"
	"errors"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
)

// ErrMapChanged says that another map has taken the place of the one that was to be replaced.
var ErrMapChanged = errors.New("the cluster's map has changed meanwhile")

// MapChanged tells the DB of a keeper at a site which other keepers there are, and when a result is late.
func (db *DB) MapChanged(config *cluster.Config, site string) {
	db.deadline.Store(config.Deadline.Milliseconds())
	db.mu.Lock()
	defer db.mu.Unlock()
	db.core.SetOtherSite(cluster.Names(config.Select(config.OtherSite(site), cluster.Keeper))...)
	db.core.SetNeighbours(cluster.Names(config.Select(site, cluster.Keeper))...)
}

// ClusterMap is the cluster's map as the ledger stores it, or is empty. The caller must not change it.
func (db *DB) ClusterMap() []byte { return read(db, (*results.Core).ClusterMap).Value }

// SwapClusterMap replaces the cluster's map, if it is still the old one. It does not wait for a backup: every node is
// about to keep the map, and the map may be all that can make room for a backup.
// A premise may refuse the map for what the runs' records say. The map is written only if none has changed since.
func (db *DB) SwapClusterMap(ctx context.Context, old, next []byte, premises ...func() error) error {
	for {
		db.mu.Lock()
		stored, t, problem := db.core.ClusterMap().Value, db.core.SetClusterMap(next), db.problem()
		db.mu.Unlock()
		switch {
		case bytes.Equal(stored, next):
			return nil
		case !bytes.Equal(stored, old):
			return ErrMapChanged
		case problem != nil:
			return problem
		}
		for _, premise := range premises {
			t.If = append(t.If, read(db, (*results.Core).RunsAsMirrored))
			if err := premise(); err != nil {
				return err
			}
		}
		if done, _, err := db.writeAndSee(ctx, *t, writeTimeout); done {
			return nil
		} else if !clock.Sleep(ctx, results.Tick) {
			return errors.Join(err, ctx.Err())
		}
	}
}
