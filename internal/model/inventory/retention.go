package inventory

import (
	"maps"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Retention is the part of a run's record that says what the sites' archives have, and what must stay on disk.
type Retention struct {
	// Pinned keeps the run from being evicted. PinVersion counts the commands that have set it.
	Pinned     bool   `cbor:"1,keyasint,omitempty"`
	PinVersion uint64 `cbor:"2,keyasint,omitempty"`
	// Recalled has the number of each stream's last recall, which is above those of all runs' earlier ones.
	Recalled map[string]int64 `cbor:"3,keyasint,omitempty"`
	// Archived is by site, and then by stream.
	Archived map[string]map[string]Archived `cbor:"4,keyasint,omitempty"`
	// Outputs has, under SITE/PASS, a checksum of the state in which that site has copied all of a pass's outputs.
	Outputs map[string]int `cbor:"5,keyasint,omitempty"`
	// Scrubbed says when each site began its last whole check of the run in its archive, in Unix milliseconds.
	Scrubbed map[string]int64 `cbor:"6,keyasint,omitempty"`
	// Reread says when each site began the last such check that read every file back.
	Reread map[string]int64 `cbor:"7,keyasint,omitempty"`
}

// Archived is what one site has copied of one stream to its archive.
type Archived struct {
	Frames frame.Set `cbor:"1,keyasint"`
	// Manifest is the checksum of the file in the archive that lists their bundles.
	Manifest frame.Sum `cbor:"2,keyasint"`
	// Evicted says that the archive was proven to have them, and that the site's stores need not.
	Evicted bool `cbor:"3,keyasint,omitempty"`
	// FrameSize is the mean, which says how much room a recall needs.
	FrameSize int64 `cbor:"4,keyasint"`
	// Spent is the stream's Recalled when it was last evicted. That recall does not bring it back again.
	Spent int64 `cbor:"5,keyasint,omitempty"`
	// Lacks is those of the Frames that the archive was since found to lack. They may yet turn up there again.
	Lacks frame.Set `cbor:"6,keyasint,omitempty"`
	// Place is a checksum of the address at which the archive was last looked at.
	Place uint32 `cbor:"7,keyasint,omitempty"`
	// Identity is that of the archive which was then found there.
	Identity uint64 `cbor:"8,keyasint,omitempty"`
	// Read says that every bundle which that archive Has was read back from it, and that none has been lost since.
	Read bool `cbor:"9,keyasint,omitempty"`
	// Extent names the very copies in the bundles. An earlier release's record lacks it until it is audited.
	Extent *Extent `cbor:"10,keyasint,omitempty"`
	// Returning is the frames whose eviction is withdrawn, and whose copies have yet to be compared with the manifest.
	Returning frame.Set `cbor:"11,keyasint,omitempty"`
	// Described is a checksum of what the bundles say besides their frames: the run's description, and the losses.
	Described uint32 `cbor:"12,keyasint,omitempty"`
	// Astray is those of the Lacks that went with the manifest, the address or the identity. They may be sound.
	Astray frame.Set `cbor:"13,keyasint,omitempty"`
	// FromTape is when the archive's tape had given back every bundle that it Has, in Unix milliseconds, or is 0.
	FromTape int64 `cbor:"14,keyasint,omitempty"`
	// Generation counts the times that the bundles may have been replaced. A reading counts only within one.
	Generation uint32 `cbor:"15,keyasint,omitempty"`
}

// AwaitsTape reports whether the archive has frames that its tape has yet to give back.
func (a Archived) AwaitsTape() bool { return a.FromTape == 0 && !a.Has().Empty() }

// Renew notes that some of the bundles are new, so that the tape must give them back.
func (a *Archived) Renew() { a.FromTape, a.Generation = 0, a.Generation+1 }

// Exists reports whether the stream was copied at all. One that lost every frame has a bundle too.
func (a Archived) Exists() bool { return a.Manifest != frame.Sum{} }

// Disowns reports whether a copy has turned up under an evicted name, and may have other bytes than the archive.
func (a Archived) Disowns(c frame.Copy) bool {
	return (a.Evicted || a.Returning.Has(c.Key.N)) && a.Has().Has(c.Key.N) &&
		(a.Extent == nil || !named([]Extent{*a.Extent}, c))
}

// Has is the frames that the archive is taken to have.
func (a Archived) Has() frame.Set { return a.Frames.Minus(a.Lacks) }

// MayHave is the frames that the archive which was given them has not denied.
func (a Archived) MayHave() frame.Set { return a.Has().Union(a.Astray) }

// Dropped is the frames that are evicted.
func (a Archived) Dropped() frame.Set {
	if !a.Evicted {
		return nil
	}
	return a.Has()
}

// With is a copy in which some of a site's streams are as given.
func (r Retention) With(site string, changed map[string]Archived) Retention {
	sites, streams := map[string]map[string]Archived{}, map[string]Archived{}
	maps.Copy(sites, r.Archived)
	maps.Copy(streams, r.Archived[site])
	maps.Copy(streams, changed)
	sites[site], r.Archived = streams, sites
	return r
}

// Extents names all the copies that the archives were given.
func (r Retention) Extents() (extents []Extent) {
	for _, streams := range r.Archived {
		for _, a := range streams {
			if a.Extent != nil && !a.Frames.Empty() {
				extents = append(extents, *a.Extent)
			}
		}
	}
	return extents
}

// Evicts reports whether any frame is evicted.
func (r Retention) Evicts() bool {
	for _, streams := range r.Archived {
		for _, a := range streams {
			if a.Evicted {
				return true
			}
		}
	}
	return false
}

func (r Retention) size() (size int) {
	if r.PinVersion > 0 || r.Recalled != nil || r.Archived != nil || r.Outputs != nil {
		size = 6 * numberBytes
	}
	for pass := range r.Outputs {
		size += 2*numberBytes + len(pass)
	}
	for stream := range r.Recalled {
		size += 2*numberBytes + len(stream)
	}
	for site, streams := range r.Archived {
		size += 6*numberBytes + 3*len(site)
		for stream, a := range streams {
			size += 15*numberBytes + len(stream) + len(a.Manifest)
			size += rangeBytes * (len(a.Frames) + len(a.Lacks) + len(a.Returning) + len(a.Astray))
		}
	}
	for _, e := range r.Extents() {
		size += 6*numberBytes + len(e.Stream) + rangeBytes*(len(e.Frames)+len(e.Doubled))
		for _, in := range e.Intakes {
			size += 3*numberBytes + rangeBytes*len(in.Frames)
		}
	}
	return size
}
