package keeper

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/timing"
	"github.com/halcyon-daq/butterfly/internal/wire"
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
	begun bool          // guarded by keeper.mu
	done  chan struct{} // closed once the rest is set

	encodedCatalog
	err    error
	rested time.Time // when the next may begin
}

// shown tells a keeper which of a run's frames the caller shows as saved, and asks it the same. The telling
// is for what a new keeper has heard from other locations, which the site's stores may not have recorded yet.
var shown = wire.Method[catalog.Shown, *catalog.Shown]{Name: "shown", Callers: []cluster.Role{cluster.Keeper}}

func (k *keeper) shown(_ context.Context, _ wire.Peer, theirs catalog.Shown) (ours *catalog.Shown, _ error) {
	k.change(func() {
		ours = new(k.view.Shown(theirs.Run, k.incarnation()))
		k.view.Adopt(theirs, k.incarnation())
	})
	return ours, nil
}

// catchUpWithPeers returns nil once the view shows all that the site's other keepers may have shown of a run.
// It asks those that are up. What a silent one has shown came from the site's stores, so then it waits for those.
// If they are silent too, it is most likely this keeper that is cut off.
func (k *keeper) catchUpWithPeers(ctx context.Context, run uint64) error {
	asked := time.Now()
	asking, cancel := context.WithTimeout(ctx, promptly)
	defer cancel()
	peers := slices.DeleteFunc(slices.Clone(*k.keepers.Load()), func(n *cluster.Node) bool { return n == k.Self })
	k.mu.Lock()
	ours := k.view.Shown(run, k.incarnation())
	k.mu.Unlock()
	answers := askAll(asking, k.Client, shown, peers, ours)
	var unheard time.Time // when a keeper may last have shown what this one has not adopted
	k.change(func() {
		for _, answer := range answers {
			if answer == nil || !k.view.Adopt(*answer, k.incarnation()) {
				unheard = asked
			}
		}
	})
	heardAll := unheard.IsZero() && 1+len(peers) == len(k.Config.Select(k.Self.Location, cluster.Keeper))
	if !heardAll {
		if err := k.adoptFromStores(ctx, run); err != nil {
			return err
		}
	}
	return await(ctx, func() error {
		k.mu.Lock()
		defer k.mu.Unlock()
		if !k.view.TriedStoresSince(unheard) || !k.view.TriedStoresSince(k.peerLost) || !heardAll && !k.view.HearsRecords(asked.Add(-timing.KeeperLag)) {
			return errCatchingUp
		}
		return nil
	})
}

// adoptFromStores shows all of a run that the site's stores have recorded as saved by now. A keeper that cannot be
// asked may be running, and may have heard it from them first. A store that fails is passed over, but not one that is slow.
func (k *keeper) adoptFromStores(ctx context.Context, run uint64) error {
	ctx, cancel := context.WithTimeout(ctx, timing.PeerSilence+timing.Ping)
	defer cancel()
	req := protocol.SavedRequest{RunRequest: protocol.RunRequest{Run: run, Incarnation: k.incarnation()}, Streams: k.streamsOf(run)}
	answers := askAll(ctx, k.Client, protocol.Saved, k.mailbox.upStores(k.Config.Select(k.Self.Location, cluster.Store)), req)
	if ctx.Err() != nil {
		return errCatchingUp
	}
	k.change(func() {
		for _, saved := range answers {
			k.view.Adopt(catalog.Shown{Run: run, Incarnation: req.Incarnation, Saved: saved}, k.incarnation())
		}
	})
	return nil
}

// getCatalog answers for a run that the site has not heard of, too: it knows of no frame, as of then.
func (k *keeper) getCatalog(w http.ResponseWriter, r *http.Request, t target) error {
	e := k.catalogSnapshot(t.Run)
	if e.err != nil {
		return e.err
	}
	// A slow reader keeps its snapshot alive, while others are made.
	if _, err := wire.Share(r.Context(), &e.plain[0], int64(len(e.plain)+len(e.gzipped)), func() bool { return true }); err != nil {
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
func (k *keeper) catalogSnapshot(run uint64) *catalogSnapshot {
	k.mu.Lock()
	last := k.catalogs[run]
	if last != nil && !last.begun {
		k.mu.Unlock()
		<-last.done
		return last
	}
	next := &catalogSnapshot{done: make(chan struct{})}
	defer close(next.done)
	if _, version := k.view.Run(run); version != 0 { // or readers could fill the map with runs that never were
		k.catalogs[run] = next
	}
	k.mu.Unlock()

	if last != nil {
		<-last.done
		time.Sleep(time.Until(last.rested))
		next.encodedCatalog = last.encodedCatalog
	}
	k.mu.Lock()
	next.begun = true
	k.mu.Unlock()
	began := time.Now()
	if next.err = k.catchUpWithPeers(k.life, run); next.err == nil {
		next.encodedCatalog, next.err = k.encodeCatalog(run, next.encodedCatalog)
	}
	next.rested = time.Now().Add(min(restFactor*time.Since(began), maxRest))
	return next
}

// encodeCatalog encodes a run's catalog as it is now, unless the last encoding will do.
func (k *keeper) encodeCatalog(run uint64, last encodedCatalog) (e encodedCatalog, err error) {
	k.mu.Lock()
	record, version := k.view.Run(run)
	if version == last.version && time.Since(last.made) < maxSnapshotAge {
		k.mu.Unlock()
		return last, nil
	}
	e = encodedCatalog{version: version, made: time.Now()}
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
