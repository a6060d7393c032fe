package catalog

import (
	"maps"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/inventory"
)

// A Founding is what a keeper knows of its cluster's incarnation. The ledger draws and records that. But a catalog is
// due with no ledger too, so until the keeper has read one it goes by the stamps on the disks, if they leave no doubt.
type Founding struct {
	sources      []*cluster.Node
	stamps       map[*cluster.Node]stamp // of each machine that has been asked
	foreignDisks map[*cluster.Node][]string

	own      inventory.Incarnation // what the view is made of; it may be Unfounded
	certain  bool
	mistaken bool
	// spreading says that the keeper took own while two locations answered, so that their machines are being stamped.
	spreading bool
}

// A stamp is a machine's last word on its incarnation.
type stamp struct {
	incarnation inventory.Incarnation
	boot        uint64
	silent      bool
}

// NewFounding makes a Founding that has heard nobody.
func NewFounding(config *cluster.Config) *Founding {
	return &Founding{
		sources: slices.Concat(config.Select("", cluster.Store), config.Select("", cluster.Buffer)),
		stamps:  map[*cluster.Node]stamp{}, foreignDisks: map[*cluster.Node][]string{},
	}
}

// Hear notes a machine's answer. One with no disk in service cannot tell whether its disks are empty.
func (f *Founding) Hear(n *cluster.Node, u inventory.Update) {
	before := f.stamps[n]
	f.foreignDisks[n] = u.Gauges.ForeignDisks
	f.note(n, stamp{u.Incarnation, u.Boot, u.Incarnation == inventory.NoIncarnation && u.Gauges.Diskless()})
	// Only a keeper that is certain can have stamped a running machine that held something.
	stamped := before.incarnation == inventory.Unfounded && before.boot == u.Boot && u.Incarnation.Founded()
	if stamped && !f.certain {
		f.Confirm(u.Incarnation)
	}
}

// Miss notes that a machine did not answer.
func (f *Founding) Miss(n *cluster.Node) {
	last := f.stamps[n]
	last.silent = true
	f.note(n, last)
}

func (f *Founding) note(n *cluster.Node, s stamp) {
	if before, asked := f.stamps[n]; asked && before == s || !slices.Contains(f.sources, n) {
		return
	}
	f.stamps[n] = s
	if s.incarnation.Founded() && len(f.mostlyAt(s.incarnation)) >= 2 {
		f.Confirm(s.incarnation)
	}
	if !f.certain && f.allAsked() {
		f.goByDisks()
	}
}

// goByDisks takes the only incarnation in sight. But unstamped machines that hold something in two locations have
// worked as a cluster of their own. Whether that followed a wipe or a disaster, only the operator can say.
func (f *Founding) goByDisks() {
	unfounded := f.unfoundedAt()
	switch found := f.OnDisks(); {
	case len(found) == 1 && (f.spreading || len(unfounded) < 2 && f.atReadout(found[0])):
		f.goBy(found[0])
	case f.own == inventory.Unfounded, len(unfounded) >= 2, len(unfounded) == 1 && len(found) == 0:
		f.goBy(inventory.Unfounded)
	case len(found) == 1:
		f.goBy(found[0])
	case len(found) > 1:
		f.goBy(inventory.NoIncarnation)
	}
}

// unfoundedAt is the locations that have an Unfounded machine.
func (f *Founding) unfoundedAt() map[string]bool {
	locations := map[string]bool{}
	for n, s := range f.stamps {
		if s.incarnation == inventory.Unfounded {
			locations[n.Location] = true
		}
	}
	return locations
}

// Unfounded lists the machines that hold something, and have no stamp.
func (f *Founding) Unfounded() []*cluster.Node {
	return slices.DeleteFunc(slices.Clone(f.sources), func(n *cluster.Node) bool {
		return f.stamps[n].incarnation != inventory.Unfounded
	})
}

func (f *Founding) goBy(i inventory.Incarnation) {
	switch {
	case f.own == i:
	case f.own.Founded():
		f.mistaken = true
	default:
		f.own, f.spreading = i, i.Founded() && f.twoLocationsAnswer()
	}
}

