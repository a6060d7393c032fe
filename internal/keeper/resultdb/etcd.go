package resultdb

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/ledger"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/node"
)

const (
	progressGap = time.Second
	// maxSilence is how long a member may go without answering a request for its progress. It
	// doubles, up to a point, for as long as loading does not get through.
	maxSilence = 3 * time.Second
	pageKeys   = 2048
)

var errSilent = errors.New("the ledger member has gone silent")

// etcd is the Ledger in production. Its keys are below the cluster's name.
type etcd struct {
	client   *clientv3.Client
	prefix   string
	patience time.Duration
}

func newEtcd(client *clientv3.Client, cluster string) *etcd {
	return &etcd{client: client, prefix: cluster + "/", patience: maxSilence}
}

// members adds what the ledger's members know beside etcd.
type members struct {
	*etcd
	keeper *node.Node
}

func (m members) Unchecked(ctx context.Context) (vouch func(context.Context) error) {
	return ledger.Unchecked(ctx, m.keeper.Client, m.keeper.Config.Select("", cluster.Ledger))
}

func (e *etcd) Write(ctx context.Context, t results.Txn) (bool, int64, error) {
	var compares []clientv3.Cmp
	for _, c := range t.If {
		compares = append(compares, e.compares(c)...)
	}
	var ops []clientv3.Op
	for _, op := range t.Then {
		switch key := e.prefix + op.Key; {
		case !op.Delete:
			ops = append(ops, clientv3.OpPut(key, string(op.Value), clientv3.WithLease(clientv3.LeaseID(op.Session))))
		case op.End == "":
			ops = append(ops, clientv3.OpDelete(key))
		default:
			ops = append(ops, clientv3.OpDelete(key, clientv3.WithRange(e.prefix+op.End)))
		}
	}
	if len(ops) == 0 {
		// A member answers a transaction with no operations by itself, even if it is behind. A read makes it ask the leader.
		ops = append(ops, clientv3.OpGet(e.prefix))
	}
	resp, err := e.client.Txn(clientv3.WithRequireLeader(ctx)).If(compares...).Then(ops...).Commit()
	if err != nil {
		return false, 0, lapsed(err)
	}
	return resp.Succeeded, resp.Header.Revision, nil
}

func (e *etcd) compares(c results.Condition) (compares []clientv3.Cmp) {
	add := func(relation string, revision int64) {
		compare := clientv3.Compare(clientv3.ModRevision(e.prefix+c.Key), relation, revision)
		if c.End != "" {
			compare = compare.WithRange(e.prefix + c.End)
		}
		compares = append(compares, compare)
	}
	if c.Min > 0 {
		add(">", c.Min-1)
	}
	if c.Max < math.MaxInt64 {
		add("<", c.Max+1)
	}
	return compares
}

func (e *etcd) Read(ctx context.Context, key string) ([]byte, error) {
	resp, err := e.client.Get(ctx, e.prefix+key, clientv3.WithSerializable())
	if err != nil || len(resp.Kvs) == 0 {
		return nil, err
	}
	return resp.Kvs[0].Value, nil
}

func (e *etcd) Latest(ctx context.Context) (int64, error) {
	resp, err := e.client.Get(clientv3.WithRequireLeader(ctx), e.prefix) // any key will do, since only the header matters
	if err != nil {
		return 0, err
	}
	return resp.Header.Revision, nil
}

func (e *etcd) Grant(ctx context.Context) (int64, error) {
	resp, err := e.client.Grant(clientv3.WithRequireLeader(ctx), int64(timing.LedgerSession/time.Second))
	if err != nil {
		return 0, err
	}
	return int64(resp.ID), nil
}

func (e *etcd) Renew(ctx context.Context, session int64) error {
	_, err := e.client.KeepAliveOnce(clientv3.WithRequireLeader(ctx), clientv3.LeaseID(session))
	return lapsed(err)
}

func (e *etcd) Revoke(ctx context.Context, session int64) error {
	_, err := e.client.Revoke(clientv3.WithRequireLeader(ctx), clientv3.LeaseID(session))
	return err
}

func lapsed(err error) error {
	if errors.Is(err, rpctypes.ErrLeaseNotFound) {
		return results.ErrLapsed
	}
	return err
}

// Follow uses a bare gRPC stream, because etcd's client resumes a broken watch
// unasked, on whatever ledger then answers.
func (e *etcd) Follow(ctx context.Context, f results.Follower) error {
	ctx, cancel := context.WithCancelCause(clientv3.WithRequireLeader(ctx))
	defer cancel(nil)
	watchdog := time.AfterFunc(e.patience, func() { cancel(errSilent) })
	defer watchdog.Stop()

	err := e.follow(ctx, f, watchdog)
	if cause := context.Cause(ctx); errors.Is(cause, errSilent) && !errors.Is(err, results.ErrBackwards) {
		e.patience = min(2*e.patience, 4*maxSilence)
		return cause
	}
	return err
}

