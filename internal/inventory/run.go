package inventory

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// A RunRecord is the history of one run. Every buffer and store keeps it, and either site
// may change it while they are apart, so each part says how two versions of it are merged.
// Times are Unix milliseconds, and 0 until it happens. They decide only which of two records stands.
type RunRecord struct {
	// Sequence orders runs by when they began. Their numbers cannot, since those are typed. It is 0 until a keeper begins the run.
	Sequence uint64 `cbor:"10,keyasint,omitempty"`
	// Early says that a keeper began the run before it knew of any incarnation, or that the cluster is new, and so could not know
	// whether the number had been used. So the run's copies are compared even once it has settled.
	Early bool `cbor:"16,keyasint,omitempty"`
	// Reused says that a second opening, or the frames which buffers rejected, look like another run's under this number. It is never taken back.
	Reused bool `cbor:"41,keyasint,omitempty"`
	// Forked says that the ledger was restored with a loss while the run existed. An output or a pack may then have a namesake from before.
	Forked bool `cbor:"42,keyasint,omitempty"`
	// Streams are those that the cluster had when the run began, in order.
	Streams []string `cbor:"6,keyasint,omitempty"`
	// Layouts are digests of which buffer took which stream while the run was unsettled: several, if streams moved.
	Layouts []uint64 `cbor:"13,keyasint,omitempty"`

	// The opening. Of two, the earlier stands.
	Opened     int64             `cbor:"1,keyasint,omitempty"`
	Period     time.Duration     `cbor:"2,keyasint,omitempty"`
	Parameters map[string]string `cbor:"3,keyasint,omitempty"`
	// Program and Parameters are the prompt pass's. An empty Program is the default.
	Program string `cbor:"20,keyasint,omitempty"`
	// Keys is the prompt pass's other keys, if it has any, as the JSON of a client.PassSpec. Only keepers read it.
	Keys string `cbor:"22,keyasint,omitempty"`
	// Disputed says that the run was opened twice, with different prompt passes.
	Disputed bool `cbor:"21,keyasint,omitempty"`
	// Unconfirmed says that the run was opened without the ledger, which may therefore have it after runs that were opened later.
	Unconfirmed bool `cbor:"36,keyasint,omitempty"`

	// The end. Frames is the length of every stream, and Settled lets buffers forget names and
	// checksums. They are those of the one among Ends that stands.
	Corrections uint32 `cbor:"11,keyasint,omitempty"`
	Ended       bool   `cbor:"4,keyasint,omitempty"`
	Frames      uint32 `cbor:"5,keyasint,omitempty"`
	Settled     bool   `cbor:"7,keyasint,omitempty"`
	// Ends is all that has been said of the length since the run began, or was found Mixed. It is left out while the fields above say it all.
	Ends []End `cbor:"47,keyasint,omitempty"`
	// Mixed says that an Early run has different bytes under one name: two runs have had its number, and are now one.
	Mixed bool `cbor:"23,keyasint,omitempty"`
	// Unheard are the stores that were silent when the run settled, in order. Their copies may never have been compared with the others.
	Unheard []string `cbor:"31,keyasint,omitempty"`

	// Deletion is a copy of the ledger's. Of two, the later stands.
	Deletion Deletion `cbor:"15,keyasint,omitzero"`
}

// Merge is all that either record says. The order of merges does not matter.
func (r RunRecord) Merge(o RunRecord) RunRecord {
	r.Streams = union(r.Streams, o.Streams)
	r.Layouts = union(r.Layouts, o.Layouts)
	r.Unheard = union(r.Unheard, o.Unheard)
	r.Sequence, r.Early, r.Reused = max(r.Sequence, o.Sequence), r.Early || o.Early, r.Reused || o.Reused
	r.Forked = r.Forked || o.Forked
	differ := r.Program != o.Program || r.Keys != o.Keys || !maps.Equal(r.Parameters, o.Parameters)
	r.Disputed = r.Disputed || o.Disputed || r.Opened != 0 && o.Opened != 0 && differ
	r.Unconfirmed = r.Unconfirmed || o.Unconfirmed
	if o.Opened != 0 && (r.Opened == 0 || compareOpenings(o, r) < 0) {
		r.Opened, r.Period, r.Program, r.Parameters, r.Keys = o.Opened, o.Period, o.Program, o.Parameters, o.Keys
	}
	r = r.mergeEnds(o)
	if o.Deletion.compare(r.Deletion) > 0 {
		r.Deletion = o.Deletion
	}
	return r
}

// Equal reports whether two records say the same.
func (r RunRecord) Equal(o RunRecord) bool {
	return slices.Equal(r.Streams, o.Streams) && slices.Equal(r.Layouts, o.Layouts) && slices.Equal(r.Unheard, o.Unheard) &&
		r.Early == o.Early && r.Reused == o.Reused && r.Forked == o.Forked && r.Sequence == o.Sequence && r.Disputed == o.Disputed && r.Unconfirmed == o.Unconfirmed &&
		compareOpenings(r, o) == 0 && sameEnds(r, o) && r.Deletion.compare(o.Deletion) == 0
}

func compareOpenings(a, b RunRecord) int {
	flat := func(m map[string]string) (pairs []string) {
		for _, name := range slices.Sorted(maps.Keys(m)) {
			pairs = append(pairs, name, m[name])
		}
		return pairs
	}
	order := cmp.Or(cmp.Compare(a.Opened, b.Opened), cmp.Compare(a.Period, b.Period), cmp.Compare(a.Program, b.Program), strings.Compare(a.Keys, b.Keys))
	if order != 0 || maps.Equal(a.Parameters, b.Parameters) { // records are compared at every frame, and nearly always agree
		return order
	}
	return slices.Compare(flat(a.Parameters), flat(b.Parameters))
}

// NeverReceivedByEnd is the reason of the loss records for frames that nothing but the run's present end says should exist. It is
// shown as NeverReceived. Each end has its own, so a correction withdraws those records for good, although records only grow.
func (r RunRecord) NeverReceivedByEnd() Reason {
	corrections := r.Corrections
	if r.Ended && len(r.Ends) > 0 { // a correction that never saw this end leaves its records alone
		corrections = longest(r.Ends).Corrections
	}
	if r.Mixed {
		return Reason(fmt.Sprint(NeverReceived, "_m", corrections))
	}
	return Reason(fmt.Sprint(NeverReceived, "_", corrections))
}

// Deleted reports whether the run is hidden from clients. Its copies may still be there.
func (r RunRecord) Deleted() bool { return r.Deletion.InGrace || r.Purged() }

// Purged reports whether the run is deleted for good. Only late frames are left of it, and its series have no records.
func (r RunRecord) Purged() bool { return r.Deletion.Purged }

// union joins two sorted lists. It leaves both unchanged.
func union[T cmp.Ordered](a, b []T) []T {
	if len(b) == 0 || slices.Equal(a, b) {
		return a
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// CompareBools puts false before true.
func CompareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	}
	return 1
}
