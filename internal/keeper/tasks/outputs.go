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
	// welcomeLife is how long a store's word holds that small outputs may be brought to it. So they are brought only
	// while they are frequent. That is when their cost matters more than the round trip that it adds to each result.
	welcomeLife = watch.Promptly
)

// CopyOutput has a second machine take an output, which also proves that the first store has it. A neighbour and a
// store of the other site are asked at the same moment, and the latter is waited for only if no neighbour is prompt.
func (s site) CopyOutput(ctx context.Context, output frame.Copy, at *cluster.Node) (frame.Copy, error) {
	if at == nil {
		return frame.Copy{}, errors.New("the output's store has been removed from the cluster")
	}
	request := protocol.TakeRequest{
		Key: output.Key, Sum: output.Sum, Size: output.Size, From: at.Name, Mark: frame.Pending,
		Rank: link.RankOfOutputs(s.Config.Now(), output.Key.Series()),
	}
	far := s.watch.Homes(output.Key, s.Config.OtherSite(s.Self.Location))
	if len(far) > 0 && output.Size <= protocol.MaxSmall && s.welcomes.has(far[0], request.Rank) {
		if copied, err := s.bring(ctx, request, at, far[0]); err == nil {
			return copied, nil
		}
	}
	near := slices.DeleteFunc(s.Homes(output.Key), func(n *cluster.Node) bool { return n == at })
	if len(far) > 0 && len(near) > 0 {
		s.watch.Background.Go(func() {
			ctx, cancel := context.WithTimeout(s.watch.Life, farCopyTimeout)
			defer cancel()
			_, _ = s.take(ctx, far[0], request) // if it fails, repair makes the copy
		})
	}
	patience := watch.Promptly + time.Duration(float64(output.Size)/locate.SlowCopyRate*float64(time.Second))
	return locate.TakeAtOne(ctx, slices.Concat(s.nearCopies.Order(near), far), patience, request, s.take)
}

// bring takes a small output to the other site. That spares a neighbour's copy, and all the work of dropping it again.
// See journal/small-frames.md.
func (s site) bring(ctx context.Context, request protocol.TakeRequest, from, to *cluster.Node) (frame.Copy, error) {
	ctx, cancel := context.WithTimeout(ctx, watch.Promptly)
	defer cancel()
	wanted := frame.Copy{Key: request.Key, Sum: request.Sum}
	small, err := protocol.ReadSmall.Unhurried().Call(ctx, s.Client, from, wanted)
	if err != nil {
		return frame.Copy{}, err
	}
	request.Brought = &small
	return s.take(ctx, to, request)
}

func (s site) take(ctx context.Context, store *cluster.Node, request protocol.TakeRequest) (frame.Copy, error) {
	began := time.Now()
	taken, err := protocol.Take.Unhurried().Call(ctx, s.Client, store, request)
	if store.Location == s.Self.Location {
		s.nearCopies.Note(store, began, request.Size, err == nil)
	}
	s.welcomes.note(store, request.Rank, taken.Welcome && time.Since(began) < watch.Promptly)
	return taken.Copy, err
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
