package locate

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// choose picks the one to serve of the wanted copies that a site has. If other bytes were sent under a frame's name,
// that is the content which came first. If nothing but the clocks says which that was, the reader must choose.
func (l *Locator) choose(ctx context.Context, here []Copy, wanted func(frame.Copy) bool) (Copy, error) {
	key, site := here[0].Key, here[0].Store.Location
	listed := l.watch.Snapshot(key.Run).Summary(key.Series()).Conflicts.Has(key.N)
	if !key.Series().Raw() || !listed && len(checksums(here)) == 1 {
		return here[0], nil
	}
	ctx, cancel := context.WithTimeout(ctx, watch.CatchUpWait)
	defer cancel()
	there, silent := l.Find(ctx, protocol.StatRequest{Key: key}, l.watch.Holders(key, l.Config.OtherSite(site)))
	all := slices.Concat(here, only(there, wanted))
	if len(checksums(all)) == 1 && l.watch.RunRecord(key.Run).Deleted() { // the other content was deleted
		return here[0], nil
	}
	var copies []frame.Copy
	for _, c := range all {
		copies = append(copies, c.Copy)
	}
	first, known := frame.FirstContent(copies, len(there) > 0 && silent == nil)
	if !known {
		return Copy{}, wire.Errorf(http.StatusConflict,
			"different bytes were sent as %s, and nothing shows which came first. The stores that answer have %s: "+
				"ask for one with ?checksum=, or `butterfly get --checksum`",
			key, strings.Join(checksums(all), " and "))
	}
	if i := slices.IndexFunc(here, func(c Copy) bool { return c.Sum == first }); i >= 0 {
		return here[i], nil
	}
	return Copy{}, wire.Errorf(http.StatusServiceUnavailable,
		"%s has only the later of the contents that were sent as %s, and of the earlier, %w", site, key, ErrUnderWay)
}

// withChecksum finds the content of a frame that the reader has named, by its Sum or by the checksum of its bytes.
func (l *Locator) withChecksum(r *http.Request, key frame.Key, wanted func(frame.Copy) bool) (Copy, error) {
	sum, err := frame.ParseSum(r.URL.Query().Get("checksum"))
	if err != nil {
		return Copy{}, wire.Errorf(http.StatusBadRequest, "%w", err)
	}
	denied := true
	var sameBytes *Copy // has attributes, and may have a twin that has none
	for _, site := range l.SitesToRead(r) {
		req := protocol.StatRequest{Key: key, Reader: wire.Bearer(r)}
		copies, silent := l.Find(r.Context(), req, l.watch.Holders(key, site))
		for _, c := range only(copies, wanted) {
			if c.Sum == sum {
				return c, nil
			}
			if c.Checksum() == sum && sameBytes == nil {
				sameBytes = &c
			}
		}
		denied = denied && silent == nil && len(copies) > 0
	}
	if sameBytes != nil {
		return *sameBytes, nil
	}
	if denied && !l.outOfReach(key) {
		return Copy{}, wire.Errorf(http.StatusNotFound, "no store has %s with the checksum %s", key, sum)
	}
	return Copy{}, l.explainAbsence(r, key)
}

// outOfReach reports whether a frame has a copy in a buffer, or on a store that is down.
func (l *Locator) outOfReach(key frame.Key) bool {
	view := l.watch.Snapshot(key.Run)
	for _, h := range view.Holders(key.Series()) {
		if !h.Up && h.Good().Has(key.N) {
			return true
		}
	}
	return view.Summary(key.Series()).InBuffer.Has(key.N)
}

func only(copies []Copy, wanted func(frame.Copy) bool) []Copy {
	return slices.DeleteFunc(slices.Clone(copies), func(c Copy) bool { return !wanted(c.Copy) })
}

func checksums(copies []Copy) (sums []string) {
	for _, c := range copies {
		sums = append(sums, c.Sum.String())
	}
	slices.Sort(sums)
	return slices.Compact(sums)
}
