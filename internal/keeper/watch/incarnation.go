package watch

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
func (w *Watcher) checkIncarnation(ctx context.Context, source *cluster.Node, u inventory.Update) error {
	for {
		w.censusMu.Lock()
		w.census.HearUpdate(source, u)
		foreign, chosen := w.census.Foreign(source), w.census.Chosen()
		w.censusMu.Unlock()
		switch {
		case foreign:
			return errForeign
		case u.Incarnation == chosen || u.Incarnation == inventory.NoIncarnation:
			return nil
		case !clock.Sleep(ctx, Tick/5):
			return ctx.Err()
		}
	}
}

// FromCensus asks the census a question, such as (*catalog.Census).Offer.
func FromCensus[T any](w *Watcher, ask func(*catalog.Census) T) T {
	w.censusMu.Lock()
	defer w.censusMu.Unlock()
	return ask(w.census)
}

// incarnation is the one that this keeper goes by.
func (w *Watcher) incarnation() inventory.Incarnation { return FromCensus(w, (*catalog.Census).Chosen) }

// Foreign reports whether a machine's disks are of another incarnation of the cluster.
func (w *Watcher) Foreign(source *cluster.Node) bool {
	return FromCensus(w, func(c *catalog.Census) bool { return c.Foreign(source) })
}

func (w *Watcher) missInCensus(source *cluster.Node) {
	w.censusMu.Lock()
	defer w.censusMu.Unlock()
	w.census.Miss(source)
}

// keepCensus gives a new cluster its incarnation. It has the keeper
// restarted if the incarnation that it went by turns out to be an old one.
func (w *Watcher) keepCensus(ctx context.Context) error {
	wait := proposerGap * time.Duration(slices.Index(w.Config.Select("", cluster.Keeper), w.Self))
	for clock.Sleep(ctx, Tick) {
		if FromCensus(w, (*catalog.Census).IsNew) {
			if wait -= Tick; wait < 0 {
				w.proposeIncarnation(ctx)
			}
		}
		if FromCensus(w, (*catalog.Census).Mistaken) {
			return fmt.Errorf("%w: the machines that answered first had disks from before the cluster was wiped",
				node.ErrRestart)
		}
	}
	return nil
}

// proposeIncarnation begins whichever the buffers and stores elect. It proposes the one that most of them back already,
// and draws one only if they back none. Otherwise a machine that had missed one proposal would back the next, and split
// the vote.
func (w *Watcher) proposeIncarnation(ctx context.Context) {
	propose := func(i inventory.Incarnation) []inventory.Incarnation {
		ctx, cancel := context.WithTimeout(ctx, SecondLocationWait)
		defer cancel()
		sources := FromCensus(w, (*catalog.Census).Sources)
		answers, _ := AskAll(ctx, w.Client, protocol.Propose, sources, i)
		backed := make([]inventory.Incarnation, len(sources)) // a silent machine backs none
		for _, answer := range answers {
			backed[slices.Index(sources, answer.Node)] = answer.Value
		}
		return backed
	}
	proposal := max(inventory.Incarnation(rand.Uint64()), inventory.MixedIncarnations+1)
	backers := map[inventory.Incarnation]int{}
	for _, i := range propose(inventory.NoIncarnation) { // which binds nobody
		if backers[i]++; i != inventory.NoIncarnation && backers[i] > backers[proposal] {
			proposal = i
		}
	}
	backed := propose(proposal)
	w.censusMu.Lock()
	defer w.censusMu.Unlock()
	w.census.Bootstrap(w.census.Elected(backed))
}

// AwaitsFirstLedger reports whether this keeper began the cluster's incarnation, and has read no ledger since.
// A machine that is silent then has nothing of this incarnation that the others lack, and need not be waited for.
func (w *Watcher) AwaitsFirstLedger() bool {
	return FromCensus(w, (*catalog.Census).Founded) && !w.db.Loaded()
}
