package httpapi

import (
	"bytes"
	"encoding/json"
	"net/http"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/request"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// A live run changes hundreds of times a second, hundreds of physicists ask for its catalog, and after
// a link has been slow that is megabytes. So readers share a snapshot. It is always one that
// was begun after they asked, since an older one might lack what another keeper has told them.
const (
	// After making a snapshot, the keeper rests for restFactor times as long as that
	// took, which is next to nothing for a small one, and at most for maxRest.
	restFactor = 4
	maxRest    = 250 * time.Millisecond
	// maxSnapshotAge is how long its bytes are used again if only its as_of would be new.
	maxSnapshotAge = time.Second

	compressAbove = 64 << 10
)

// An encodedCatalog is one version of a run's catalog, ready to send.
type encodedCatalog struct {
	version        uint64
	made           time.Time
	plain, gzipped []byte
}

// A catalogSnapshot answers all the readers who ask before it has begun.
type catalogSnapshot struct {
	begun bool          // guarded by API.mu
	done  chan struct{} // closed once the rest is set

	encodedCatalog
	err    error
	rested time.Time // when the next may begin
}

// getCatalog answers for a run that the site has not heard of, too: it knows of no frame, as of then.
func (a *API) getCatalog(w http.ResponseWriter, r *http.Request, t request.Target) error {
	e := a.catalogSnapshot(t.Run)
	if e.err != nil {
		return e.err
	}
	// A slow reader keeps its snapshot alive, while others are made.
	if _, err := wire.Share(
		r.Context(),
		&e.plain[0],
		int64(len(e.plain)+len(e.gzipped)),
		func() bool { return true },
	); err != nil {
		return err
	}
	body := e.plain
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Vary", "Accept-Encoding")
	if e.gzipped != nil && strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
		body = e.gzipped
		w.Header().Set("Content-Encoding", "gzip")
	}
	_, err := w.Write(body)
	return err
}

// catalogSnapshot waits for the next snapshot of a run's catalog. The first reader to want it makes it.
func (a *API) catalogSnapshot(run uint64) *catalogSnapshot {
	_, version := a.watch.Snapshot(run).Run(run)
	a.mu.Lock()
	last := a.catalogs[run]
	if last != nil && !last.begun {
		a.mu.Unlock()
		<-last.done
		return last
	}
	next := &catalogSnapshot{done: make(chan struct{})}
	defer close(next.done)
	if version != 0 { // or readers could fill the map with runs that never were
		a.catalogs[run] = next
	}
	a.mu.Unlock()

	if last != nil {
		<-last.done
		time.Sleep(time.Until(last.rested))
		next.encodedCatalog = last.encodedCatalog
	}
	a.mu.Lock()
	next.begun = true
	a.mu.Unlock()
	began := time.Now()
	if next.err = a.watch.CatchUpWithPeers(a.watch.Life, run); next.err == nil {
		next.encodedCatalog, next.err = a.encodeCatalog(run, next.encodedCatalog)
	}
	next.rested = time.Now().Add(min(restFactor*time.Since(began), maxRest))
	return next
}

// encodeCatalog encodes a run's catalog as it is now, unless the last encoding will do.
func (a *API) encodeCatalog(run uint64, last encodedCatalog) (e encodedCatalog, err error) {
	var view *catalog.Facts
	var asOf time.Time
	a.watch.Inspect(func(v *catalog.View) { view, asOf = v.Snapshot(run), v.AsOf(run) })
	record, version := view.Run(run)
	if version == last.version && time.Since(last.made) < maxSnapshotAge {
		return last, nil
	}
	e = encodedCatalog{version: version, made: time.Now()}
	c := client.Catalog{
		Site: a.Self.Location, Run: run, AsOf: wallTime(asOf), Ended: record.Ended, Settled: view.Settled(run),
		Streams: []client.StreamCatalog{},
	}
	c.Awaited, _ = view.Awaited(run)
	for _, name := range view.RawSeries(run) {
		c.Streams = append(c.Streams, view.Stream(name))
	}
	if e.plain, err = json.Marshal(c); err != nil {
		return last, err
	}
	if e.plain = append(e.plain, '\n'); len(e.plain) > compressAbove {
		e.gzipped = compress(e.plain)
	}
	return e, nil
}

// compress cannot fail: the level is valid, and the writer is memory.
func compress(plain []byte) []byte {
	var out bytes.Buffer
	w, _ := gzip.NewWriterLevel(&out, gzip.BestSpeed)
	_, _ = w.Write(plain)
	_ = w.Close()
	return out.Bytes()
}

// wallTime turns one of this process's instants into a time for others to read. "Never" is 1970.
func wallTime(t time.Time) time.Time {
	if t.IsZero() {
		return time.Unix(0, 0).UTC()
	}
	return clock.Now().Add(-time.Since(t)).UTC().Truncate(time.Millisecond)
}
