package worker

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/worker/memory"
	"github.com/halcyon-daq/butterfly/program"
)

// A keeper leases a task only where its program's `memory` and `needs` are free. The worker picks the very devices, and
// stops the idle processes that are in the way.

type device struct{ kind, id string }

// A share is what one task has of its worker's stock.
type share struct {
	amounts work.Amounts
	devices []device // in order
}

// A stock is a worker's memory and resources.
type stock struct {
	resources cluster.Resources
	has       work.Amounts

	mu    sync.Mutex
	inUse work.Amounts
	taken map[device]bool
}

func newStock(self *cluster.Node, simulated bool) *stock {
	s := &stock{resources: self.Resources, has: work.Amounts{}, inUse: work.Amounts{}, taken: map[device]bool{}}
	for kind, ids := range self.Resources {
		s.has[kind] = int64(len(ids))
	}
	bytes := int64(self.Memory)
	if bytes == 0 && !simulated {
		bytes = memory.Total()
	}
	if bytes > 0 {
		s.has[work.Memory] = bytes
	}
	return s
}

// take waits only while a dropped attempt's program is dying, or processes are being started ahead of their tasks.
func (s *stock) take(ctx context.Context, spec cluster.Program, holders func() map[device]int) (got share, _ error) {
	if spec.Amounts() == nil {
		return got, nil
	}
	if s.has.Fit(spec.Amounts(), nil, 1) == 0 {
		why := fmt.Sprintf("a task needs %v, and this worker has only %v", spec.Amounts(), s.has)
		return got, &handBack{work.LargeDir, strings.ReplaceAll(why, "map[", "[")}
	}
	fits := false
	await(ctx, func() bool {
		got, fits = s.tryTake(spec, holders())
		return fits
	})
	if !fits {
		return got, fmt.Errorf("%w: %w", errEnvironment, ctx.Err())
	}
	return got, nil
}

// tryTake takes the free devices that have the lowest cost, if the task fits now.
func (s *stock) tryTake(spec cluster.Program, cost map[device]int) (got share, fits bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.has.Fit(spec.Amounts(), s.inUse, 1) == 0 {
		return got, false
	}
	got.amounts = spec.Amounts()
	s.inUse.Add(got.amounts, 1)
	for _, kind := range slices.Sorted(maps.Keys(spec.Needs)) {
		var free []device
		for _, id := range s.resources[kind] {
			if d := (device{kind, id}); !s.taken[d] {
				free = append(free, d)
			}
		}
		slices.SortStableFunc(free, func(a, b device) int { return cmp.Compare(cost[a], cost[b]) })
		for _, d := range free[:spec.Needs[kind]] {
			s.taken[d], got.devices = true, append(got.devices, d)
		}
	}
	return got, true
}

func (s *stock) release(given share) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.inUse.Add(given.amounts, -1)
	for _, d := range given.devices {
		delete(s.taken, d)
	}
}

// variables tell a process of its devices. Every kind is set, so that a task that has no GPU sees no other task's.
func (s *stock) variables(given share) (env []string) {
	for kind := range s.resources {
		var ids []string
		for _, d := range given.devices {
			if d.kind == kind {
				ids = append(ids, d.id)
			}
		}
		env = append(env, program.Variable("RESOURCE", kind)+"="+strings.Join(ids, ","))
		if kind == "gpu" {
			env = append(env, "CUDA_VISIBLE_DEVICES="+strings.Join(ids, ","))
		}
	}
	return env
}

// holdersFor gives the cost to a task of each device that an idle process has open. It is negative if that process can
// take the task, and positive if it would have to be stopped.
func (p *programs) holdersFor(in *installation, t *task) map[device]int {
	if len(in.spec.Needs) == 0 {
		return nil
	}
	cost, settings := map[device]int{}, sync.OnceValue(t.settings)
	p.mu.Lock()
	defer p.mu.Unlock()
	for name, idle := range p.idle {
		for i, r := range idle {
			for _, d := range r.share.devices {
				if cost[d] = 1 + i; name == in.name && r.accepts(settings) {
					cost[d] = -1 - i // the same for all of one process's, so that they stay together
				}
			}
		}
	}
	return cost
}

// evictIdle comes before a process starts for a task. It stops the idle resident processes that have the task's
// devices, and as many more as it takes for the `memory` of all the rest to fit.
func (p *programs) evictIdle(given share) {
	if given.amounts == nil {
		return
	}
	p.stock.mu.Lock()
	inUse := maps.Clone(p.stock.inUse)
	p.stock.mu.Unlock()
	var stopping sync.WaitGroup
	defer stopping.Wait()
	p.mu.Lock()
	defer p.mu.Unlock()
	for name, idle := range p.idle {
		p.idle[name] = slices.DeleteFunc(idle, func(r *resident) bool {
			isGiven := func(d device) bool { return slices.Contains(given.devices, d) }
			size := work.Amounts{work.Memory: max(r.share.amounts[work.Memory], 1)}
			if slices.ContainsFunc(r.share.devices, isGiven) ||
				size[work.Memory] > 1 && p.stock.has.Fit(size, inUse, 1) == 0 {
				stopping.Go(r.dismiss)
				return true
			}
			inUse.Add(r.share.amounts, 1)
			return false
		})
	}
}
