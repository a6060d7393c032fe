package watch

import (
	"context"
	"errors"
	"fmt"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/node"
)

var errForeign = errors.New("it has a disk of another incarnation of the cluster")

// checkIncarnation refuses what a source says if its disks are of another incarnation of the
// cluster. While it is not known which is today's, it waits for the other sources to be asked.
func (w *Watcher) checkIncarnation(ctx context.Context, source *cluster.Node, u inventory.Update) error {
	w.TellFounding(func(f *catalog.Founding) { f.Hear(source, u) })
	for u.Incarnation != inventory.NoIncarnation && AskFounding(w, (*catalog.Founding).Undecided) {
		if !clock.Sleep(ctx, Tick/5) {
			return ctx.Err()
		}
	}
	if w.Foreign(source) {
		return errForeign
	}
	return nil
}

// AskFounding asks about the cluster's incarnation, with a method such as (*catalog.Founding).Offer.
func AskFounding[T any](w *Watcher, ask func(*catalog.Founding) T) T {
	w.foundingMu.Lock()
	defer w.foundingMu.Unlock()
	return ask(w.founding)
}

// TellFounding passes on news of the cluster's incarnation.
func (w *Watcher) TellFounding(tell func(*catalog.Founding)) {
	w.foundingMu.Lock()
	defer w.foundingMu.Unlock()
	tell(w.founding)
}

// incarnation is the one that this keeper goes by.
func (w *Watcher) incarnation() inventory.Incarnation { return AskFounding(w, (*catalog.Founding).Own) }

// Foreign reports whether a machine's disks are of another incarnation of the cluster.
func (w *Watcher) Foreign(source *cluster.Node) bool {
	return AskFounding(w, func(f *catalog.Founding) bool { return f.Foreign(source) })
}

// ForeignDisks lists the directories that make a machine Foreign, if it knows them.
func (w *Watcher) ForeignDisks(source *cluster.Node) []string {
	return AskFounding(w, func(f *catalog.Founding) []string { return f.ForeignDisks(source) })
}

// restartIfMistaken has the keeper restarted if its view turns out to be of another incarnation.
func (w *Watcher) restartIfMistaken(ctx context.Context) error {
	for clock.Tick(ctx, Tick) {
		if AskFounding(w, (*catalog.Founding).Mistaken) {
			return fmt.Errorf("%w: the machines that answered first are of another incarnation than the rest",
				node.ErrRestart)
		}
	}
	return nil
}
