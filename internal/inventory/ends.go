package inventory

import (
	"cmp"
	"slices"
)

// Either site may end a run, correct the end or withdraw it while they are apart. So a record lists every length that the run was
// given. A correction withdraws the ends that it saw, and no others. Of the rest the longest stands, since it hides no gap.
// A reopening hides none either, so the run is open if it has had no end since its last correction.

// An End is one length that a run was given. The same length after as many corrections is the same End, whichever
// keeper took it. So a request that two keepers have carried out is withdrawn once.
type End struct {
	Frames uint32 `cbor:"1,keyasint,omitempty"`
	// Corrections is the record's, when this end was made.
	Corrections uint32 `cbor:"2,keyasint,omitempty"`

	Settled   bool `cbor:"3,keyasint,omitempty"`
	Withdrawn bool `cbor:"4,keyasint,omitempty"`
	// Unlisted says that it follows corrections by a build that kept no list. It replaces every end with fewer Corrections.
	Unlisted bool `cbor:"5,keyasint,omitempty"`
}

// compare puts the shorter first. It is 0 for two versions of one End.
func (e End) compare(o End) int {
	return cmp.Or(cmp.Compare(e.Frames, o.Frames), cmp.Compare(e.Corrections, o.Corrections))
}

// longest is the last of an ordered list that is not withdrawn. There must be one.
func longest(ends []End) *End {
	i := len(ends) - 1
	for i > 0 && ends[i].Withdrawn {
		i--
	}
	return &ends[i]
}

// ends is a copy of the record's list, also if that was left out.
func (r RunRecord) ends() []End {
	ends := slices.Clone(r.Ends)
	if r.Ended {
		if len(ends) == 0 {
			ends = []End{{Frames: r.Frames, Corrections: r.Corrections, Unlisted: r.Corrections > 0}}
		}
		longest(ends).Settled = r.Settled
	}
	return ends
}

// withEnds is the record with the given list, which may be in any order and have several versions of an End.
func (r RunRecord) withEnds(all []End) RunRecord {
	slices.SortFunc(all, End.compare)
	var listedFrom uint32
	for _, e := range all {
		if e.Unlisted {
			listedFrom = max(listedFrom, e.Corrections)
		}
	}
	r.Ends, r.Ended, r.Frames, r.Settled = nil, false, 0, false
	for _, e := range all {
		if last := len(r.Ends) - 1; last >= 0 && r.Ends[last].compare(e) == 0 {
			was := &r.Ends[last]
			was.Settled, was.Withdrawn, was.Unlisted = was.Settled || e.Settled, was.Withdrawn || e.Withdrawn, was.Unlisted || e.Unlisted
		} else if e.Corrections >= listedFrom {
			r.Ends = append(r.Ends, e)
		}
		r.Ended = r.Ended || e.Corrections == r.Corrections
	}
	if r.Ended {
		r.Frames, r.Settled = longest(r.Ends).Frames, longest(r.Ends).Settled
		if len(r.Ends) == 1 {
			r.Ends = nil
		}
	}
	return r
}

// mergeEnds is r with all that either record says of the run's length.
func (r RunRecord) mergeEnds(o RunRecord) RunRecord {
	if sameEnds(r, o) || r.Mixed && !o.Mixed {
		return r
	}
	if o.Mixed && !r.Mixed {
		r = r.AsMixed()
	}
	all := append(r.ends(), o.ends()...)
	r.Corrections = max(r.Corrections, o.Corrections)
	return r.withEnds(all)
}

func sameEnds(a, b RunRecord) bool {
	same := a.Mixed == b.Mixed && a.Corrections == b.Corrections && a.Ended == b.Ended && a.Frames == b.Frames && a.Settled == b.Settled
	return same && (slices.Equal(a.Ends, b.Ends) || slices.Equal(a.ends(), b.ends()))
}

// WithEnd is the record of the run ended with the given length, in place of any earlier end.
func (r RunRecord) WithEnd(frames uint32) RunRecord {
	if r.Ended && r.Frames == frames {
		return r
	}
	r = r.WithoutEnd()
	return r.withEnds(append(r.withdrawnEnds(), End{Frames: frames, Corrections: r.Corrections}))
}

// WithoutEnd is the record with its end withdrawn.
func (r RunRecord) WithoutEnd() RunRecord {
	if !r.Ended {
		return r
	}
	withdrawn := r.withdrawnEnds()
	r.Corrections++
	return r.withEnds(withdrawn)
}

func (r RunRecord) withdrawnEnds() []End {
	ends := r.ends()
	for i := range ends {
		ends[i].Withdrawn = true
	}
	return ends
}

// AsMixed is the record of a run that has been found Mixed. Its end is withdrawn, since that may be the
// other run's. Corrections count anew, so that a site which finds out late does not withdraw a new end.
func (r RunRecord) AsMixed() RunRecord {
	r.Mixed, r.Corrections = true, 0
	return r.withEnds(nil)
}

// EndVersion grows whenever the run is ended, corrected or reopened.
func (r RunRecord) EndVersion() uint64 {
	version := 2 * uint64(r.Corrections)
	if r.Ended {
		version++
	}
	if r.Mixed {
		version += 1 << 33
	}
	return version
}
