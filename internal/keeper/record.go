package keeper

import (
	"bytes"
	"context"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

const (
	recordBatch = 4096
	// Only a loss is urgent in an output's record: the ledger names the rest. Recorded
	// as they came, outputs were a third of all that keepers heard.
	recordOutputsEvery = 4 * time.Second

	// secondLocationWait is how long opening or ending a run waits for a second
	// location, once one machine has the record.
	secondLocationWait = time.Second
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

// mustRecord notes that a series' record may have changed. The caller holds mu.
func (k *keeper) mustRecord(name frame.Series) {
	if name.Raw() || len(k.view.Record(name).Losses) > 0 {
		k.recorder.due[name] = struct{}{}
	} else {
		k.recorder.later[name] = struct{}{}
	}
}

// record writes the series' records that are due. The caller holds mu.
func (k *keeper) record(ctx context.Context) {
	stores := k.mailbox.upStores(k.Config.Select(k.Self.Location, cluster.Store))
	if len(stores) == 0 {
		// What this site's stores last said may not have reached all of its keepers, so the other site's stores keep the records.
		stores = k.mailbox.upStores(k.Config.Select(k.Config.OtherSite(k.Self.Location), cluster.Store))
	}
	if r := &k.recorder; time.Now().After(r.laterAt) {
		maps.Copy(r.due, r.later)
		r.later, r.laterAt = map[frame.Series]struct{}{}, time.Now().Add(recordOutputsEvery)
	}
	batches, sizes := map[*cluster.Node][]inventory.SeriesRecord{}, map[*cluster.Node]int{}
	for name := range k.recorder.due {
		lacking := k.view.Lacking(name, stores)
		for _, store := range lacking {
			if !k.recorder.writing[noteKind{store, true}] && len(batches[store]) < recordBatch && sizes[store] < inventory.PageBytes {
				record := inventory.SeriesRecord{Series: name, Record: k.view.Record(name)}
				batches[store] = append(batches[store], record)
				sizes[store] += record.Size()
			}
		}
		if len(lacking) == 0 || !k.mine(name) {
			delete(k.recorder.due, name)
		}
	}
	for store, batch := range batches {
		k.note(ctx, store, inventory.Records{Series: batch})
	}
}

// note sends records in the background. The caller holds mu.
func (k *keeper) note(ctx context.Context, to *cluster.Node, records inventory.Records) {
	kind := noteKind{to, len(records.Series) > 0}
	k.recorder.writing[kind] = true
	k.tasks.Go(func() {
		if _, err := protocol.Note.Call(ctx, k.Client, to, records); err != nil {
			clock.Sleep(ctx, protocol.Redial)
		}
		k.mu.Lock()
		defer k.mu.Unlock()
		delete(k.recorder.writing, kind)
	})
}

// spreadRuns begins and settles runs, and sends their records to the buffers and stores that lack them.
func (k *keeper) spreadRuns(ctx context.Context) {
	for clock.Sleep(ctx, choreEvery) {
		k.change(func() {
			if !k.current() || !k.mindsRuns() {
				return
			}
			k.view.BeginAndSettleRuns(fromCensus(k, (*catalog.Census).Blind), k.auditor.Compared)
			for _, s := range k.view.Sources() {
				if s.Up && (s.Role == cluster.Buffer || s.Location == k.Self.Location) && !k.recorder.writing[noteKind{s.Node, false}] {
					if lacks := k.view.Unrecorded(s); !lacks.Empty() {
						k.note(ctx, s.Node, lacks)
					}
				}
			}
		})
	}
}

// recordRun makes a run's record durable: in two locations if they can be reached,
// and in any case on one machine. It needs no ledger, so a run can begin in an outage.
func (k *keeper) recordRun(ctx context.Context, run uint64, record inventory.RunRecord) error {
	_, err := k.spreadRun(ctx, run, record)
	return err
}

// spreadRun is recordRun, and also reports whether a second location has the record.
func (k *keeper) spreadRun(ctx context.Context, run uint64, record inventory.RunRecord) (heardElsewhere bool, _ error) {
	records := inventory.Records{Runs: map[uint64]inventory.RunRecord{run: record}}
	sources := slices.DeleteFunc(slices.Clone(k.view.Sources()), func(s *catalog.Source) bool { return k.foreign(s.Node) })
	locations := k.inTwoLocations(ctx, sources, func(n *cluster.Node) error {
		_, err := protocol.Note.Call(k.life, k.Client, n, records)
		return err
	})
	if locations == 0 {
		return false, wire.Errorf(http.StatusServiceUnavailable, "no store or buffer could record run %d", run)
	}
	k.change(func() { k.view.MergeRun(run, record) })
	return locations > 1, nil
}

// refreshed guards a request that changes a run's record. It first reads the record from two locations, if
// they answer. So it builds on a change that another keeper has just acknowledged, and this one has not yet heard of.
// With `connected` it refuses if they do not answer.
func (k *keeper) refreshed(answer handler) handler {
	return func(w http.ResponseWriter, r *http.Request, t target) error {
		readAhead(r)
		// connected=true keeps a change from a site that is cut off; there is no gain to measure. It is off because such a site must still open and
		// end runs. Send it on a first round of keepers, as the clients do. See journal/bug-207-keeper-behind.md.
		if k.readRun(r.Context(), t.Run) < 2 && r.URL.Query().Get("connected") == "true" {
			return wire.Errorf(http.StatusServiceUnavailable, "the other site might not hear of it from this keeper: %v", errCutOff)
		}
		if err := k.refuseDeleted(r, t); err != nil {
			return err
		}
		return answer(w, r, t)
	}
}

// readAhead takes in a short body. Only behind the body does the server see that a client has hung up.
func readAhead(r *http.Request) {
	const short = 1024
	start, _ := io.ReadAll(io.LimitReader(r.Body, short)) // the handler meets the error again
	r.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(bytes.NewReader(start), r.Body), r.Body}
}

// readRun merges a run's record from two locations into the view. It returns the number of locations that answered,
// but those of a keeper that is not informed count as one.
func (k *keeper) readRun(ctx context.Context, run uint64) int {
	return k.readRunFrom(ctx, run, k.upSources())
}

func (k *keeper) readRunFrom(ctx context.Context, run uint64, sources []*catalog.Source) int {
	req := protocol.RunRequest{Run: run, Incarnation: k.incarnation()}
	locations := k.inTwoLocations(ctx, sources, func(n *cluster.Node) error {
		record, err := protocol.ReadRun.Call(ctx, k.Client, n, req)
		if !record.Equal(inventory.RunRecord{}) {
			k.change(func() { k.view.MergeRun(run, record) })
		}
		return err
	})
	if !k.informed() {
		return min(locations, 1)
	}
	return locations
}

// upSources lists the buffers and stores that answer.
func (k *keeper) upSources() []*catalog.Source {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(k.view.Sources()), func(s *catalog.Source) bool { return !s.Up })
}

