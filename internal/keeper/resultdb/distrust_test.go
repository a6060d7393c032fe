package resultdb_test

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func madeBy(n uint32, worker string, serial int64) results.Result {
	r := attempt(n, "first")
	r.Worker, r.Serial = worker, serial
	return r
}

// covered is the frames whose results are distrusted.
func (k *resultDB) covered(t *testing.T) (frames frame.Set) {
	listed, _ := k.list(t, "")
	for _, r := range listed {
		for _, d := range k.Distrusts(series.Run, series.Pass) {
			if d.Covers(&r) {
				frames = frames.With(r.Key.N)
			}
		}
	}
	return frames
}

// Bugs 910 and 928. The certificate with the serial 5 is revoked, and that with 6 is its successor.
func TestADistrustCoversARevokedCertificatesResultsWheneverTheyAreCommitted(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k, other := b.keeper("a"), b.keeper("b")
	for n, worker := range []string{"w", "w/job", "w2"} {
		k.commit(t, madeBy(uint32(n), worker, 6))
	}
	distrustFirst := func(txn results.Txn) bool {
		if strings.Contains(txn.Then[0].Key, "/log/") {
			d := results.Distrust{Worker: "w", Revoked: map[string]int64{"w": 5}}
			retry(t, func() error { return k.Distrust(t.Context(), d) })
		}
		return false
	}
	other.link.write.Store(&distrustFirst)
	_, err := other.Commit(t.Context(), madeBy(3, "w", 5))
	eventually(t, fmt.Sprint("a commit that was sent lands, though it gave ", err), func() bool {
		return k.done().Has(3)
	})
	other.link.write.Store(nil)
	if _, err := k.Commit(t.Context(), madeBy(4, "w/job", 5)); !errors.Is(err, results.ErrDistrusted) {
		t.Fatalf("a later commit gives %v", err)
	}
	retry(t, func() error {
		return k.Distrust(t.Context(), results.Distrust{Worker: "w2", Run: new(series.Run + 1)})
	})
	k.commit(t, madeBy(4, "w", 6))
	if got := k.covered(t).String(); got != "0-1,3" {
		t.Errorf("the distrust covers the frames %s", got)
	}
}

// Bug 804. A restored ledger counts its revisions from the start again.
func TestPlacesAndDistrustsKeepTheirOrderThroughPacksAndARestore(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k := b.keeper("a")
	k.fill(t, frame.Span(0, 30))
	b.drained()
	k.commit(t, madeBy(30, "w", 6))
	retry(t, func() error { return k.Distrust(t.Context(), results.Distrust{Worker: "w"}) })
	k.commit(t, madeBy(31, "w", 6))
	k.list(t, "") // which waits for their backup
	k.stop()
	b.lose()

	k = b.open("one that remembers nothing")
	k.refuses(t)
	_, err := b.restore(t, k, results.Evidence{})
	check(t, err)
	late := madeBy(32, "w", 6)
	late.Committed -= 3_600_000
	k.commit(t, late)
	listed, _ := k.list(t, "")
	byPlace := func(a, b results.Result) int { return cmp.Compare(a.Place, b.Place) }
	if !slices.IsSortedFunc(listed, byPlace) || listed[0].Place == 0 || listed[31].Place == listed[32].Place {
		t.Errorf("the places are not in the order of the commits: %+v", listed)
	}
	if got := k.covered(t).String(); got != "0-30" {
		t.Errorf("the distrust covers the frames %s", got)
	}
}

// Bug 2229. The first ledger gets further than the second.
func TestADistrustKeepsItsPlaceThroughASecondRestore(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	k := b.keeper("a")
	loseAndRestore := func(next string) {
		retry(t, func() error { return k.AwaitBackup(t.Context()) })
		k.stop()
		b.lose()
		k = b.open(next)
		k.refuses(t)
		_, err := b.restore(t, k, results.Evidence{})
		check(t, err)
	}
	k.fill(t, frame.Span(0, 30))
	b.drained()
	k.commit(t, madeBy(30, "w", 6))
	loseAndRestore("b")
	k.commit(t, madeBy(31, "w", 6))
	retry(t, func() error { return k.Distrust(t.Context(), results.Distrust{Worker: "w"}) })
	k.commit(t, madeBy(32, "w", 6))
	loseAndRestore("c")
	k.commit(t, madeBy(33, "w", 6))
	if got := k.covered(t).String(); got != "0-31" {
		t.Errorf("the distrust covers the frames %s", got)
	}
}
