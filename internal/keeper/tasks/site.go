package tasks

import (
	"context"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/dispatch"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/task"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// site is what the leasing dispatcher asks of the keeper.
type site struct{ *Board }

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

func (s site) Machines(key frame.Key) []string { return s.watch.Machines(s.Holders(key)) }

func (s site) Homes(key frame.Key) []*cluster.Node { return s.watch.Homes(key, s.Self.Location) }

func (s site) Streams(run uint64) []string { return s.watch.StreamsOf(run) }

func (s site) Keepers() []*cluster.Node { return s.watch.Keepers() }

func (s site) Group(outputs frame.Series) task.Group { return s.mailbox.groupOf(outputs) }

func (s site) Served(run uint64, pass string) frame.Set {
	return s.mailbox.servedOf(frame.Series{Run: run, Pass: pass})
}

func (s site) Output(ctx context.Context, key frame.Key) protocol.Input {
	in := []protocol.Input{{Key: key, Holders: s.source(key.Series()).holders(key.N)}}
	addChecksums(ctx, in, []int{0}, s.db.Lookup)
	return in[0]
}

func (s site) Chain(run uint64) ([]results.Pass, bool) {
	record := s.watch.RunRecord(run)
	prompt := s.PromptOf(run, record)
	// Package passes begins one whose files have yet to be chosen.
	if len(prompt.Newest) > 0 || s.SetAside(s.db.PlanOf(prompt), record) != nil {
		return nil, true
	}
	// Opening the run found no mistake. If the cluster file has changed since, the prompt pass must begin all the same.
	chain, _ := s.Config.Now().Chain(run, prompt.PassSpec, s.watch.StreamsOf(run))
	return chain, record.Opened != 0 || record.Ended && prompt.Void()
}

func (s site) Urgent() []uint64 { return *s.urgent.Load() }

func (s site) Votes() map[string]dispatch.Vote { return *s.votes.Load() }

// Halts is worked out at each call, so that no frame is leased between the ledger's news and a later look at it.
func (s site) Halts(run uint64, pass string) string {
	switch record := s.mailbox.runRecord(run); {
	case record.Deleted():
		return "the run was deleted"
	case pass == frame.Prompt && !s.HasPrompt(run, record):
		return "the run has no prompt pass"
	case s.SetAside(s.db.Plan(run, pass), record) != nil:
		return "the pass costs too much"
	case pass == frame.Prompt && s.Conflict(run, frame.Prompt, record) != "":
		return "the pass conflicts with its run's record"
	}
	return s.HeldByQuota(run, pass)
}

// Closed is only for people and for figures, so results do not wait long for it.
func (s site) Closed(ctx context.Context, keys []frame.Key) []int64 {
	closed := make([]int64, len(keys))
	s.askClosed(ctx, keys, closed, s.Holders)
	s.askClosed(ctx, keys, closed, s.allHolders) // the store that a frame was read from may have stopped since
	ctx, cancel := context.WithTimeout(ctx, watch.Promptly)
	defer cancel()
	for i, key := range keys {
		if key.Pass != "" {
			input, _, _ := s.db.Lookup(ctx, key)
			closed[i] = input.Closed
		}
	}
	return closed
}

// allHolders is the live machines, wherever they are, that have a frame.
func (s site) allHolders(key frame.Key) (stores []*cluster.Node) {
	for _, h := range s.watch.Snapshot(key.Run).Holders(key.Series()) {
		if h.Up && h.All().Has(key.N) {
			stores = append(stores, h.Node)
		}
	}
	return stores
}

// askClosed fills in the times that raw frames still lack, by the first of each one's holders to say.
func (s site) askClosed(
	ctx context.Context, keys []frame.Key, closed []int64, holders func(frame.Key) []*cluster.Node,
) {
	places, lacking := map[*cluster.Node][]int{}, 0
	var stores []*cluster.Node
	for i, key := range keys {
		if key.Pass != "" || closed[i] != 0 {
			continue
		}
		lacking++
		for _, store := range holders(key) {
			if places[store] = append(places[store], i); len(places[store]) == 1 {
				stores = append(stores, store)
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, watch.Promptly)
	defer cancel()
	for answer, err := range watch.Ask(stores, func(store *cluster.Node) ([]int64, error) {
		return protocol.ClosingTimes.Call(ctx, s.Client, store, pick(keys, places[store]))
	}) {
		for j, i := range places[answer.Node] {
			if err == nil && j < len(answer.Value) && closed[i] == 0 && answer.Value[j] != 0 {
				closed[i], lacking = answer.Value[j], lacking-1
			}
		}
		if lacking == 0 {
			return
		}
	}
}

// pick lists the members at some places.
func pick[T any](all []T, places []int) []T {
	picked := make([]T, len(places))
	for j, i := range places {
		picked[j] = all[i]
	}
	return picked
}

func (s site) MissedStores() int { return s.watch.MissedStores() }

// unpurged is the results database without the passes of purged runs, so that the dispatcher forgets those.
type unpurged struct{ *resultdb.DB }

func (db unpurged) Pass(run uint64, name string) (_ results.Pass, begun bool) {
	if db.Purged(run) {
		return results.Pass{}, false
	}
	return db.DB.Pass(run, name)
}

func (db unpurged) Passes(run uint64) []results.Pass {
	if db.Purged(run) {
		return nil
	}
	return db.DB.Passes(run)
}
