package worker

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

const (
	// retryEvery paces a worker that finds no keeper.
	retryEvery = 250 * time.Millisecond
	// compareEvery is the mean time between a worker's looks at another keeper.
	compareEvery = 3 * time.Second
	// looksInATurn outlast a keeper's vote on the build, which begins anew when its only worker returns.
	looksInATurn = 3
	// Every poll carries all of a worker's leases, and each lease brings news, so their cost
	// would grow as the square. A worker lets news gather for this long a lease, up to maxGather.
	gatherEach, maxGather = 100 * time.Microsecond, 250 * time.Millisecond
	// A worker keeps an output that it has carried to its keeper, for another keeper if that one dies. It reports it
	// again after repeatOutputAfter, by when it is mostly committed, and the answer is to drop it.
	repeatOutputAfter = timing.WorkerBeat / 2
	// maxCarried bounds the bytes of outputs in one heartbeat.
	maxCarried = 1 << 20
)

// A contact is the keeper that answered last, and what it said of itself.
type contact struct {
	node   *cluster.Node
	weight protocol.Weight
}

var errNews = errors.New("the worker has news")

func (w *worker) keepers() []*cluster.Node {
	return w.node.Config.Select(w.node.Self.Location, cluster.Keeper)
}

// talk keeps the worker with one keeper of its site until ctx ends, or the worker has been idle for long enough.
func (w *worker) talk(ctx context.Context) error {
	self, config := w.node.Self, w.node.Config
	keepers := w.keepers()
	var background sync.WaitGroup
	defer background.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	better := make(chan *cluster.Node, 1)
	background.Go(func() { w.compare(ctx, better) })

	place := slices.IndexFunc(config.Select(self.Location, cluster.Worker), func(n *cluster.Node) bool { return n.Name == self.Name })
	next := keepers[max(place, 0)%len(keepers)]
	var last *cluster.Node // the keeper that believes it has this worker
	var untried []*cluster.Node
	for busy := time.Now(); ctx.Err() == nil && !w.hasIdled(&busy); {
		if keepers = w.keepers(); !slices.Contains(keepers, next) { // it was removed, and may still answer
			next = keepers[rand.N(len(keepers))]
		}
		if err := w.poll(ctx, next); err != nil {
			next, untried = w.failOver(ctx, next, err, untried, w.keepers())
			continue
		}
		if old := last; old != nil && old != next {
			w.node.Log.Info("moved to another keeper", "from", old.Name, "to", next.Name)
			beat := w.heartbeat(nil)
			beat.Slots, beat.Moved = 0, true
			// If it does not hear this, it expires the worker, and at worst repeats some work.
			background.Go(func() { _ = w.tell(ctx, old, beat) })
		}
		last, untried = next, nil
		clock.Pace(ctx, time.Now(), w.gatherFor())
		select {
		case next = <-better:
		default:
		}
	}
	w.leave(context.WithoutCancel(ctx), last, w.keepers())
	return w.whyLeft(ctx)
}

func (w *worker) gatherFor() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	unheard := time.Duration(0)
	for _, l := range w.leases {
		if l.heard.IsZero() {
			unheard++
		}
	}
	return min(gatherEach*unheard, maxGather)
}

// failOver picks the keeper to try next: the others in a random order, so that
// a dead keeper's workers spread out, and all again after a pause.
func (w *worker) failOver(ctx context.Context, failed *cluster.Node, err error, untried, keepers []*cluster.Node) (*cluster.Node, []*cluster.Node) {
	if ctx.Err() != nil {
		return failed, nil
	}
	if w.keeper.Swap(nil) != nil {
		w.node.Log.Warn("lost the keeper", "keeper", failed.Name, "error", err)
	} else if len(untried) == 0 {
		clock.Sleep(ctx, retryEvery)
	}
	if len(untried) == 0 {
		untried = slices.DeleteFunc(slices.Clone(keepers), func(k *cluster.Node) bool { return k == failed })
		rand.Shuffle(len(untried), func(i, j int) { untried[i], untried[j] = untried[j], untried[i] })
		untried = append(untried, failed)
	}
	return untried[0], untried[1:]
}

// poll makes one exchange. A worker with nothing to say lets the keeper hold the
// answer, and breaks off when it has news. The poll that carries the news is
// never broken off, so a stream of news cannot keep answers from arriving.
func (w *worker) poll(ctx context.Context, keeper *cluster.Node) error {
	known := w.keeper.Load()
	wait := known != nil && known.node == keeper
	if clock.Signalled(w.news) {
		wait = false
	}
	answer, err := w.exchange(ctx, keeper, wait)
	if errors.Is(err, errNews) {
		answer, err = w.exchange(ctx, keeper, false)
	}
	if err != nil {
		return err
	}
	w.keeper.Store(&contact{keeper, answer.Weight})
	w.obey(ctx, keeper, answer)
	return nil
}