// Confirm says which incarnation is the cluster's. What unstamped machines hold becomes part of it.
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

// mostlyAt lists the locations in which most machines have an incarnation.
func (f *Founding) mostlyAt(i inventory.Incarnation) []string {
	return f.mostly(func(s stamp) bool { return s.incarnation == i })
}

// atReadout reports whether most buffers have an incarnation. Unstamped stores have then had their frames from it.
func (f *Founding) atReadout(i inventory.Incarnation) bool {
	return slices.Contains(f.mostlyAt(i), cluster.Readout)
}

func (f *Founding) mostly(test func(stamp) bool) (locations []string) {
	lead := map[string]int{}
	for _, n := range f.sources {
		if test(f.stamps[n]) {
			lead[n.Location]++
		} else {
			lead[n.Location]--
		}
	}
	for location, by := range lead {
		if by > 0 {
			locations = append(locations, location)
		}
	}
	return locations
}

// IsNew reports whether a cluster may be founded: no disk is stamped, most machines in two locations answer, and at
// most one store is silent. An earlier cluster had a store at each site, so added machines cannot pass for a new one.
// Nor may the silent store be its site's only one, since it may have all that the others have lost.
func (f *Founding) IsNew() bool {
	var silent []*cluster.Node
	answers := map[string]bool{} // by site: one of its stores does
	for n, s := range f.stamps {
		switch {
		case s.incarnation.Conflicts(inventory.Unfounded):
			return false
		case n.Role != cluster.Store:
		case s.silent:
			silent = append(silent, n)
		default:
			answers[n.Location] = true
		}
	}
	enough := len(silent) == 0 || len(silent) == 1 && answers[silent[0].Location]
	return !f.own.Founded() && f.allAsked() && enough && f.twoLocationsAnswer()
}

func (f *Founding) twoLocationsAnswer() bool {
	return len(f.mostly(func(s stamp) bool { return !s.silent })) >= 2
}

// Own is the incarnation that this keeper goes by, or none.
func (f *Founding) Own() inventory.Incarnation {
	if f.own.Founded() {
		return f.own
	}
	return inventory.NoIncarnation
}

// Offer is what to tell buffers and stores.
func (f *Founding) Offer() inventory.Offer {
	certain := f.certain
	switch {
	case f.mistaken:
		return inventory.Offer{}
	case f.own == inventory.Unfounded:
		certain = len(f.mostlyAt(f.own)) >= 2
	case !certain && f.own.Founded():
		certain = f.atReadout(f.own) && len(f.unfoundedAt()) > 0 // so that an old buffer alone is not vouched for
	}
	return inventory.Offer{Incarnation: f.own, Certain: certain}
}

// Mistaken reports that the view is of an incarnation that may not be the cluster's. The keeper must then forget it.
func (f *Founding) Mistaken() bool { return f.mistaken }

// Undecided reports that no machine that holds something is to be believed yet. Either more must be asked, or empty
// ones must be stamped first, since the records that the keeper would give them would make them Unfounded.
func (f *Founding) Undecided() bool {
	if f.own == inventory.NoIncarnation {
		return !f.allAsked()
	}
	return f.own.Founded() && !f.certain && !f.mistaken && slices.ContainsFunc(f.sources, func(n *cluster.Node) bool {
		s, asked := f.stamps[n]
		return asked && !s.silent && s.incarnation == inventory.NoIncarnation
	})
}

// Foreign reports whether a machine, when last heard, held something that may be of another incarnation.
func (f *Founding) Foreign(n *cluster.Node) bool {
	i := f.stamps[n].incarnation
	return i != inventory.NoIncarnation && i != f.own && (f.own != inventory.NoIncarnation || f.allAsked())
}

// ForeignDisks lists the directories that make a machine Foreign, if it knows them.
func (f *Founding) ForeignDisks(n *cluster.Node) []string { return f.foreignDisks[n] }