// inTwoLocations makes a call to every source, and waits until one has succeeded in each of two locations, or
// for secondLocationWait after the first. It returns the number of locations. The other calls go on.
func (k *keeper) inTwoLocations(ctx context.Context, sources []*catalog.Source, call func(*cluster.Node) error) int {
	ended := make(chan string, len(sources)) // the location, or "" for a failure
	for _, s := range sources {
		k.tasks.Go(func() {
			location := s.Location
			if call(s.Node) != nil {
				location = ""
			}
			ended <- location
		})
	}
	locations := map[string]bool{}
	var enough <-chan time.Time
	for left := len(sources); left > 0 && len(locations) < 2; left-- {
		select {
		case location := <-ended:
			if location != "" && !locations[location] {
				locations[location], enough = true, time.After(secondLocationWait)
			}
		case <-enough:
			return len(locations)
		case <-ctx.Done():
			return len(locations)
		}
	}
	return len(locations)
}

// recall tells a buffer a page of the history of its streams.
func (k *keeper) recall(ctx context.Context, from wire.Peer, req protocol.RecallRequest) (protocol.Recalled, error) {
	if err := await(ctx, k.viewReady); err != nil {
		return protocol.Recalled{}, err
	}
	if req.Incarnation.Conflicts(k.incarnation()) {
		return protocol.Recalled{}, wire.Errorf(http.StatusConflict, "%s or this keeper goes by a disk from before the cluster was wiped", from.Name)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	var page protocol.Recalled
	page.Records, page.Before = k.view.History(k.Config.Node(from.Name).Streams, req.Before)
	return page, nil
}
