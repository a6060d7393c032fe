package catalog

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// ErrFounded refuses to found a cluster where there is one already.
var ErrFounded = errors.New("the cluster has been founded already")

// A Founding is what a keeper knows of its cluster's incarnation. `butterfly cluster create` records that in the
// ledger. But a catalog is due with no ledger too, so until the keeper has read one it goes by the stamps on the disks,
// if they agree. A disk with no stamp is a new disk of the cluster, and never the beginning of another.
type Founding struct {
	sources      []*cluster.Node
	stamps       map[*cluster.Node]stamp // of each machine that has been asked
	foreignDisks map[*cluster.Node][]string

	own      inventory.Incarnation // what the view is made of
	certain  bool
	mistaken bool
}

// A stamp is a machine's last word on its incarnation.
type stamp struct {
	incarnation inventory.Incarnation
	// unread says that the machine is silent, or has a disk that it cannot read, which may have any stamp.
	unread bool
}

// NewFounding makes a Founding that has heard nobody.
func NewFounding(config *cluster.Config) *Founding {
	return &Founding{
		sources: slices.Concat(config.Select("", cluster.Store), config.Select("", cluster.Buffer)),
		stamps:  map[*cluster.Node]stamp{}, foreignDisks: map[*cluster.Node][]string{},
	}
}

// Hear notes a machine's answer.
func (f *Founding) Hear(n *cluster.Node, u inventory.Update) {
	f.foreignDisks[n] = u.Gauges.ForeignDisks
	f.note(n, stamp{u.Incarnation, len(u.Gauges.DisksOut) > 0})
}

// Miss notes that a machine did not answer.
func (f *Founding) Miss(n *cluster.Node) { f.note(n, stamp{f.stamps[n].incarnation, true}) }

func (f *Founding) note(n *cluster.Node, s stamp) {
	if before, asked := f.stamps[n]; asked && before == s || !slices.Contains(f.sources, n) {
		return
	}
	f.stamps[n] = s
	if s.incarnation.Founded() && f.locationsMostlyOf(s.incarnation) >= 2 {
		f.Confirm(s.incarnation)
	}
	if f.certain || !f.allAsked() {
		return
	}
	switch found := f.OnDisks(); {
	case len(found) == 1:
		f.goBy(found[0])
	case len(found) > 1:
		f.goBy(inventory.NoIncarnation)
	}
}

func (f *Founding) goBy(i inventory.Incarnation) {
	if f.own == inventory.NoIncarnation {
		f.own = i
	}
	f.mistaken = f.mistaken || f.own != i
}

// Confirm says which incarnation is the cluster's.
func (f *Founding) Confirm(i inventory.Incarnation) {
	f.goBy(i)
	f.certain = !f.mistaken
}

// HearLedger confirms a ledger's incarnation, unless no disk has it or most have another: the ledger is then the one
// that missed a wipe.
func (f *Founding) HearLedger(i inventory.Incarnation) {
	if !f.certain && f.allAsked() && slices.Contains(f.OnDisks(), i) {
		f.Confirm(i)
	}
}

// SetMachines names the buffers and stores of a new map.
func (f *Founding) SetMachines(machines []*cluster.Node) {
	f.sources = machines
	maps.DeleteFunc(f.stamps, func(n *cluster.Node, _ stamp) bool { return !slices.Contains(machines, n) })
}

func (f *Founding) allAsked() bool { return len(f.stamps) == len(f.sources) }

// OnDisks lists the incarnations that machines are stamped with.
func (f *Founding) OnDisks() (found []inventory.Incarnation) {
	for _, n := range f.sources {
		if i := f.stamps[n].incarnation; i.Founded() && !slices.Contains(found, i) {
			found = append(found, i)
		}
	}
	return found
}

// locationsMostlyOf counts the locations in which most machines have an incarnation.
func (f *Founding) locationsMostlyOf(i inventory.Incarnation) (count int) {
	lead := map[string]int{}
	for _, n := range f.sources {
		if f.stamps[n].incarnation == i {
			lead[n.Location]++
		} else {
			lead[n.Location]--
		}
	}
	for _, by := range lead {
		if by > 0 {
			count++
		}
	}
	return count
}

// MayFound says why the cluster cannot be founded with an incarnation. Every buffer and store must have answered that
// none of its disks has another, so that no machine can miss a wipe, and no disaster's survivor is left behind.
func (f *Founding) MayFound(i inventory.Incarnation) error {
	var unread []string
	for _, n := range f.sources {
		switch s, asked := f.stamps[n]; {
		case s.incarnation != inventory.NoIncarnation && s.incarnation != i:
			return fmt.Errorf("%w: the disks of %s belong to it", ErrFounded, n.Name)
		case !asked || s.unread:
			unread = append(unread, n.Name)
		}
	}
	switch {
	case f.own.Conflicts(i):
		return fmt.Errorf("%w: this keeper has been running in it", ErrFounded)
	case len(unread) > 0:
		return fmt.Errorf("every buffer and store must answer that it is empty, and these are silent or have a disk "+
			"out of service: %s", strings.Join(unread, ", "))
	}
	return nil
}

// IsNew reports whether every buffer and store answers, and no disk has been stamped.
func (f *Founding) IsNew() bool {
	return f.own == inventory.NoIncarnation && f.MayFound(inventory.NoIncarnation) == nil
}

// Own is the incarnation that this keeper goes by, or none.
func (f *Founding) Own() inventory.Incarnation { return f.own }

// Problem says why the keeper goes by no incarnation. It can then know nothing of the cluster's runs.
func (f *Founding) Problem() error {
	switch {
	case f.own.Founded():
		return nil
	case len(f.OnDisks()) > 1:
		return errors.New("the disks are of different incarnations of the cluster; `butterfly status` names them, " +
			"and docs/operations.md says how to choose")
	}
	return inventory.ErrUnfounded
}

// Offer is what to tell buffers and stores.
func (f *Founding) Offer() inventory.Offer {
	if f.mistaken {
		return inventory.Offer{}
	}
	return inventory.Offer{Incarnation: f.own, Certain: f.certain}
}

// Mistaken reports that the view is of an incarnation that may not be the cluster's. The keeper must then forget it.
func (f *Founding) Mistaken() bool { return f.mistaken }

// Undecided reports that no stamped machine is to be believed until the others have been asked.
func (f *Founding) Undecided() bool { return f.own == inventory.NoIncarnation && !f.allAsked() }

// Foreign reports whether a machine, when last heard, had a stamp that may be of another incarnation.
func (f *Founding) Foreign(n *cluster.Node) bool {
	i := f.stamps[n].incarnation
	return i != inventory.NoIncarnation && i != f.own && !f.Undecided()
}

// ForeignDisks lists the directories that make a machine Foreign, if it knows them.
func (f *Founding) ForeignDisks(n *cluster.Node) []string { return f.foreignDisks[n] }
