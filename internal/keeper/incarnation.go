package keeper

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/node"
)

var errForeign = errors.New("it has a disk from before the cluster was wiped")

// checkIncarnation refuses what a source says if its disks are of another incarnation of the
// cluster. While it is not known which is today's, it waits for the other sources to be asked.
func (k *keeper) checkIncarnation(ctx context.Context, source *cluster.Node, said inventory.Incarnation) error {
	for {
		k.censusMu.Lock()
		k.census.Hear(source, said)
		foreign, chosen := k.census.Foreign(source), k.census.Chosen()
		k.censusMu.Unlock()
		switch {
		case foreign:
			return errForeign
		case said == chosen || said == inventory.NoIncarnation:
			return nil
		case !clock.Sleep(ctx, tick/5):
			return ctx.Err()
		}
	}
}

// fromCensus asks the census a question, such as (*catalog.Census).Offer.
func fromCensus[T any](k *keeper, ask func(*catalog.Census) T) T {
	k.censusMu.Lock()
	defer k.censusMu.Unlock()
	return ask(k.census)
}

// incarnation is the one that this keeper goes by.
func (k *keeper) incarnation() inventory.Incarnation { return fromCensus(k, (*catalog.Census).Chosen) }

func (k *keeper) foreign(source *cluster.Node) bool {
	return fromCensus(k, func(c *catalog.Census) bool { return c.Foreign(source) })
}

func (k *keeper) missInCensus(source *cluster.Node) {
	k.censusMu.Lock()
	defer k.censusMu.Unlock()
	k.census.Miss(source)
}

// keepCensus draws the incarnation of a new cluster, if this is the first keeper in the cluster
// file. It has the keeper restarted if the incarnation that it went by turns out to be an old one.
func (k *keeper) keepCensus(ctx context.Context) error {
	first := k.Config.Select("", cluster.Keeper)[0] == k.Self
	for clock.Sleep(ctx, tick) {
		k.censusMu.Lock()
		if first {
			k.census.Bootstrap(rand.Uint64())
		}
		mistaken := k.census.Mistaken()
		k.censusMu.Unlock()
		if mistaken {
			return fmt.Errorf("%w: the machines that answered first had disks from before the cluster was wiped", node.ErrRestart)
		}
	}
	return nil
}