func (e *etcd) follow(ctx context.Context, f results.Follower, watchdog *time.Timer) error {
	// The watch comes first, so that it begins no later than the snapshot. If the
	// ledger is swapped between the two, the watch breaks.
	stream, watched, err := e.watch(ctx)
	if err != nil {
		return err
	}
	now := make(chan struct{}, 1)
	go requestProgress(ctx, stream, now)
	loaded, records, err := e.snapshot(ctx, stream, now, func() { watchdog.Reset(e.patience) })
	if err != nil {
		return err
	}
	if loaded < watched {
		return fmt.Errorf("one ledger member is at revision %d, and a majority at %d", watched, loaded)
	}
	watchdog.Stop()
	if err := f.Load(loaded, records); err != nil {
		return err
	}
	watchdog.Reset(e.patience)
	for {
		resp, err := receive(stream)
		if err != nil {
			return err
		}
		if len(resp.Events) == 0 && f.Behind() {
			continue // a member that answers but does not keep up is as good as silent
		}
		watchdog.Stop()
		if err := f.Apply(e.changes(resp.Events, loaded)); err != nil {
			return err
		}
		e.patience = maxSilence
		watchdog.Reset(e.patience)
	}
}

// watch returns a stream of the changes after a revision.
func (e *etcd) watch(ctx context.Context) (pb.Watch_WatchClient, int64, error) {
	stream, err := pb.NewWatchClient(e.client.ActiveConnection()).Watch(ctx, grpc.WaitForReady(true), grpc.MaxCallRecvMsgSize(math.MaxInt32))
	if err != nil {
		return nil, 0, err
	}
	create := &pb.WatchCreateRequest{Key: []byte(e.prefix + results.Mirrored), RangeEnd: []byte(e.prefix + clientv3.GetPrefixRangeEnd(results.Mirrored))}
	_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}) // Recv has the reason
	resp, err := stream.Recv()
	if err != nil {
		return nil, 0, err
	}
	if !resp.Created || resp.Canceled {
		return nil, 0, fmt.Errorf("the ledger refused the watch: %s", resp.CancelReason)
	}
	return stream, resp.Header.Revision, nil
}

func receive(stream pb.Watch_WatchClient) (*pb.WatchResponse, error) {
	resp, err := stream.Recv()
	if err == nil && resp.Canceled {
		err = fmt.Errorf("the ledger ended the watch (compacted to %d): %s", resp.CompactRevision, resp.CancelReason)
	}
	return resp, err
}

// requestProgress has the member say how far the watch has come, every progressGap and whenever now is woken.
func requestProgress(ctx context.Context, stream pb.Watch_WatchClient, now <-chan struct{}) {
	request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}
	for clock.SleepUntil(ctx, now, clock.UntilTick(progressGap)) && stream.Send(request) == nil {
	}
}

// snapshot reads through a majority, so it has every write that anybody has seen. etcd forgets a revision within
// minutes, so each page is read at the newest, and the watch then brings all pages so far up to one revision.
func (e *etcd) snapshot(
	ctx context.Context, stream pb.Watch_WatchClient, requestNow chan struct{}, progress func(),
) (revision int64, _ []results.Record, _ error) {
	keys, end := map[string]results.Record{}, e.prefix+clientv3.GetPrefixRangeEnd(results.Mirrored)
	for from, more := e.prefix+results.Mirrored, true; more; {
		progress()
		page, err := e.client.Get(ctx, from, clientv3.WithRange(end), clientv3.WithLimit(pageKeys))
		if err != nil {
			return 0, nil, err
		}
		for _, kv := range page.Kvs {
			r := e.record(kv)
			keys[r.Key], from = r, string(kv.Key)+"\x00"
		}
		if more = page.More; !more && revision == 0 { // the only page
			revision = page.Header.Revision
		}
		for revision < page.Header.Revision {
			clock.Wake(requestNow)
			if revision, err = e.catchUp(stream, keys, revision); err != nil {
				return 0, nil, err
			}
		}
	}
	byKey := func(a, b results.Record) int { return strings.Compare(a.Key, b.Key) }
	return revision, slices.SortedFunc(maps.Values(keys), byKey), nil
}

// catchUp applies the watch's next answer to some keys, and returns the revision that the watch has then reached.
func (e *etcd) catchUp(stream pb.Watch_WatchClient, keys map[string]results.Record, revision int64) (int64, error) {
	resp, err := receive(stream)
	if err != nil {
		return 0, err
	}
	if len(resp.Events) == 0 {
		return max(revision, resp.Header.Revision), nil
	}
	for _, r := range e.changes(resp.Events, 0) {
		if keys[r.Key], revision = r, r.Revision; r.Deleted {
			delete(keys, r.Key)
		}
	}
	return revision, nil
}

func (e *etcd) changes(events []*mvccpb.Event, after int64) []results.Record {
	records := make([]results.Record, 0, len(events))
	for _, event := range events {
		if event.Kv.ModRevision > after {
			r := e.record(event.Kv)
			r.Deleted = event.Type == clientv3.EventTypeDelete
			records = append(records, r)
		}
	}
	return records
}

func (e *etcd) record(kv *mvccpb.KeyValue) results.Record {
	return results.Record{
		Key: strings.TrimPrefix(string(kv.Key), e.prefix), Value: kv.Value,
		Created: kv.CreateRevision, Revision: kv.ModRevision, Session: kv.Lease,
	}
}
