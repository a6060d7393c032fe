package keeper

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/dispatch"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/link"
	"github.com/halcyon-daq/butterfly/internal/protocol"
	"github.com/halcyon-daq/butterfly/internal/task"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// promptly is how long a store has to take an output's second copy before another is asked as well.
const promptly = 500 * time.Millisecond

// farCopyTimeout is how long a keeper asks the other site to take an output before it leaves that to repair.
const farCopyTimeout = 2 * time.Second

// site is what the leasing dispatcher asks of the keeper.
type site struct{ *keeper }

func (s site) Readable(name frame.Series) frame.Set { return s.mailbox.readableOf(name).frames }

func (s site) Coming(name frame.Series) frame.Set { return s.mailbox.readableOf(name).coming }

func (s site) Holders(key frame.Key) (stores []*cluster.Node) {
	for _, h := range s.mailbox.readableOf(key.Series()).stores {
		if h.Marked[frame.Primary].Has(key.N) || h.Marked[frame.Extra].Has(key.N) {
			stores = append(stores, h.Node)
		}
	}
	return stores
}

func (s site) Homes(key frame.Key) []*cluster.Node { return s.homes(key, s.Self.Location) }

func (s site) Streams(run uint64) []string { return s.streamsOf(run) }

func (s site) Keepers() []*cluster.Node { return *s.keepers.Load() }

func (s site) Group(outputs frame.Series) task.Group { return s.mailbox.groupOf(outputs) }

func (s site) Chain(run uint64) ([]results.Pass, bool) {
	record := s.runRecord(run)
	if s.setAside(s.planOf(s.promptOf(run, record)), record) != nil {
		return nil, true
	}
	// Opening the run found no mistake. If the cluster file has changed since, the prompt pass must begin all the same.
	chain, _ := s.Config.Chain(run, s.promptOf(run, record).PassSpec, s.streamsOf(run))
	return chain, record.Opened != 0
}

func (s site) Urgent() []uint64 { return *s.urgent.Load() }

func (s site) Votes() map[string]dispatch.Vote { return s.farm.Load().votes }

// Halts is worked out at each call, so that no frame is leased between the ledger's news and a later look at it.
func (s site) Halts(run uint64, pass string) string {
	switch record := s.mailbox.runRecord(run); {
	case record.Deleted():
		return "the run was deleted"
	case s.setAside(s.plan(run, pass), record) != nil:
		return "the pass costs too much"
	case pass == frame.Prompt && s.conflict(run, frame.Prompt, record) != "":
		return "the pass conflicts with its run's record"
	}
	return ""
}

// CopyOutput has a neighbour take an output, which also proves that the first store has it.
// A store of the other site is asked at the same moment, and is waited for only if no neighbour is prompt.
func (s site) CopyOutput(ctx context.Context, output frame.Copy, at *cluster.Node) (frame.Copy, error) {
	far := s.homes(output.Key, s.Config.OtherSite(s.Self.Location))
	near := slices.DeleteFunc(s.Homes(output.Key), func(n *cluster.Node) bool { return n == at })

	request := protocol.TakeRequest{Key: output.Key, Sum: output.Sum, Size: output.Size, From: at.Name, Mark: frame.Pending, Rank: link.Output}
	if len(far) > 0 && len(near) > 0 {
		s.tasks.Go(func() {
			ctx, cancel := context.WithTimeout(s.life, farCopyTimeout)
			defer cancel()
			_, _ = protocol.Take.Call(ctx, s.Client, far[0], request) // if it fails, repair makes the copy
		})
	}
	return takeAtOne(ctx, slices.Concat(near, far), promptly, request, s.take)
}

func (k *keeper) take(ctx context.Context, store *cluster.Node, request protocol.TakeRequest) (frame.Copy, error) {
	taken, err := protocol.Take.Call(ctx, k.Client, store, request)
	return taken.Copy, err
}

// takeAtOne has one of some stores take a copy. A store whose disks are slow declines, so that
// a quicker one is asked at once. If there is none, it is asked again and waited for.
func takeAtOne(
	ctx context.Context, stores []*cluster.Node, patience time.Duration, request protocol.TakeRequest,
	take func(context.Context, *cluster.Node, protocol.TakeRequest) (frame.Copy, error),
) (frame.Copy, error) {
	var declined sync.Map
	taken, err := protocol.Hedge(ctx, stores, patience, func(ctx context.Context, store *cluster.Node) (frame.Copy, error) {
		taken, err := take(ctx, store, request)
		if wire.Status(err) == http.StatusServiceUnavailable {
			declined.Store(store, true)
		}
		return taken, err
	})
	slow := slices.DeleteFunc(slices.Clone(stores), func(n *cluster.Node) bool { _, is := declined.Load(n); return !is })
	if err == nil || len(slow) == 0 {
		return taken, err
	}
	request.Insist = true
	return protocol.Hedge(ctx, slow, patience, func(ctx context.Context, store *cluster.Node) (frame.Copy, error) { return take(ctx, store, request) })
}

