package resultdb_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/resultstest"
)

// These benchmarks play a fixed load once: run them with -benchtime 1x. With -short the load is small.

const (
	benchKeepers = 6
	maxBacklog   = 60_000 // frames in progress: beyond this, a ledger that lags would take the machine with it
)

// A load is frames that close at a fixed pace, whether or not the ledger keeps up.
type load struct {
	streams, frames int
	period, work    time.Duration // work is log-normal
}

// sized is the load itself, or with -short a small case of it.
func (l load) sized() load {
	if testing.Short() {
		l.streams, l.frames, l.period, l.work = min(l.streams, 12), min(l.frames, 300), l.period/10, l.work/10
	}
	return l
}

func benchKey(run uint64, stream, n int) frame.Key {
	return frame.Key{Run: run, Pass: frame.Prompt, Stream: fmt.Sprintf("s%03d", stream), N: uint32(n)}
}

// benchResult is as hard to compress as a real one: 6,000 workers, and sizes and times that vary.
func benchResult(key frame.Key, keeper int, attempt, closed int64, work time.Duration) results.Result {
	site := []string{"ridgeway", "corbel"}[keeper%2]
	return results.Result{
		Key: key, Attempt: fmt.Sprintf("%08x-%d", uint32(keeper+1)*2654435761, attempt), Site: site, Worker: fmt.Sprint(site, "-worker-", rand.IntN(3000)),
		Sum: frame.SumOf(fmt.Append(nil, key)), Adler: rand.Uint32(), Size: 2e6 + rand.Int64N(1e6), Closed: closed, Work: work,
	}
}

func logNormal(mean time.Duration) time.Duration {
	return time.Duration(float64(mean) * math.Exp(0.5*rand.NormFloat64()-0.125))
}

func (l load) play(b *testing.B, s *spread, keepers []*resultDB) {
	var mu sync.Mutex
	var waits []time.Duration
	var attempts [benchKeepers]atomic.Int64
	var running sync.WaitGroup
	process := func(k int, key frame.Key, closed time.Time) {
		r := benchResult(key, k, attempts[k].Add(1), closed.UnixMilli(), logNormal(l.work))
		time.Sleep(r.Work)
		start := time.Now()
		if won, err := keepers[k].Commit(b.Context(), r); !won && !b.Failed() {
			b.Errorf("%s lost: %v", key, err)
		}
		mu.Lock()
		defer mu.Unlock()
		waits = append(waits, time.Since(start))
	}
	start, crossed, cpu := time.Now(), s.crossed.Load(), cpuSeconds(b)
	for n := range l.frames {
		closed := start.Add(time.Duration(n) * l.period)
		time.Sleep(time.Until(closed))
		if runtime.NumGoroutine() > maxBacklog || b.Failed() {
			b.Errorf("gave up at frame %d, with %d goroutines", n, runtime.NumGoroutine())
			break
		}
		for k := range keepers {
			running.Go(func() {
				var keys []frame.Key
				for stream := k; stream < l.streams; stream += len(keepers) {
					keys = append(keys, benchKey(1, stream, n))
				}
				if won, err := keepers[k].Claim(b.Context(), keys); len(won) != len(keys) && !b.Failed() {
					b.Errorf("claimed %d of %d: %v", len(won), len(keys), err)
				}
				for _, key := range keys {
					running.Go(func() { process(k, key, closed) })
				}
			})
		}
	}
	b.ReportMetric(float64(s.crossed.Load()-crossed)/time.Since(start).Seconds()/1e3, "wan-kB/s")
	b.ReportMetric((cpuSeconds(b)-cpu)/time.Since(start).Seconds(), "cores")
	running.Wait()
	b.ReportMetric(float64(len(waits))/1e6, "Mresults")
	b.ReportMetric(s.megabytes(), "ledger-MB")
	reportQuantiles(b, "commit", waits)
}

