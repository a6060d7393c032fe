package upkeep

import (
	"context"
	"maps"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

const (
	recordBatch = 4096
	// Only a loss is urgent in an output's record: the ledger names the rest. Recorded
	// as they came, outputs were a third of all that keepers heard.
	recordOutputsEvery = 4 * time.Second
)

// A recorder has the site's stores, and the buffers, keep what the view has concluded. Like
// repair, it works from what they should have minus what they say they have.
type recorder struct {
	due     map[frame.Series]struct{} // series whose record one of them may lack
	writing map[noteKind]bool         // one Note at a time of each
	later   map[frame.Series]struct{} // see recordOutputsEvery
	laterAt time.Time
}

// A noteKind keeps runs' records apart from series' records, which a full store may refuse over and over.
type noteKind struct {
	to     *cluster.Node
	series bool
}

func newRecorder() recorder {
	return recorder{due: map[frame.Series]struct{}{}, later: map[frame.Series]struct{}{}, writing: map[noteKind]bool{}}
}

// mustRecord notes that a series' record may have changed. The caller holds the view's lock.
func (u *Service) mustRecord(name frame.Series) {
	if name.Raw() || len(u.view.Record(name).Losses) > 0 {
		u.recorder.due[name] = struct{}{}
	} else {
		u.recorder.later[name] = struct{}{}
	}
}

// Record writes the series' records that are due. The caller holds the view's lock.
func (u *Service) Record(ctx context.Context) {
	stores := u.watch.UpStores(u.Config.Select(u.Self.Location, cluster.Store))
	if len(stores) == 0 {
		// What this site's stores last said may not have reached all of its keepers, so the other site's stores keep
		// the records.
		stores = u.watch.UpStores(u.Config.Select(u.Config.OtherSite(u.Self.Location), cluster.Store))
	}
	if r := &u.recorder; time.Now().After(r.laterAt) {
		maps.Copy(r.due, r.later)
		r.later, r.laterAt = map[frame.Series]struct{}{}, time.Now().Add(recordOutputsEvery)
	}
	batches, sizes := map[*cluster.Node][]inventory.SeriesRecord{}, map[*cluster.Node]int{}
	for name := range u.recorder.due {
		lacking := u.view.Lacking(name, stores)
		for _, store := range lacking {
			if !u.recorder.writing[noteKind{store, true}] && len(batches[store]) < recordBatch &&
				sizes[store] < inventory.PageBytes {
				record := inventory.SeriesRecord{Series: name, Record: u.view.RecordFor(store.Role, name)}
				batches[store] = append(batches[store], record)
				sizes[store] += record.Size()
			}
		}
		if len(lacking) == 0 || !u.watch.Mine(name) {
			delete(u.recorder.due, name)
		}
	}
	for store, batch := range batches {
		u.note(ctx, store, inventory.Records{Series: batch})
	}
}

// note sends records in the background. The caller holds the view's lock.
func (u *Service) note(ctx context.Context, to *cluster.Node, records inventory.Records) {
	kind := noteKind{to, len(records.Series) > 0}
	u.recorder.writing[kind] = true
	u.watch.Background.Go(func() {
		if _, err := protocol.Note.Call(ctx, u.Client, to, records); err != nil {
			clock.Sleep(ctx, protocol.Redial)
		}
		u.watch.Inspect(func(*catalog.View) { delete(u.recorder.writing, kind) })
	})
}
