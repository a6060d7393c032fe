package results_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/lab/resultstest"
)

const (
	simStreams = 3
	simFrames  = 40
)

// TestSimulation races three Cores over the same frames. Their transactions are
// lost, delayed past their timeouts, reordered and repeated; their mirrors lag;
// they restart and lose sessions; and the archive comes and goes.
func TestSimulation(t *testing.T) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			for range 2500 {
				w.step()
			}
			w.calm()
			w.judge()
		})
	}
}

type world struct {
	*testing.T
	rng     *rand.Rand
	now     time.Time
	ledger  resultstest.Ledger
	archive resultstest.Archive
	keepers []*keeper
	network []*message
	names   int

	shown map[frame.Key]results.Result // the first answer that anybody gave for each frame
	order []results.Result             // the longest listing so far
}

type keeper struct {
	*results.Core
	name     string
	revision int64
	session  int64
	offers   []offer
	claims   []*results.Proposal
}

type offer struct {
	*results.Proposal
	result results.Result
}

type message struct {
	txn   results.Txn
	reply func(made bool) // nil once the sender has stopped waiting
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{T: t, rng: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1e9, 0), shown: map[frame.Key]results.Result{}}
	for i := range 3 {
		k := &keeper{name: fmt.Sprint("keeper-", i)}
		w.keepers = append(w.keepers, k)
		w.restart(k)
	}
	w.rest(3)
	begin, _, err := w.keepers[0].Begin(results.Pass{Run: 1, Name: frame.Prompt})
	w.must(err)
	w.ledger.Write(*begin)
	w.rest(1)
	return w
}

func (w *world) must(err error) {
	if err != nil {
		w.Helper()
		w.Fatal(err)
	}
}

func (w *world) name() string { w.names++; return fmt.Sprintf("n%d-", w.names) }

func simSeries(i int) frame.Series {
	return frame.Series{Run: 1, Pass: frame.Prompt, Stream: fmt.Sprint("s", i)}
}

func (w *world) anyKey() frame.Key {
	return simSeries(w.rng.IntN(simStreams)).At(w.rng.Uint32N(simFrames))
}

func (w *world) restart(k *keeper) {
	var seen results.Marks
	if k.Core != nil && w.rng.IntN(2) == 0 {
		seen = k.Seen()
	}
	limits := results.Limits{Pack: 1 + w.rng.IntN(6), Index: 1 + w.rng.IntN(4), Recent: w.rng.IntN(12), Idle: 3 * time.Second}
	*k = keeper{name: k.name, Core: results.NewCore(k.name, w.name(), seen, limits), session: w.ledger.Grant()}
	k.SetSession(k.session)
	w.reload(k)
}

func (w *world) reload(k *keeper) {
	k.revision = w.ledger.Revision()
	_, err := k.Load(w.ledger.Snapshot())
	w.must(err)
}

func (w *world) step() {
	k := w.keepers[w.rng.IntN(len(w.keepers))]
	w.now = w.now.Add(time.Duration(w.rng.IntN(30)) * time.Millisecond)
	switch roll := w.rng.IntN(1000); {
	case roll < 100:
		w.offer(k, w.anyKey())
	case roll < 140:
		k.claims = append(k.claims, k.Claim([]frame.Key{w.anyKey(), w.anyKey(), w.anyKey()}))
	case roll < 160:
		k.Unclaim([]frame.Key{w.anyKey(), w.anyKey()})
	case roll < 330:
		w.send(k)
	case roll < 420:
		w.compactions(k)
	case roll < 700:
		w.disturb()
	case roll < 940:
		w.follow(k, k.revision+w.rng.Int64N(w.ledger.Revision()-k.revision+1))
	case roll < 965:
		w.list(k)
	case roll < 980:
		w.reload(k)
	case roll < 985:
		w.restart(k)
	case roll < 990:
		w.ledger.Expire(1 + w.rng.Int64N(k.session))
	case roll < 995:
		k.AbandonAll(context.DeadlineExceeded)
	default:
		w.archive.Dark.Store(!w.archive.Dark.Load())
	}
	if w.rng.IntN(200) == 0 {
		w.renew(k)
	}
}

