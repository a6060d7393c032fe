package keeper

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/protocol"
)

// proposerGap is how long each keeper leaves a new cluster to the one before it in the cluster file.
// Proposals that cross are safe, but may then need every machine to answer.
const proposerGap = 3 * time.Second

var errForeign = errors.New("it has a disk from before the cluster was wiped")

// checkIncarnation refuses what a source says if its disks are of another incarnation of the
// cluster. While it is not known which is today's, it waits for the other sources to be asked.
func (k *keeper) checkIncarnation(ctx context.Context, source *cluster.Node, u inventory.Update) error {
	for {
		k.censusMu.Lock()
		k.census.HearUpdate(source, u)
		foreign, chosen := k.census.Foreign(source), k.census.Chosen()
		k.censusMu.Unlock()
		switch {
		case foreign:
			return errForeign
		case u.Incarnation == chosen || u.Incarnation == inventory.NoIncarnation:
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

// keepCensus gives a new cluster its incarnation. It has the keeper
// restarted if the incarnation that it went by turns out to be an old one.
func (k *keeper) keepCensus(ctx context.Context) error {
	wait := proposerGap * time.Duration(slices.Index(k.Config.Select("", cluster.Keeper), k.Self))
	for clock.Sleep(ctx, tick) {
		if fromCensus(k, (*catalog.Census).IsNew) {
			if wait -= tick; wait < 0 {
				k.proposeIncarnation(ctx)
			}
		}
		if fromCensus(k, (*catalog.Census).Mistaken) {
			return fmt.Errorf("%w: the machines that answered first had disks from before the cluster was wiped", node.ErrRestart)
		}
	}
	return nil
}

// proposeIncarnation begins whichever the buffers and stores elect. It proposes the one that most of them back already,
// and draws one only if they back none. Otherwise a machine that had missed one proposal would back the next, and split the vote.
func (k *keeper) proposeIncarnation(ctx context.Context) {
	propose := func(i inventory.Incarnation) []inventory.Incarnation {
		ctx, cancel := context.WithTimeout(ctx, secondLocationWait)
		defer cancel()
		return askAll(ctx, k.Client, protocol.Propose, fromCensus(k, (*catalog.Census).Sources), i)
	}
	proposal := max(inventory.Incarnation(rand.Uint64()), inventory.MixedIncarnations+1)
	backers := map[inventory.Incarnation]int{}
	for _, i := range propose(inventory.NoIncarnation) { // which binds nobody
		if backers[i]++; i != inventory.NoIncarnation && backers[i] > backers[proposal] {
			proposal = i
		}
	}
	backed := propose(proposal)
	k.censusMu.Lock()
	defer k.censusMu.Unlock()
	k.census.Bootstrap(k.census.Elected(backed))
}

// awaitsFirstLedger reports whether this keeper began the cluster's incarnation, and has read no ledger since.
// A machine that is silent then has nothing of this incarnation that the others lack, and need not be waited for.
func (k *keeper) awaitsFirstLedger() bool {
	return fromCensus(k, (*catalog.Census).Founded) && !k.resultDB.Loaded()
}
