package load

import (
	"context"
	crand "crypto/rand"
	"math"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/api"
	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

const (
	period       = 250 * time.Millisecond
	hottestSize  = 130_000   // the median frame of the first stream; the nth has 1/n of it
	largestSize  = 1_500_000 // above 1 MiB, so that each of the disk's three layouts is used
	heavyFactor  = 9         // of a heavy load's sizes over those
	heavyPeriods = 1200      // five minutes, so that a cluster that is stuck does not use up the machine's memory
	giantSize    = 50_000_000
	giantEvery   = 32 // periods, in a heavy load
)

// detect closes a frame on every stream each period, whatever became of the last, and returns how many it closed.
func (l *Load) detect(ctx context.Context, stop <-chan struct{}) int {
	var offers sync.WaitGroup
	defer offers.Wait()
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for n := 0; ; n++ {
		select {
		case <-stop:
			return n
		case <-ctx.Done():
			return n
		case <-ticker.C:
		}
		for i, stream := range l.Client.StreamNames() {
			rng := rand.New(rand.NewPCG(l.Seed, uint64(i)<<32|uint64(n)))
			offers.Go(func() { l.emit(ctx, rng, record.Key{Stream: stream, Frame: n}, l.newFrame(rng, i, n)) })
		}
	}
}

// newFrame draws a size from the seed, and bytes that nobody has seen before.
func (l *Load) newFrame(rng *rand.Rand, stream, n int) []byte {
	size := hottestSize / float64(stream+1) * math.Exp(0.8*rng.NormFloat64())
	if n%80 >= 72 {
		size *= 2.5 // a burst on every stream at once
	}
	size = max(16, min(size, largestSize))
	heavy := l.Heavy && n < heavyPeriods
	if heavy {
		size *= heavyFactor
	}
	if heavy && n%giantEvery == 0 && n/giantEvery%len(l.Client.Streams) == stream {
		size = giantSize
	}
	data := make([]byte, int(size))
	_, _ = crand.Read(data) // never fails
	if rng.IntN(400) == 0 {
		copy(data, PoisonMark)
	}
	return data
}

// emit offers most frames once. Some it skips, some it sends late, and some it offers again, with the same bytes or others.
func (l *Load) emit(ctx context.Context, rng *rand.Rand, key record.Key, data []byte) {
	fate, later := rng.IntN(200), time.Duration(1+rng.IntN(20))*time.Second
	switch fate {
	case 0:
		return
	case 1:
		api.Sleep(ctx, later)
	}
	status := l.put(ctx, key, data)
	switch taken := status == http.StatusCreated; {
	case taken && fate >= 196:
		data[len(data)-1] ^= 1
	case taken && fate >= 190, !taken && fate >= 150:
	default:
		return
	}
	if api.Sleep(ctx, later) {
		l.put(ctx, key, data)
	}
}

func (l *Load) put(ctx context.Context, key record.Key, data []byte) int {
	put := record.Put{Key: key, Sum: record.Sum(data), Size: len(data), Poison: poisoned(data)}
	from := time.Now()
	l.firstSent.LoadOrStore(key, from)
	a := l.Client.Do(ctx, http.MethodPut, l.url(l.Client.Streams[key.Stream], framePath(key)), data)
	if put.Status = a.Status; !a.OK() {
		put.Error = a.String()
	}
	l.Record.Add(record.Event{Span: record.Since(from), Put: &put})
	return a.Status
}
