package backup

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/keeper/catalog"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// Archive keeps the results database's packs in the stores, where repair looks after them like any other copy.
type Archive struct {
	*node.Node
	watch *watch.Watcher
}

// NewArchive makes a keeper's Archive.
func NewArchive(watcher *watch.Watcher) Archive { return Archive{watcher.Node, watcher} }

// Shown asks every store, since a keeper that has just started or woken does not know which are up.
func (a Archive) Shown(ctx context.Context) (all []results.Marks, silent []string) {
	ctx, cancel := context.WithTimeout(ctx, watch.SecondLocationWait)
	defer cancel()
	stores := a.Config.Select("", cluster.Store)
	answers, unheard := watch.AskAll(ctx, a.Client, protocol.Shown, stores, protocol.Done{})
	silent = cluster.Names(unheard)
	for _, notes := range answers {
		if a.watch.Foreign(notes.Node) {
			silent = append(silent, notes.Node.Name)
			continue
		}
		for _, note := range notes.Value {
			marks, _ := results.ParseMarks(note) // one with no marks still says that there has been a ledger
			all = append(all, marks)
		}
	}
	return all, silent
}

// Put stores a pack at both sites, on two stores of each if it can.
func (a Archive) Put(ctx context.Context, key frame.Key, data []byte) error {
	if len(a.watch.Homes(key, a.Self.Location)) == 0 ||
		len(a.watch.Homes(key, a.Config.OtherSite(a.Self.Location))) == 0 {
		return protocol.ErrNoStore
	}
	pack, at, err := a.putNear(ctx, key, data)
	if err != nil {
		return err
	}
	// A site with only one store that takes the pack does not hold it up. Repair makes that copy when it can.
	_ = a.copyTo(ctx, at.Location, 1, pack, at)
	return a.copyTo(ctx, a.Config.OtherSite(at.Location), 2, pack, at)
}

// copyTo has up to so many further stores of a site take a pack. It fails only if none does.
func (a Archive) copyTo(ctx context.Context, site string, copies int, pack frame.Copy, from *cluster.Node) error {
	take := protocol.TakeRequest{
		Key: pack.Key, Sum: pack.Sum, Size: pack.Size, From: from.Name, Mark: frame.Primary,
		Rank: link.Output, Insist: true,
	}
	stores := a.watch.Homes(pack.Key, site)
	for made, last := 0, from; made < copies; made++ {
		stores = slices.DeleteFunc(slices.Clone(stores), func(n *cluster.Node) bool { return n == last })
		var err error
		last, err = protocol.Hedge(ctx, stores, watch.Promptly,
			func(ctx context.Context, store *cluster.Node) (*cluster.Node, error) {
				_, err := protocol.Take.Call(ctx, a.Client, store, take)
				return store, err
			})
		if err != nil && made == 0 {
			return err
		}
	}
	return nil
}

// PutHere stores one copy of a pack, at this site if it can.
func (a Archive) PutHere(ctx context.Context, key frame.Key, data []byte) error {
	_, _, err := a.putNear(ctx, key, data)
	return err
}

// HasHere reports whether a store of this site answers and has a pack.
func (a Archive) HasHere(key frame.Key) bool { return len(a.watch.Holders(key, a.Self.Location)) > 0 }

// Has reports whether any store answers and has a pack.
func (a Archive) Has(key frame.Key) bool {
	return a.HasHere(key) || len(a.watch.Holders(key, a.Config.OtherSite(a.Self.Location))) > 0
}

// Expect has a pack get a loss record if no store has it, even if no store remembers it.
func (a Archive) Expect(key frame.Key) {
	a.watch.Change(func(view *catalog.View) { view.Expect(key.Series(), frame.SetOf(key.N)) })
}

// Purged reports whether the stores know a run to be purged.
func (a Archive) Purged(run uint64) bool { return a.watch.RunRecord(run).Purged() }

// putNear has a store of this site take a pack, or failing that one of the other, since readers wait for it to be
// backed up.
func (a Archive) putNear(
	ctx context.Context, key frame.Key, data []byte,
) (pack frame.Copy, at *cluster.Node, err error) {
	pack = frame.Describe(key, data)
	pack.Mark = frame.Primary
	homes := slices.Concat(a.watch.Homes(key, a.Self.Location), a.watch.Homes(key, a.Config.OtherSite(a.Self.Location)))
	at, err = protocol.Hedge(
		ctx,
		homes,
		watch.Promptly,
		func(ctx context.Context, store *cluster.Node) (*cluster.Node, error) {
			return store, protocol.Put(ctx, a.Client, store, pack, bytes.NewReader(data))
		},
	)
	return pack, at, err
}

// Get reads a pack, and checks it. A pack is lost only once it has a loss record, which no silence gives it.
func (a Archive) Get(ctx context.Context, key frame.Key, sum frame.Sum) ([]byte, error) {
	data, err := a.read(ctx, key, sum)
	if err == nil {
		return data, nil
	}
	if a.watch.Snapshot(key.Run).Summary(key.Series()).Lost.Has(key.N) {
		return nil, results.ErrPackLost
	}
	return nil, err
}

func (a Archive) read(ctx context.Context, key frame.Key, sum frame.Sum) ([]byte, error) {
	// A pack may be asked for before the inventories show it, so its homes are tried too.
	stores := slices.Concat(
		a.watch.Holders(key, a.Self.Location),
		a.watch.Holders(key, a.Config.OtherSite(a.Self.Location)),
		a.watch.Homes(key, a.Self.Location),
	)
	return protocol.Hedge(ctx, stores, watch.Promptly, func(ctx context.Context, store *cluster.Node) ([]byte, error) {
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
