package catalog

import (
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
)

// A site's archive counts as a part of that site. What it has is never called lost, and what the site has evicted is
// not owed to it.

// Archived is what each site's archive has of a series.
func (v *Facts) Archived(name frame.Series) (here, there inventory.Archived) {
	if r := v.runs[name.Run]; r != nil && name.Raw() && r.record.Retention.Archived != nil && !r.record.Purged() {
		bySite := r.record.Retention.Archived
		at := func(site string) inventory.Archived {
			a := bySite[site][name.Stream]
			if v.gaveUpArchive(site) {
				a.Lacks, a.Astray = a.Frames, nil
			}
			return a
		}
		return at(v.site), at(v.OtherSite())
	}
	return here, there
}

// gaveUpArchive reports whether the map has no archive at a site. Settings that stand in for the map's do not count.
func (v *Facts) gaveUpArchive(site string) bool {
	return v.config.Retention.Archives[site] == nil && !v.config.Origin().Unwarranted && !v.lacksMap()
}

// noteArchives amends a summary, and returns all that the archives may have. A copy that turns up under an evicted
// name does not count, since it may have other bytes. Once that is on record as a conflict, the frame is not evicted.
func (v *Facts) noteArchives(name frame.Series, sum *Summary, outOfReach frame.Set) frame.Set {
	here, there := v.Archived(name)
	if here.Frames.Empty() && there.Frames.Empty() {
		return nil
	}
	sum.EvictedHere, sum.EvictedThere = here.Dropped().Minus(sum.Conflicts), there.Dropped().Minus(sum.Conflicts)
	sum.Here, sum.There = sum.Here.Minus(sum.EvictedHere), sum.There.Minus(sum.EvictedThere)
	onDisk := sum.Here.Union(sum.There)
	sum.ArchivedHere = sum.EvictedHere.Union(here.Has().Minus(onDisk))
	sum.ArchivedThere = sum.EvictedThere.Union(there.Has().Minus(onDisk))
	kept := sum.KeptHere().Union(sum.KeptThere()).Union(sum.InBuffer).Union(outOfReach)
	if sum.Vanished = here.Lacks.Union(there.Lacks).Minus(kept); !sum.Vanished.Empty() {
		sum.Vanished = sum.Vanished.Minus(v.Presumed(name, v.site)).Minus(v.Presumed(name, v.OtherSite()))
	}
	sum.inArchive = here.Has().Union(there.Has())
	return here.MayHave().Union(there.MayHave())
}

// KeptHere is the frames that this site does not lack.
func (s *Summary) KeptHere() frame.Set { return s.Here.Union(s.ArchivedHere) }

// KeptThere is the frames that the other site does not lack.
func (s *Summary) KeptThere() frame.Set { return s.There.Union(s.ArchivedThere) }

// Evicted is the frames of which a site's stores are to have no copy.
func (v *Facts) Evicted(name frame.Series, site string) frame.Set {
	switch here, there := v.Archived(name); {
	case site == v.site && here.Evicted:
		return v.Summary(name).EvictedHere
	case site != v.site && there.Evicted:
		return v.Summary(name).EvictedThere
	}
	return nil
}

// Unmatched is the names under which this site's stores may have other bytes than it has evicted.
func (v *Facts) Unmatched(name frame.Series) frame.Set {
	here, _ := v.Archived(name)
	return here.Dropped().Union(here.Returning.Minus(here.Lacks))
}
