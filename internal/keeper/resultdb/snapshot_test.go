package resultdb_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
)

// slowPages does something after each read, as the cluster would while a page crosses a slow link.
type slowPages struct {
	clientv3.KV
	meanwhile func()
}

func (s slowPages) Get(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	defer s.meanwhile()
	return s.KV.Get(ctx, key, options...)
}

var errLoaded = errors.New("loaded")

// A loader stops following once it has been loaded.
type loader struct {
	results.Follower
	revision int64
	records  []results.Record
}

func (l *loader) Load(revision int64, records []results.Record) error {
	l.revision, l.records = revision, records
	return errLoaded
}

// Bug 6022. Between any two pages, keys on both sides change, and etcd forgets every earlier revision.
func TestALoadOutlastsCompactions(t *testing.T) {
	t.Parallel()
	b, ctx := newBed(t), t.Context()
	kv, prefix := b.direct.KV, "test/"+results.Mirrored
	key := func(n int) string { return fmt.Sprintf("%s%05d", prefix, n) }
	write := func(ops ...clientv3.Op) int64 {
		resp, err := kv.Txn(ctx).Then(ops...).Commit()
		check(t, err)
		return resp.Header.Revision
	}
	const count, batch = 7000, 100
	for first := 0; first < count; first += batch {
		var puts []clientv3.Op
		for n := range batch {
			puts = append(puts, clientv3.OpPut(key(first+n), "first"))
		}
		write(puts...)
	}
	pages, loaded := 0, &loader{}
	states := map[int64]*clientv3.GetResponse{}
	b.direct.KV = slowPages{kv, func() {
		pages++
		revision := write(clientv3.OpPut(key(pages), "second"), clientv3.OpPut(key(count-pages), "second"),
			clientv3.OpDelete(key(batch+pages)), clientv3.OpDelete(key(count-batch-pages)))
		var err error
		states[revision], err = kv.Get(ctx, prefix, clientv3.WithPrefix())
		check(t, err)
		_, err = kv.Compact(ctx, revision)
		check(t, err)
	}}
	if err := resultdb.NewEtcd(b.direct, "test").Follow(ctx, loaded); !errors.Is(err, errLoaded) {
		t.Fatalf("after %d pages: %v", pages, err)
	}
	want := states[loaded.revision].Kvs
	if pages < 3 || len(loaded.records) != len(want) {
		t.Fatalf("%d pages had %d of %d keys", pages, len(loaded.records), len(want))
	}
	for i, r := range loaded.records {
		if "test/"+r.Key != string(want[i].Key) || r.Revision != want[i].ModRevision {
			t.Fatalf("%+v should be %v", r, want[i])
		}
	}
}
