package keeper

import (
	"bytes"
	"encoding/json"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/inventory"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
)

// A live run changes hundreds of times a second, hundreds of physicists ask for its catalog, and after
// a link has been slow that is megabytes. So readers share a snapshot, which says how old it is.
const (
	// A snapshot that is out of date is served for reuseFactor times as long as it took
	// to make, which is next to nothing for a small one, and at most for maxReuse.
	reuseFactor = 10
	maxReuse    = 250 * time.Millisecond
	// maxSnapshotAge is how long it is served if only its as_of would be new.
	maxSnapshotAge = time.Second

	compressAbove = 64 << 10
)

// A catalogSnapshot is one run's catalog at one moment, encoded and ready to send.
type catalogSnapshot struct {
	version        uint64
	end            runEnd
	made           time.Time
	reuse          time.Duration
	plain, gzipped []byte
}

// A runEnd is what a client may just have changed, and so must see at once.
type runEnd struct {
	ended  bool
	frames uint32
}

func endOf(record inventory.RunRecord) runEnd { return runEnd{record.Ended, record.Frames} }

type catalogCache struct {
	making sync.Mutex
	latest atomic.Pointer[catalogSnapshot]
}

// getCatalog answers for a run that the site has not heard of, too: it knows of no frame, as of then.
func (k *keeper) getCatalog(w http.ResponseWriter, r *http.Request, t target) error {
	e, err := k.catalogSnapshot(t.Run)
	if err != nil {
		return err
	}
	body := e.plain
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Vary", "Accept-Encoding")
	if e.gzipped != nil && strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
		body = e.gzipped
		w.Header().Set("Content-Encoding", "gzip")
	}
	_, err = w.Write(body)
	return err
}

// catalogSnapshot returns the cached snapshot of a run's catalog if it is recent enough, and otherwise makes the next.
func (k *keeper) catalogSnapshot(run uint64) (*catalogSnapshot, error) {
	k.mu.Lock()
	record, version := k.view.Run(run)
	if k.catalogs[run] == nil && version != 0 {
		k.catalogs[run] = &catalogCache{}
	}
	cache := k.catalogs[run]
	k.mu.Unlock()
	if cache == nil {
		return k.makeSnapshot(run)
	}

	asked := time.Now()
	latest := func(grace time.Duration) *catalogSnapshot {
		if e := cache.latest.Load(); e != nil && e.end == endOf(record) {
			if age := asked.Sub(e.made); age < e.reuse+grace || e.version >= version && age < maxSnapshotAge {
				return e
			}
		}
		return nil
	}
	if e := latest(0); e != nil {
		return e, nil
	}
	if !cache.making.TryLock() {
		// Only the reader who makes the next snapshot need wait for it.
		if e := latest(maxReuse); e != nil {
			return e, nil
		}
		cache.making.Lock()
	}
	defer cache.making.Unlock()
	if e := latest(0); e != nil {
		return e, nil
	}
	e, err := k.makeSnapshot(run)
	if err == nil {
		cache.latest.Store(e)
	}
	return e, err
}

func (k *keeper) makeSnapshot(run uint64) (e *catalogSnapshot, err error) {
	k.mu.Lock()
	record, version := k.view.Run(run)
	e = &catalogSnapshot{version: version, end: endOf(record), made: time.Now()}
	c := client.Catalog{Site: k.Self.Location, Run: run, AsOf: wallTime(k.view.AsOf(run)), Ended: record.Ended, Settled: k.view.Settled(run)}
	names := k.rawSeries(run)
	summaries := make([]*catalog.Summary, len(names))
	for i, name := range names {
		summaries[i] = k.view.Summary(name)
	}
	k.mu.Unlock()

	c.Streams = make([]client.StreamCatalog, len(names))
	for i, s := range summaries {
		c.Streams[i] = s.Catalog(names[i].Stream)
	}
	if e.plain, err = json.Marshal(c); err != nil {
		return nil, err
	}
	if e.plain = append(e.plain, '\n'); len(e.plain) > compressAbove {
		e.gzipped = compress(e.plain)
	}
	e.reuse = min(reuseFactor*time.Since(e.made), maxReuse)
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
