package tasks

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/keeper/locate"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

const (
	// farCopyTimeout is how long a keeper asks the other site to take an output before it leaves that to repair.
	farCopyTimeout = 2 * time.Second
	// welcomeLife is how long a store's word holds that small outputs may be deposited with it. So they are deposited
	// only while they are frequent. That is when their cost matters more than the round trip that it adds to a result.
	welcomeLife = watch.Promptly
)

// CopyOutput has a second machine take an output, which also proves that the first store has it. A neighbour and a
// store of the other site are asked at the same moment, and the latter is waited for only if no neighbour is prompt.
func (s site) CopyOutput(ctx context.Context, output frame.Copy, at *cluster.Node) (frame.Copy, error) {
	if at == nil {
		return frame.Copy{}, errors.New("the output's store has been removed from the cluster")
	}
	far := s.watch.Homes(output.Key, s.Config.OtherSite(s.Self.Location))
	near := slices.DeleteFunc(s.Homes(output.Key), func(n *cluster.Node) bool { return n == at })
	if len(near) > 0 {
		s.sendFar(output, at)
	}
	patience := watch.Promptly + time.Duration(float64(output.Size)/locate.SlowCopyRate*float64(time.Second))
	stores := slices.Concat(s.nearCopies.Order(near), far)
	return locate.TakeAtOne(ctx, stores, patience, s.takeRequest(output, at), s.take)
}

func (s site) takeRequest(output frame.Copy, at *cluster.Node) protocol.TakeRequest {
	return protocol.TakeRequest{
		Key: output.Key, Sum: output.Sum, Size: output.Size, From: at.Name, Mark: frame.Pending,
		Rank: link.RankOfOutputs(s.Config.Now(), output.Key.Series()),
	}
}

// sendFar asks the other site to fetch an output, and does not wait. If that fails, repair makes the copy.
func (s site) sendFar(output frame.Copy, at *cluster.Node) {
	if far := s.watch.Homes(output.Key, s.Config.OtherSite(s.Self.Location)); len(far) > 0 {
		s.watch.Background.Go(func() {
			ctx, cancel := context.WithTimeout(s.watch.Life, farCopyTimeout)
			defer cancel()
			_, _ = s.take(ctx, far[0], s.takeRequest(output, at))
		})
	}
}

func (s site) take(ctx context.Context, store *cluster.Node, request protocol.TakeRequest) (frame.Copy, error) {
	began := time.Now()
	taken, err := protocol.Take.Unhurried().Call(ctx, s.Client, store, request)
	s.noteCopy(store, request.Rank, began, request.Size, err == nil, taken.Welcome)
	return taken.Copy, err
}

// noteCopy takes in how a store has answered a request for outputs.
func (s site) noteCopy(store *cluster.Node, rank link.Rank, began time.Time, size int64, done, welcome bool) {
	if store.Location == s.Self.Location {
		s.nearCopies.Note(store, began, size, done)
	}
	s.welcomes.note(store, rank, done && welcome && time.Since(began) < watch.Promptly)
}

// Deposit sends small outputs of one pass to two stores each, with one call to each store. See
// journal/outputs-by-the-batch.md.
func (s site) Deposit(ctx context.Context, outputs []protocol.Small, safe func(places []int)) {
	rank := link.RankOfOutputs(s.Config.Now(), outputs[0].Copy.Key.Series())
	places := map[*cluster.Node][]int{}
	var stores []*cluster.Node
	for i, output := range outputs {
		for _, store := range s.depositories(output.Copy.Key, rank) {
			if places[store] = append(places[store], i); len(places[store]) == 1 {
				stores = append(stores, store)
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, watch.Promptly)
	defer cancel()
	first := make([]*cluster.Node, len(outputs)) // to have taken each
	for answer, err := range watch.Ask(stores, func(store *cluster.Node) (protocol.Deposited, error) {
		return s.deposit(ctx, store, pick(outputs, places[store]))
	}) {
		var twice []int
		for j, i := range places[answer.Node] {
			if _, refused := answer.Value.Refused[j]; err != nil || refused {
				continue
			}
			if first[i] == nil {
				first[i] = answer.Node
			} else if twice = append(twice, i); first[i].Location == answer.Node.Location {
				s.sendFar(outputs[i].Copy, first[i])
			}
		}
		if len(twice) > 0 {
			safe(twice)
		}
	}
}

// depositories is two stores for an output, or none. The second is at the other site if that welcomes it, which spares
// a neighbour's copy, and all the work of dropping that again.
func (s site) depositories(key frame.Key, rank link.Rank) []*cluster.Node {
	near, far := s.nearCopies.Order(s.Homes(key)), s.watch.Homes(key, s.Config.OtherSite(s.Self.Location))
	switch {
	case len(near) > 0 && len(far) > 0 && s.welcomes.has(far[0], rank):
		return []*cluster.Node{near[0], far[0]}
	case len(near) > 1:
		return near[:2]
	}
	return nil
}

// PutOutput has one store of this site keep a small output, and names that store.
func (s site) PutOutput(ctx context.Context, output protocol.Small) (*cluster.Node, error) {
	put := func(ctx context.Context, store *cluster.Node) (*cluster.Node, error) {
		answer, err := s.deposit(ctx, store, []protocol.Small{output})
		if why, refused := answer.Refused[0]; refused {
			err = errors.New(why)
		}
		return store, err
	}
	return protocol.Hedge(ctx, s.nearCopies.Order(s.Homes(output.Copy.Key)), watch.Promptly, put)
}

func (s site) deposit(ctx context.Context, store *cluster.Node, outputs []protocol.Small) (protocol.Deposited, error) {
	first, began := outputs[0].Copy, time.Now()
	request := protocol.DepositRequest{Outputs: outputs, Rank: link.RankOfOutputs(s.Config.Now(), first.Key.Series())}
	if store.Location == s.Self.Location {
		request.OwnersPart = s.OwnersPart(first.Key.Run, first.Key.Pass)
	}
	answer, err := protocol.Deposit.Call(ctx, s.Client, store, request)
	s.noteCopy(store, request.Rank, began, first.Size, err == nil && len(answer.Refused) == 0, answer.Welcome)
	return answer, err
}

// welcomes has the time of each store's latest answer about each rank, if that was a prompt Welcome.
type welcomes struct{ latest sync.Map }

type welcome struct {
	store string
	rank  link.Rank
}

func (w *welcomes) note(store *cluster.Node, rank link.Rank, given bool) {
	if given {
		w.latest.Store(welcome{store.Name, rank}, time.Now())
	} else {
		w.latest.Delete(welcome{store.Name, rank})
	}
}

func (w *welcomes) has(store *cluster.Node, rank link.Rank) bool {
	at, given := w.latest.Load(welcome{store.Name, rank})
	return given && time.Since(at.(time.Time)) < welcomeLife
}
