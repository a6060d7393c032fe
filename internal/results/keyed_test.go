package results_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/results"
)

// keyed is the other way to commit: a key for each result, written by a nested
// transaction if it is absent. It is only the ledger's share of that design, and
// flatters it: values are 40 bytes, nothing is packed or mirrored, and trimming
// is a range for each stream.
type keyed struct {
	client *clientv3.Client
	mu     sync.Mutex
	ops    []clientv3.Op
	won    []chan bool
}

func keyOf(stream string, n uint32) string { return fmt.Sprintf("test/r/1/prompt/%s/%06x", stream, n) }

func (k *keyed) Commit(_ context.Context, r results.Result) (bool, error) {
	key, won := keyOf(r.Key.Stream, r.Key.N), make(chan bool, 1)
	value := binary.BigEndian.AppendUint64(append(r.Sum[:], r.Sum[:]...), uint64(r.Size))
	k.mu.Lock()
	k.ops = append(k.ops, clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.CreateRevision(key), "=", 0)}, []clientv3.Op{clientv3.OpPut(key, string(value))}, nil))
	k.won = append(k.won, won)
	k.mu.Unlock()
	return <-won, nil
}

func (*keyed) Claim(_ context.Context, keys []frame.Key) ([]frame.Key, error) { return keys, nil }

func (k *keyed) run(ctx context.Context) {
	go func() {
		for range k.client.Watch(ctx, "test/r/", clientv3.WithPrefix()) {
		}
	}()
	for ctx.Err() == nil {
		k.mu.Lock()
		n := min(len(k.ops), 4000)
		ops, won := k.ops[:n:n], k.won[:n:n]
		k.ops, k.won = k.ops[n:], k.won[n:]
		k.mu.Unlock()
		if n == 0 {
			time.Sleep(2 * time.Millisecond)
			continue
		}
		go func() {
			ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
			defer cancel()
			resp, err := k.client.Txn(ctx).Then(ops...).Commit()
			for i, w := range won {
				w <- err == nil && resp.Responses[i].GetResponseTxn().Succeeded
			}
		}()
		time.Sleep(results.WriteGap)
	}
}

func (k *keyed) trim(ctx context.Context, l load) {
	for start := time.Now(); ctx.Err() == nil && l.streams > 0; {
		time.Sleep(max(time.Second, l.period*time.Duration(4096/l.streams)))
		var ops []clientv3.Op
		for s := range l.streams {
			stream, below := benchKey(1, s, 0).Stream, max(0, time.Since(start)-10*l.work)/l.period
			ops = append(ops, clientv3.OpDelete(keyOf(stream, 0), clientv3.WithRange(keyOf(stream, uint32(below)))))
		}
		_, _ = k.client.Txn(ctx).Then(ops...).Commit()
	}
}

func BenchmarkKeyed(b *testing.B) {
	for _, rate := range rates[1:] {
		b.Run(rate.name, func(b *testing.B) {
			s := newSpread(b)
			var keepers []committer
			for i := range benchKeepers {
				k := &keyed{client: s.client(i)}
				keepers = append(keepers, k)
				go k.run(b.Context())
			}
			go keepers[0].(*keyed).trim(b.Context(), rate.load)
			rate.play(b, s, keepers)
		})
	}
}
