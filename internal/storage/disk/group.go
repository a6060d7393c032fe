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
func (g *Group[T]) Join(item T, run func([]T) error) error {
	g.mu.Lock()
	leader := g.next == nil
	if leader {
		g.next = &round[T]{done: make(chan struct{})}
	}
	r := g.next
	r.items = append(r.items, item)
	g.mu.Unlock()

	if leader {
		g.turn.Lock()
		g.mu.Lock()
		g.next = nil
		g.mu.Unlock()
		r.err = run(r.items)
		g.turn.Unlock()
		close(r.done)
	}
	<-r.done
	return r.err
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