// exchange sends a heartbeat and returns the answer. If the keeper may hold it, news breaks it off with errNews.
func (w *worker) exchange(ctx context.Context, keeper *cluster.Node, wait bool) (protocol.PollAnswer, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.WorkerBeat+timing.KeeperAnswer)
	interrupted := make(chan bool, 1)
	go func() {
		news := w.news
		if !wait {
			news = nil
		}
		select {
		case <-news:
			interrupted <- true
			cancel()
		case <-ctx.Done():
			interrupted <- false
		}
	}()
	var atHand *cluster.Node
	if known := w.keeper.Load(); known != nil && known.node == keeper {
		atHand = keeper
	}
	req := protocol.PollRequest{Secret: w.secret, Wait: wait, Heartbeat: w.heartbeat(atHand)}
	req.Renew = w.awaitingPermits(req.Heartbeat.Reports)
	due := timing.KeeperMissed / 2
	if wait {
		due += timing.WorkerBeat
	}
	overdue := time.AfterFunc(due, func() {
		if w.isSilent(ctx, keeper) {
			cancel()
		}
	})
	answer, err := protocol.Poll.Call(ctx, w.node.Client, keeper, req)
	overdue.Stop()
	cancel()
	if <-interrupted {
		return protocol.PollAnswer{}, errNews // any orders will be given again
	}
	if err == nil {
		w.noteHeard(keeper, req.Heartbeat)
	}
	return answer, err
}

// isSilent reports whether a keeper fails to answer a trivial question that another keeper does answer.
// One that is only busy, or a worker that is, does not look like that.
func (w *worker) isSilent(ctx context.Context, keeper *cluster.Node) bool {
	other := w.otherThan(keeper)
	if other == nil {
		return false
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		if _, err := protocol.Weigh.Call(ctx, w.node.Client, keeper, struct{}{}); err == nil {
			cancel()
		}
	}()
	weight, err := protocol.Weigh.Call(ctx, w.node.Client, other, struct{}{})
	return err == nil && weight.Ledger && clock.Sleep(ctx, timing.KeeperMissed/2)
}

// otherThan draws one of the site's other keepers, or nil.
func (w *worker) otherThan(keeper *cluster.Node) *cluster.Node {
	others := slices.DeleteFunc(slices.Clone(w.keepers()), func(k *cluster.Node) bool { return k == keeper })
	if len(others) == 0 {
		return nil
	}
	return others[rand.N(len(others))]
}

// tell sends a last heartbeat.
func (w *worker) tell(ctx context.Context, keeper *cluster.Node, beat work.Heartbeat) error {
	ctx, cancel := context.WithTimeout(ctx, timing.KeeperAnswer)
	defer cancel()
	_, err := protocol.Poll.Call(ctx, w.node.Client, keeper, protocol.PollRequest{Secret: w.secret, Heartbeat: beat})
	return err
}

// leave hands the running leases back, and the finished outputs over.
func (w *worker) leave(ctx context.Context, last *cluster.Node, keepers []*cluster.Node) {
	beat := w.heartbeat(nil)
	beat.Slots = 0
	beat.Reports = slices.DeleteFunc(beat.Reports, func(r work.Report) bool { return r.State != work.Finished })
	if last == nil || w.tell(ctx, last, beat) == nil || len(beat.Reports) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timing.KeeperAnswer)
	defer cancel()
	for _, keeper := range keepers {
		if keeper != last && w.tell(ctx, keeper, beat) == nil {
			return
		}
	}
}

// compare looks at one other keeper now and then, and proposes it if it is the
// better one. Workers look at different moments, so they do not move as a herd.
func (w *worker) compare(ctx context.Context, better chan<- *cluster.Node) {
	var at *cluster.Node
	for idle := 0; clock.Sleep(ctx, compareEvery/2+rand.N(compareEvery)); idle++ {
		mine := w.keeper.Load()
		if mine == nil {
			continue
		}
		if mine.node != at || w.hasLeases() {
			at, idle = mine.node, 0
		}
		other := w.otherThan(mine.node)
		if other == nil {
			continue
		}
		weight, err := protocol.Weigh.Call(ctx, w.node.Client, other, struct{}{})
		now := w.keeper.Load()
		if err != nil || now == nil || now.node != mine.node {
			continue
		}
		if worthMoving(now.weight, weight, cap(w.slots)) || idle >= looksInATurn && needsATurn(now.weight, weight) {
			select {
			case better <- other:
			default:
			}
		}
	}
}

func (w *worker) hasLeases() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.leases) > 0
}

// needsATurn reports whether an idle worker should go to a keeper that has none, and misses as many stores as its own.
// Each may be the only one to reach some frames.
func needsATurn(from, to protocol.Weight) bool {
	return to.Ledger && to.Slots == 0 && to.MissedStores > 0 && to.MissedStores == from.MissedStores
}

// worthMoving reports whether a worker should go from one keeper, which counts
// its slots, to another. What a keeper can reach comes before its load, in which a difference of a tenth is not worth the bother.
func worthMoving(from, to protocol.Weight, slots int) bool {
	if !to.Ledger || !from.Ledger {
		return to.Ledger
	}
	if to.MissedStores != from.MissedStores {
		return to.MissedStores < from.MissedStores
	}
	return to.Slots+slots < from.Slots-from.Slots/10
}