func cpuSeconds(b *testing.B) float64 {
	var usage syscall.Rusage
	check(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

func reportQuantiles(b *testing.B, of string, times []time.Duration) {
	if slices.Sort(times); len(times) > 0 {
		b.ReportMetric(times[len(times)/2].Seconds()*1e3, of+"-p50-ms")
		b.ReportMetric(times[len(times)*99/100].Seconds()*1e3, of+"-p99-ms")
	}
}

func (s *spread) keepers(archive results.Archive) (keepers []*resultDB) {
	for i := range benchKeepers {
		keepers = append(keepers, s.keeper(i, archive))
	}
	return keepers
}

var rates = []struct {
	name string
	load
}{
	{"idle", load{frames: 10, period: time.Second}},
	{"12", load{streams: 12, frames: 15, period: time.Second, work: time.Second}},
	{"240", load{streams: 240, frames: 15, period: time.Second, work: time.Second}},
	{"2400", load{streams: 2400, frames: 15, period: time.Second, work: time.Second}},
	{"12000", load{streams: 240, frames: 750, period: 20 * time.Millisecond, work: 200 * time.Millisecond}},
}

// BenchmarkRate has six keepers claim and commit so many results a second.
func BenchmarkRate(b *testing.B) {
	for _, rate := range rates {
		b.Run(rate.name, func(b *testing.B) {
			s := newSpread(b)
			rate.sized().play(b, s, s.keepers(new(resultstest.Archive)))
		})
	}
}

// BenchmarkDark commits a million results while the archive takes nothing, and then lets it.
func BenchmarkDark(b *testing.B) {
	s, archive := newSpread(b), new(resultstest.Archive)
	archive.Dark.Store(true)
	l := load{streams: 240, frames: 4200, period: 40 * time.Millisecond, work: 400 * time.Millisecond}.sized()
	l.play(b, s, s.keepers(archive))
	client := s.client(0)
	packs, err := client.Get(b.Context(), "test/packs/", clientv3.WithPrefix())
	check(b, err)
	size := 0
	for _, kv := range packs.Kvs {
		size += len(kv.Value)
	}
	b.ReportMetric(float64(size)/float64(l.streams*l.frames), "packed-B/result")
	start := time.Now()
	archive.Dark.Store(false)
	eventually(b, "all is archived", func() bool {
		left, err := client.Get(b.Context(), "test/packs/", clientv3.WithPrefix(), clientv3.WithCountOnly())
		return err == nil && left.Count == 0
	})
	b.ReportMetric(time.Since(start).Seconds(), "drain-s")
}

type weighed struct {
	resultstest.Archive
	bytes int
}

func (a *weighed) Put(_ context.Context, _ frame.Key, data []byte) error {
	a.bytes += len(data)
	return nil
}

// BenchmarkPacks weighs the packs and indexes of a million results: what the ledger holds while a site is dark.
func BenchmarkPacks(b *testing.B) {
	l, archive := load{streams: 240, frames: 4200, period: time.Second, work: 10 * time.Second}.sized(), new(weighed)
	l.inMemory(b, archive)
	b.ReportMetric(float64(archive.bytes)/float64(l.streams*l.frames), "B/result")
}

// everyRun answers for all runs with run 1's packs.
type everyRun struct{ resultstest.Archive }

func (a *everyRun) Get(ctx context.Context, key frame.Key, sum frame.Sum) ([]byte, error) {
	key.Run = 1
	return a.Archive.Get(ctx, key, sum)
}

// BenchmarkYear commits a whole run in memory, copies what that leaves to make
// 200 runs in a real ledger, and opens a DB on them.
func BenchmarkYear(b *testing.B) {
	const runs = 200
	l, archive := load{streams: 240, frames: 36_000, period: time.Second, work: 10 * time.Second}.sized(), new(everyRun)
	records := l.inMemory(b, archive)
	s := newSpread(b)
	s.copyRun(b, records, runs)

	before, start := heap(), time.Now()
	k := openResultDB(b, b.TempDir(), s.client(0), archive, results.ProductionLimits)
	eventually(b, "it is loaded", k.Loaded)
	b.ReportMetric(time.Since(start).Seconds(), "load-s")
	b.ReportMetric((heap()-before)/1e6, "db-MB")

	var times []time.Duration
	for range 3000 {
		key := benchKey(1+rand.Uint64N(runs), rand.IntN(l.streams), rand.IntN(l.frames))
		start := time.Now()
		r, _, err := k.Lookup(b.Context(), key)
		times = append(times, time.Since(start))
		if key.Run = 1; r.Sum != frame.SumOf(fmt.Append(nil, key)) {
			b.Fatalf("%s reads %+v, %v", key, r, err)
		}
	}
	reportQuantiles(b, "lookup", times)
	b.ReportMetric(float64(archive.Gets.Load())/float64(len(times)), "reads/lookup")
}

// inMemory plays the load through one Core in virtual time, and returns the ledger's keys afterwards.
func (l load) inMemory(b *testing.B, archive results.Archive) []results.Record {
	var ledger resultstest.Ledger
	c := results.NewCore("k", "i", nil, results.ProductionLimits)
	c.SetSession(ledger.Grant())
	_, err := c.Load(ledger.Snapshot())
	check(b, err)
	write := func(t *results.Txn) bool {
		before, made := ledger.Revision(), ledger.Write(*t)
		_, err := c.Apply(ledger.Changes(before, ledger.Revision()))
		check(b, err)
		return made
	}
	begin, _, err := c.Begin(results.Pass{Run: 1, Name: frame.Prompt})
	check(b, err)
	write(begin)
	finishing := map[int][]results.Result{}
	for tick := range l.frames + 1000 {
		now := time.Unix(1.8e9, 0).Add(time.Duration(tick) * l.period)
		for stream := 0; stream < l.streams && tick < l.frames; stream++ {
			r := benchResult(benchKey(1, stream, tick), stream%benchKeepers, int64(tick*l.streams+stream)/benchKeepers, now.UnixMilli(), logNormal(l.work))
			r.Committed = r.Closed + r.Work.Milliseconds() + 500 + rand.Int64N(1000)
			end := tick + 1 + int(r.Work/l.period)
			finishing[end] = append(finishing[end], r)
		}
		for _, r := range finishing[tick] {
			c.Commit(r)
		}
		delete(finishing, tick)
		if w := c.Next(now); w != nil {
			c.Finished(w, write(&w.Txn))
		}
		compactions, err := c.Compactions(now)
		check(b, err)
		for _, s := range c.Shipments() {
			for key, inLedger := range s.Objects {
				data, _ := ledger.Read(b.Context(), inLedger)
				check(b, archive.Put(b.Context(), key, data))
			}
			compactions = append(compactions, s.Trim)
		}
		for _, t := range compactions {
			write(t)
		}
	}
	_, records := ledger.Snapshot()
	return records
}

func (s *spread) copyRun(b *testing.B, records []results.Record, runs int) {
	var ops []clientv3.Op
	client, size := s.client(0), 0
	for run := 1; run <= runs; run++ {
		for _, r := range records {
			if rest, ok := strings.CutPrefix(r.Key, "m/run/1/"); ok {
				ops = append(ops, clientv3.OpPut(fmt.Sprint("test/m/run/", run, "/", rest), string(r.Value)))
				size += len(r.Key) + len(r.Value)
			}
		}
	}
	for some := range slices.Chunk(ops, 100) {
		_, err := client.Txn(b.Context()).Then(some...).Commit()
		check(b, err)
	}
	b.ReportMetric(float64(size)/1e6, "year-MB")
}

func heap() float64 {
	runtime.GC()
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}