func (w *world) renew(k *keeper) {
	k.session = w.ledger.Grant()
	k.SetSession(k.session)
}

func (w *world) offer(k *keeper, key frame.Key) {
	r := results.Result{Key: key, Attempt: w.name(), Site: k.name, Failed: w.rng.IntN(8) == 0, Committed: w.now.UnixMilli()}
	r.Used = work.Usage{CPUMillis: uint64(w.names), PeakKiB: uint64(w.names % 97)}
	k.offers = append(k.offers, offer{k.Commit(r), r})
}

func (w *world) send(k *keeper) {
	if core, write := k.Core, k.Next(w.now); write != nil {
		w.network = append(w.network, &message{write.Txn, func(made bool) { core.Finished(write, made) }})
	}
}

func (w *world) compactions(k *keeper) {
	compactions, err := k.Compactions(w.now)
	w.must(err)
	for _, s := range k.Shipments() {
		if w.deliver(s) {
			compactions = append(compactions, s.Trim)
		}
	}
	for _, t := range compactions {
		w.network = append(w.network, &message{txn: *t})
	}
}

func (w *world) deliver(s results.Shipment) bool {
	for _, key := range slices.SortedFunc(maps.Keys(s.Objects), frame.Key.Compare) {
		data, _ := w.ledger.Read(w.Context(), s.Objects[key])
		if data == nil || w.archive.Put(w.Context(), key, data) != nil {
			return false
		}
	}
	return true
}

// disturb does something to a message, usually a new one, so that some grow very old.
func (w *world) disturb() {
	if len(w.network) == 0 {
		return
	}
	i := max(w.rng.IntN(len(w.network)), w.rng.IntN(len(w.network)))
	m, roll := w.network[i], w.rng.IntN(10)
	arrives, stays := roll >= 2, roll%4 == 1
	made := arrives && w.ledger.Write(m.txn)
	if m.reply != nil {
		m.reply(made && roll != 2)
		m.reply = nil
	}
	if !stays {
		w.network = slices.Delete(w.network, i, i+1)
	}
}

func (w *world) follow(k *keeper, through int64) {
	_, err := k.Apply(w.ledger.Changes(k.revision, through))
	w.must(err)
	k.revision = through
	k.offers = slices.DeleteFunc(k.offers, func(o offer) bool {
		if o.Answered() && o.Err == nil {
			w.lookup(k, o.result.Key)
		}
		return o.Answered()
	})
}

// lookup demands that the frame has a result, and the same as was ever shown.
func (w *world) lookup(k *keeper, key frame.Key) {
	r, packSet, done := k.Find(key)
	if !done {
		w.Fatalf("%s has no result for %s", k.name, key)
	}
	if r == nil {
		var err error
		r, err = results.NewPackLoader(&w.ledger, &w.archive).Lookup(w.Context(), packSet, key)
		w.must(err)
	}
	if _, failed := k.Done(key.Series()); failed.Has(key.N) != r.Failed {
		w.Fatalf("%s counts the failures %v, and shows %+v", k.name, failed, *r)
	}
	w.show(*r)
}

func (w *world) show(r results.Result) {
	if first, ok := w.shown[r.Key]; ok && first != r {
		w.Fatalf("two results were shown:\n%+v\n%+v", first, r)
	}
	w.shown[r.Key] = r
}

// list demands that a listing, resumed anywhere, agrees with every other.
func (w *world) list(k *keeper) {
	packLoader := results.NewPackLoader(&w.ledger, &w.archive)
	for position := w.rng.IntN(len(w.order) + 1); ; {
		some, packSet, count := k.From(1, frame.Prompt, uint64(position))
		if uint64(position) >= count {
			return
		}
		if len(some) == 0 {
			var err error
			some, err = packLoader.From(w.Context(), packSet, uint64(position))
			w.must(err)
		}
		for _, r := range some {
			if w.show(*r); position == len(w.order) {
				w.order = append(w.order, *r)
			}
			if w.order[position] != *r {
				w.Fatalf("result %d was %+v, and at %s is %+v", position, w.order[position], k.name, *r)
			}
			position++
		}
	}
}

