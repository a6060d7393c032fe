package rig

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

const (
	leaderMetric = "butterfly_ledger_is_leader"
	// leaderPatience covers an election that an earlier fault set off.
	leaderPatience = 30 * time.Second
	askTimeout     = 2 * time.Second
)

func (r *Rig) where(ok func(*machine) bool) []*machine {
	return slices.DeleteFunc(slices.Clone(r.machines), func(m *machine) bool { return !ok(m) })
}

func isLeader(t scenario.Target) bool { return t.Location == scenario.Leader }

func (m *machine) coveredBy(targets []scenario.Target) bool {
	return slices.ContainsFunc(targets, func(t scenario.Target) bool { return t.Covers(m.Location, m.Role) })
}

// candidates lists the machines that targets mean at this moment, in the cluster file's order.
func (r *Rig) candidates(ctx context.Context, targets []scenario.Target) ([]*machine, error) {
	var leader *machine
	if slices.ContainsFunc(targets, isLeader) {
		var err error
		if leader, err = r.leader(ctx); err != nil {
			return nil, err
		}
	}
	return r.where(func(m *machine) bool { return m == leader || m.coveredBy(targets) }), nil
}

// draw picks the machines that a fault strikes. Those that are down can be
// drawn too, so that the draw depends on the seed and not on how the run went.
func draw(f scenario.Fault, candidates []*machine) []*machine {
	unfit := func(m *machine) bool {
		switch f.Do {
		case scenario.Grow:
			return m.grownBy == nil || m.grownBy.Seed != f.Seed
		case scenario.Preempt, scenario.BlackHole:
			return m.Role != cluster.Worker || !m.joined()
		}
		return !m.joined()
	}
	return scenario.Draw(f, slices.DeleteFunc(slices.Clone(candidates), unfit))
}

// exposedTo reports whether a fault might strike the machine, whoever leads by then.
func (m *machine) exposedTo(f scenario.Fault) bool {
	return m.coveredBy(f.Targets) || m.Role == cluster.Ledger && slices.ContainsFunc(f.Targets, isLeader)
}

// leader waits until exactly one ledger member says that it leads. One that
// was deposed while cut off says so too, but only until its next election timeout.
func (r *Rig) leader(ctx context.Context) (*machine, error) {
	for start := time.Now(); ; {
		members := r.where(func(m *machine) bool { return m.Role == cluster.Ledger && m.up() })
		leaders := answering(members, func(m *machine) bool { return r.ask(ctx, m, "/metrics", saysItLeads) })
		if len(leaders) == 1 {
			return leaders[0], nil
		}
		if time.Since(start) > leaderPatience {
			return nil, fmt.Errorf("after %s, %d ledger members say that they lead", leaderPatience, len(leaders))
		}
		if !clock.Sleep(ctx, 100*time.Millisecond) {
			return nil, ctx.Err()
		}
	}
}

func saysItLeads(metrics io.Reader) bool {
	for lines := bufio.NewScanner(metrics); lines.Scan(); {
		if line := lines.Text(); strings.HasPrefix(line, leaderMetric) {
			return strings.HasSuffix(line, " 1")
		}
	}
	return false
}

// answering asks all the machines at once, and lists those that say yes.
func answering(machines []*machine, ask func(*machine) bool) []*machine {
	yes := make([]*machine, len(machines))
	var wg sync.WaitGroup
	for i, m := range machines {
		wg.Go(func() {
			if ask(m) {
				yes[i] = m
			}
		})
	}
	wg.Wait()
	return slices.DeleteFunc(yes, func(m *machine) bool { return m == nil })
}

// ask reports whether a node answers a GET with 200 and a body that pleases ok.
// It asks from the node's own machine, where no cut is in the way.
func (r *Rig) ask(ctx context.Context, m *machine, path string, ok func(io.Reader) bool) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+m.Addr+path, nil)
	if err != nil {
		return false
	}
	request.Header.Set("Authorization", "Bearer "+r.token)
	client := http.Client{
		Timeout:   askTimeout,
		Transport: &http.Transport{DialContext: m.host.Dial, TLSClientConfig: r.tls, DisableKeepAlives: true},
	}
	response, err := client.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK && ok(response.Body)
}