// Closed is only for people and for figures, so a result does not wait long for it.
func (s site) Closed(ctx context.Context, key frame.Key) int64 {
	ctx, cancel := context.WithTimeout(ctx, promptly)
	defer cancel()
	if key.Pass != "" {
		input, _, _ := s.resultDB.Lookup(ctx, key)
		return input.Closed
	}
	for _, store := range s.Holders(key) {
		copies, _ := protocol.List.Call(ctx, s.Client, store, protocol.Selection{Series: key.Series(), Frames: frame.SetOf(key.N)})
		if len(copies) > 0 {
			return slices.MinFunc(copies, frame.Copy.Compare).Closed
		}
	}
	return 0
}

// holders is a site's stores that are up and have a copy of the key, whatever its mark.
func (k *keeper) holders(key frame.Key, site string) []*cluster.Node {
	k.mu.Lock()
	defer k.mu.Unlock()
	var stores []*cluster.Node
	for _, h := range k.view.Holders(key.Series()) {
		if h.Location == site && h.Up && h.Has(key.N) {
			stores = append(stores, h.Node)
		}
	}
	return stores
}

// homes is a site's stores that are up, the best place for the key first.
func (k *keeper) homes(key frame.Key, site string) []*cluster.Node {
	return k.mailbox.upStores(k.placement.Homes(site, key))
}

// archive keeps the results database's packs in the stores, where repair looks after them like any other copy.
type archive struct{ *keeper }

func (a archive) Put(ctx context.Context, key frame.Key, data []byte) error {
	if len(a.homes(key, a.Self.Location)) == 0 || len(a.homes(key, a.Config.OtherSite(a.Self.Location))) == 0 {
		return protocol.ErrNoStore
	}
	pack, at, err := a.putNear(ctx, key, data)
	if err != nil {
		return err
	}
	take := protocol.TakeRequest{Key: key, Sum: pack.Sum, Size: pack.Size, From: at.Name, Mark: frame.Primary, Rank: link.Output}
	_, err = takeAtOne(ctx, a.homes(key, a.Config.OtherSite(at.Location)), promptly, take, a.take)
	return err
}

func (a archive) PutHere(ctx context.Context, key frame.Key, data []byte) error {
	_, _, err := a.putNear(ctx, key, data)
	return err
}

func (a archive) HasHere(key frame.Key) bool { return len(a.holders(key, a.Self.Location)) > 0 }

func (a archive) Has(key frame.Key) bool {
	return a.HasHere(key) || len(a.holders(key, a.Config.OtherSite(a.Self.Location))) > 0
}

func (a archive) Purged(run uint64) bool { return a.runRecord(run).Purged() }

// putNear has a store of this site take a pack, or failing that one of the other, since readers wait for it to be backed up.
func (a archive) putNear(ctx context.Context, key frame.Key, data []byte) (pack frame.Copy, at *cluster.Node, err error) {
	pack = frame.Describe(key, data)
	pack.Mark = frame.Primary
	homes := slices.Concat(a.homes(key, a.Self.Location), a.homes(key, a.Config.OtherSite(a.Self.Location)))
	at, err = protocol.Hedge(ctx, homes, promptly, func(ctx context.Context, store *cluster.Node) (*cluster.Node, error) {
		return store, protocol.Put(ctx, a.Client, store, pack, bytes.NewReader(data))
	})
	return pack, at, err
}

func (a archive) Get(ctx context.Context, key frame.Key, sum frame.Sum) ([]byte, error) {
	// A pack may be asked for before the inventories show it, so its homes are tried too.
	stores := slices.Concat(a.holders(key, a.Self.Location), a.holders(key, a.Config.OtherSite(a.Self.Location)), a.homes(key, a.Self.Location))
	return protocol.Hedge(ctx, stores, promptly, func(ctx context.Context, store *cluster.Node) ([]byte, error) {
		_, body, err := protocol.Get(ctx, a.Client, store, key, sum, 0)
		if err != nil {
			return nil, err
		}
		defer body.Close()
		data, err := io.ReadAll(body)
		if err == nil && frame.SumOf(data) != sum {
			err = fmt.Errorf("%s from %s does not match its checksum", key, store.Name)
		}
		return data, err
	})
}