// rest runs rounds with no faults.
func (w *world) rest(rounds int) {
	for range rounds {
		for _, k := range w.keepers {
			w.now = w.now.Add(400 * time.Millisecond)
			w.follow(k, w.ledger.Revision())
			w.send(k)
			w.compactions(k)
			for _, m := range w.network {
				if made := w.ledger.Write(m.txn); m.reply != nil {
					m.reply(made)
				}
			}
			w.network = nil
		}
	}
	for _, k := range w.keepers {
		w.follow(k, w.ledger.Revision())
	}
}

func (w *world) calm() {
	w.archive.Dark.Store(false)
	for _, k := range w.keepers {
		w.renew(k)
	}
	w.rest(20)
	w.judgeClaims()
	for s := range simStreams {
		for n := range uint32(simFrames) {
			w.offer(w.keepers[w.rng.IntN(len(w.keepers))], simSeries(s).At(n))
		}
	}
	w.rest(150)
}

// judgeClaims demands that keepers at rest agree on who has what.
func (w *world) judgeClaims() {
	for s := range simStreams {
		var all frame.Set
		for _, k := range w.keepers {
			mine, _ := k.Claims(simSeries(s))
			if both := all.Intersect(mine); !both.Empty() {
				w.Fatalf("two keepers have frames %v", both)
			}
			all = all.Union(mine)
		}
		for _, k := range w.keepers {
			if mine, others := k.Claims(simSeries(s)); !mine.Union(others).Equal(all) {
				w.Fatalf("keepers have %v, but %s has %v and believes that others have %v", all, k.name, mine, others)
			}
			if slices.ContainsFunc(k.claims, func(t *results.Proposal) bool { return !t.Answered() }) {
				w.Fatalf("a claim of %s was never answered", k.name)
			}
		}
	}
}

func (w *world) judge() {
	w.restart(w.keepers[0])
	for _, k := range w.keepers {
		w.list(k)
		if len(k.offers) > 0 {
			w.Fatalf("%d commits of %s were never answered", len(k.offers), k.name)
		}
		for s := range simStreams {
			for n := range uint32(simFrames) {
				w.lookup(k, simSeries(s).At(n))
			}
		}
		var want work.Usage
		for _, r := range w.shown {
			want = want.Plus(r.Used)
		}
		if got := k.Used(simSeries(0).Run, simSeries(0).Pass); got != want {
			w.Fatalf("%s counts %+v for results that used %+v", k.name, got, want)
		}
	}
	if len(w.order) != simStreams*simFrames {
		w.Fatalf("%d results are listed for %d frames", len(w.order), simStreams*simFrames)
	}
	for _, key := range w.ledger.Keys() {
		for _, litter := range []string{"/log/", "/summary/", "/claim/", "packs/"} {
			if strings.Contains(key, litter) {
				w.Fatalf("the ledger is left with %s", key)
			}
		}
	}
}

// The conditions alone must stop a write, before its keeper has noticed anything.
func TestWriteFailsInRolledBackLedger(t *testing.T) {
	w := newWorld(t, 0)
	backup := w.ledger.Clone()
	w.offer(w.keepers[0], simSeries(0).At(0))
	w.rest(2)
	for _, k := range w.keepers {
		w.offer(k, simSeries(0).At(1))
		write := k.Next(w.now.Add(timing.LedgerSession))
		if backup.Write(write.Txn) || new(resultstest.Ledger).Write(write.Txn) || !w.ledger.Write(write.Txn) {
			t.Fatalf("the write of %s does not tell the true ledger from an old or empty one", k.name)
		}
	}
}

func TestAbandonedCommitIsNotSentAgain(t *testing.T) {
	w := newWorld(t, 0)
	k, later := w.keepers[0], w.now.Add(time.Minute)
	result := results.Result{Key: simSeries(0).At(0), Attempt: "a"}
	proposal := k.Commit(result)
	k.Commit(result)
	k.Abandon(proposal, context.Canceled)
	write := k.Next(later)
	if write == nil {
		t.Fatal("a commit was dropped while a caller still waited")
	}
	k.Abandon(proposal, context.Canceled)
	k.Finished(write, false)
	if write := k.Next(later.Add(time.Minute)); write != nil {
		t.Fatalf("sent again: %+v", write.Then)
	}
}
