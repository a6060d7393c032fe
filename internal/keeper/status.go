package keeper

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/dispatch"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/wire"
	"github.com/halcyon-daq/butterfly/internal/work"
)

const (
	// recentRuns is how many finished runs the status shows.
	recentRuns = 3
	// censusWait is how long a keeper has to answer for its workers to be counted.
	censusWait = 2 * time.Second
	// shortestReason is as far as the reason for a stall is shortened. Beyond that, passes are left out.
	shortestReason = 64
)

func (k *keeper) getStatus(w http.ResponseWriter, _ *http.Request, _ target) error {
	status := k.status()
	status.Runs, status.Health = firstPage(status.Runs), k.judged().Health
	return wire.WriteJSON(w, http.StatusOK, status)
}

func (k *keeper) status() client.Status {
	status := client.Status{Site: k.Self.Location, Keeper: k.Self.Name, AsOf: clock.Now().UTC(), Workers: k.workers(), Runs: []client.Run{}}
	status.LedgerMembers = k.ledgerMembers()
	status.Builds, status.OddWorkers = k.builds(), k.oddWorkers()
	if err := k.resultDB.Problem(); err != nil {
		status.Ledger = err.Error()
	}
	for i, run := range k.summaries() {
		owed := run.Owed[k.Config.Sites[0]] + run.Owed[k.Config.Sites[1]]
		unfinished := !run.Settled || owed > 0 || run.BeyondEnd+run.Rejected > 0 || slices.ContainsFunc(run.Passes, func(p client.Pass) bool { return !p.Over() })
		if i < recentRuns || unfinished {
			status.Runs = append(status.Runs, run)
		}
	}

	k.mu.Lock()
	defer k.mu.Unlock()
	for _, s := range k.view.Sources() {
		n := client.NodeStatus{
			Name: s.Name, Location: s.Location, Role: string(s.Role), Up: s.Up, Draining: s.Draining, CaughtUp: s.CaughtUp,
			UsedBytes: s.Gauges.Used, CapacityBytes: s.Gauges.Capacity, PinnedBytes: s.Gauges.Pinned,
			LiveBytes: s.Gauges.Live, BackfillBytes: s.Gauges.Backfill, Disks: s.Gauges.Disks,
			Foreign: k.foreign(s.Node), SetAside: s.Gauges.Asides,
		}
		for _, out := range s.Gauges.DisksOut {
			n.DisksOut = append(n.DisksOut, client.DiskProblem(out))
		}
		if !s.Up {
			n.SilentSeconds = min(time.Since(s.Asked), time.Since(k.awake)).Seconds()
		}
		status.Nodes = append(status.Nodes, n)
	}
	return status
}

// An announcement is what a keeper tells all others, through the ledger, of its workers.
type announcement struct {
	Workers client.Workers
	Stalled map[string]string `json:",omitempty"` // by stallKey
}

// encode shortens the announcement until the ledger takes it, since one that is cut off cannot be read.
func (a announcement) encode() []byte {
	a.Stalled = maps.Clone(a.Stalled)
	for keep := work.MaxError; ; keep /= 2 {
		value, _ := json.Marshal(a) // it is strings and numbers
		if len(value) <= results.MaxAnnouncement {
			return value
		}
		for _, key := range slices.Sorted(maps.Keys(a.Stalled)) {
			if keep >= shortestReason {
				a.Stalled[key] = a.Stalled[key][:min(keep, len(a.Stalled[key]))]
			} else if len(a.Stalled) > keep {
				delete(a.Stalled, key)
			}
		}
	}
}

func stallKey(run uint64, pass string) string { return fmt.Sprint(run, "/", pass) }

// announce tells the ledger of this keeper's workers, and reads what the others have told it.
func (k *keeper) announce(ctx context.Context) {
	for clock.Sleep(ctx, tendEvery) {
		all := k.exchangeAnnouncements()
		k.countBuilds(k.takeCensus(ctx, all))
		k.announced.Store(&all)
	}
}

// takeCensus asks the keepers for their workers' builds, and leaves out those that do not answer now. A dead one's announcement
// lasts as long as its session, by when its workers are in another's. If a whole site is silent, they have nowhere to go.
func (k *keeper) takeCensus(ctx context.Context, all map[*cluster.Node]announcement) dispatch.Census {
	ctx, cancel := context.WithTimeout(ctx, censusWait)
	defer cancel()
	others := slices.DeleteFunc(slices.Collect(maps.Keys(all)), func(n *cluster.Node) bool { return n == k.Self })
	counts, total := askAll(ctx, k.Client, census, others, struct{}{}), k.dispatcher.Census()
	answers := map[string]bool{k.Self.Location: true}
	for i, n := range others {
		if counts[i] != nil {
			answers[n.Location] = true
			total.Merge(*counts[i])
		}
	}
	for i, n := range others {
		if counts[i] == nil && answers[n.Location] {
			delete(all, n)
		}
	}
	return total
}

func (k *keeper) exchangeAnnouncements() map[*cluster.Node]announcement {
	own := announcement{Workers: k.dispatcher.Workers(), Stalled: map[string]string{}}
	for _, run := range k.resultDB.Runs() {
		for _, pass := range k.resultDB.Passes(run) {
			if why := k.dispatcher.Stalled(run, pass.Name); why != "" {
				own.Stalled[stallKey(run, pass.Name)] = why
			}
		}
	}
	k.resultDB.Announce(own.encode())
	others := map[*cluster.Node]announcement{}
	for name, value := range k.resultDB.Announced() {
		var a announcement
		if n := k.Config.Node(name); n != nil && json.Unmarshal(value, &a) == nil {
			others[n] = a
		}
	}
	others[k.Self] = own
	return others
}

// workers counts each site's workers.
func (k *keeper) workers() map[string]client.Workers {
	sites := map[string]client.Workers{k.Config.Sites[0]: {}, k.Config.Sites[1]: {}}
	for n, a := range *k.announced.Load() {
		sum := sites[n.Location]
		sum.Workers += a.Workers.Workers
		sum.Quarantined += a.Workers.Quarantined
		sum.Slots += a.Workers.Slots
		sum.Busy += a.Workers.Busy
		sites[n.Location] = sum
	}
	return sites
}

// stalled is some keeper's reason why a pass cannot go on, or empty.
func (k *keeper) stalled(run uint64, pass string) (why string) {
	if !k.resultDB.Loaded() {
		return "this keeper has not read the ledger, and so cannot count its results"
	}
	for _, a := range *k.announced.Load() {
		why = max(why, a.Stalled[stallKey(run, pass)])
	}
	return why
}
