package disk

import "sync"

// A Group lets callers share one slow step, such as a sync. Those who arrive
// while a round runs form the next, so nobody waits on a timer, and a round is
// bounded by the number of callers.
type Group[T any] struct {
	turn ioLock // held while a round runs
	mu   sync.Mutex
	next *round[T]
}

type round[T any] struct {
	items []T
	err   error
	done  chan struct{}
}

// Join returns the outcome of a call to run that began after Join did.
func (g *Group[T]) Join(item T, run func([]T) error) error { return g.joinAll([]T{item}, run) }

func (g *Group[T]) joinAll(items []T, run func([]T) error) error {
	return g.gather(items, func(claim func() []T) error {
		g.turn.Lock()
		defer g.turn.Unlock()
		return run(claim())
	})
}

// gather adds items to the next round, and returns its outcome. The first to come leads it, and must claim it.
// That gives all of its items, or none if it has been claimed before.
func (g *Group[T]) gather(items []T, lead func(claim func() []T) error) error {
	g.mu.Lock()
	leader := g.next == nil
	if leader {
		g.next = &round[T]{done: make(chan struct{})}
	}
	r := g.next
	r.items = append(r.items, items...)
	g.mu.Unlock()

	if leader {
		r.err = lead(func() []T { return g.claim(r) })
		close(r.done)
	}
	<-r.done
	return r.err
}

func (g *Group[T]) claim(r *round[T]) []T {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.next != r {
		return nil
	}
	g.next = nil
	return r.items
}

// An ioLock is a mutex that is held while the disk works. It is made of a channel, because
// testing/synctest stops its clock for a goroutine that waits for a sync.Mutex.
type ioLock struct {
	made  sync.Once
	taken chan struct{}
}

func (l *ioLock) Lock() {
	l.made.Do(func() { l.taken = make(chan struct{}, 1) })
	l.taken <- struct{}{}
}

func (l *ioLock) Unlock() { <-l.taken }
