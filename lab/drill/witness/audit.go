package witness

import (
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
)

const (
	auditReaders = 16
	auditTimeout = time.Minute
)

// Audit takes the site's last word: each keeper's catalogs and results, and
// then the bytes of every output and of every frame, whatever was said of it.
// With oneIn above 1, it reads only that part of what the site says that it has.
func (o *Observer) Audit(ctx context.Context, oneIn int) {
	defer o.http.CloseIdleConnections()
	audit := history.Audit{Site: o.site, At: history.Now(), OneIn: oneIn}
	o.Record(history.Event{Audit: &audit})
	var answering []int
	for keeper := range o.keepers {
		if o.auditKeeper(ctx, keeper) {
			answering = append(answering, keeper)
		}
	}
	if len(answering) == 0 {
		return
	}

	keys := make(chan frame.Key)
	var readers sync.WaitGroup
	var gone atomic.Bool
	for reader := range auditReaders {
		readers.Go(func() {
			for key := range keys {
				if o.auditBytes(ctx, answering, reader, key) == http.StatusGone && o.elapsed() < o.limit {
					gone.Store(true)
				}
			}
		})
	}
	for _, run := range o.Plan.Runs {
		for i, stream := range o.Plan.Streams {
			if o.share.has(i) && ctx.Err() == nil {
				raw := frame.Series{Run: run.Number, Stream: stream}
				o.sendKeys(keys, audit, raw, frame.Span(0, uint32(run.Frames)), o.catalogs.here(answering[0], raw))
			}
		}
	}
	close(keys)
	readers.Wait()
	// The site may have concluded so, in time, only since it listed its results. Its catalogs get no second chance.
	if gone.Load() {
		for _, keeper := range answering {
			for _, run := range o.Plan.Runs {
				o.auditResults(ctx, keeper, run.Number)
			}
		}
	}
}

func (o *Observer) sendKeys(keys chan<- frame.Key, audit history.Audit, raw frame.Series, all, here frame.Set) {
	for n := range all.All() {
		if !here.Has(n) || audit.Sampled(history.Key(raw.At(n))) {
			keys <- raw.At(n)
		}
	}
	for _, pass := range o.Plan.Passes(raw.Run) {
		for n := range o.results.outputs(raw.InPass(pass)).All() {
			if audit.Sampled(history.Key(raw.At(n))) {
				keys <- raw.InPass(pass).At(n)
			}
		}
	}
}

func (o *Observer) auditKeeper(ctx context.Context, keeper int) (answers bool) {
	for _, run := range o.Plan.Runs {
		if !o.askCatalog(ctx, keeper, run.Number) {
			return false
		}
		o.auditResults(ctx, keeper, run.Number)
	}
	return true
}

func (o *Observer) auditResults(ctx context.Context, keeper int, run uint64) {
	for _, pass := range o.Plan.Passes(run) {
		l := o.newListing(keeper, run, pass)
		l.Exchange = o.list(ctx, l, "", new(string))
		o.Record(history.Event{Listing: l})
	}
}

// auditBytes asks another keeper only when one gave no answer at all. Catalogs
// do not tell when outputs have settled, so "not yet" is taken for an answer
// about one of those for as long as there is time to settle.
func (o *Observer) auditBytes(ctx context.Context, keepers []int, first int, key frame.Key) (status int) {
	var read history.Read
	for try := 0; try < 3 && read.Status == 0; try++ {
		keeper := keepers[(first+try)%len(keepers)]
		read = o.readBack(ctx, keeper, key, local, auditTimeout)
		for key.Pass != "" && o.elapsed() < o.limit && o.notYet(ctx, keeper, &read) && clock.Sleep(ctx, time.Second/2) {
			read = o.readBack(ctx, keeper, key, local, auditTimeout)
		}
	}
	if read.Status == http.StatusNotFound {
		read.Error = "" // there may be many, all alike
	}
	o.Record(history.Event{Read: &read})
	return read.Status
}

// notYet reports whether an output that the site did not serve from its own disks may be
// on its way there. Any other answer about it takes the place of the site's 404.
func (o *Observer) notYet(ctx context.Context, keeper int, read *history.Read) bool {
	if read.Status == http.StatusNotFound {
		elsewhere := o.readBack(ctx, keeper, frame.Key(read.Key), anywhere, auditTimeout)
		if elsewhere.OK() && !elsewhere.Garbled {
			return true
		}
		*read = elsewhere
	}
	return read.Status == http.StatusServiceUnavailable
}

// Where a keeper may look for bytes.
const local, anywhere = "?local=true", ""

func (o *Observer) readBack(ctx context.Context, keeper int, key frame.Key, where string, within time.Duration) history.Read {
	read := history.Read{Source: o.source(keeper), Key: history.Key(key)}
	address := o.keepers[keeper] + "/v1/" + key.String() + where
	if key.Series().Raw() {
		read.Exchange = o.get(ctx, within, address, func(body io.Reader) error {
			hash := xxh3.New()
			_, err := io.Copy(hash, body)
			read.Sum = hash.Sum64()
			return err
		})
		return read
	}
	read.Exchange = o.get(ctx, within, address, func(body io.Reader) error {
		output, err := io.ReadAll(body)
		f, planned := o.Plan.Find(key)
		if read.Garbled = true; planned {
			origin, intact := o.Plan.Trace(f, key.Pass, output)
			read.Sum, read.Input, read.Attempt, read.Garbled = xxh3.Hash(output), origin.Input, origin.Attempt, !intact
		}
		return err
	})
	return read
}
