package wire

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// A place covers a request's connection and a short answer. Whatever more a reader's request needs, its handler
// reserves from the node's budget before it takes it. The collector may let as much again lie about as garbage.
const (
	readersBudget, readersShare = 144 << 20, 96 << 20
	metricsShare                = 16 << 20
	// Workers' messages are decoded within a budget of their own, and their long answers are made and wait to be read within another.
	decodingBudget, decodingShare = 64 << 20, 32 << 20
	answersBudget, answersShare   = 192 << 20, 32 << 20
	// When others have used up the budget for readers, or for answers, modest requests still find room in a spare one.
	spareBudget, spareShare = 24 << 20, 1 << 20

	// petty is how much a request may use without asking.
	petty = 32 << 10
	// budgetWait is less than a client waits for a silent node.
	budgetWait = 5 * time.Second
)

// A budget is memory that holders take in turn. None gets more than a share, so one alone cannot keep the others waiting.
// The jobs of one worker, of which there can be any number, together leave a share to the others.
type budget struct {
	all         *semaphore.Weighted
	size, share int64
	spare       *budget // may be nil

	mu      sync.Mutex
	holders map[string]*holder
	shared  map[any]*shared
	jobs    map[string]*semaphore.Weighted // by their worker; nil unless holders are workers
}

type holder struct {
	users int
	pools []*semaphore.Weighted // all that its claims count against, the narrowest first
}

func newBudget(all, share int64) *budget {
	return &budget{
		all: semaphore.NewWeighted(all), size: all, share: share,
		holders: map[string]*holder{}, shared: map[any]*shared{},
	}
}

func (b *budget) withSpare() *budget {
	b.spare = newBudget(spareBudget, spareShare)
	return b
}

func (b *budget) forWorkers() *budget {
	b.jobs, b.spare.jobs = map[string]*semaphore.Weighted{}, map[string]*semaphore.Weighted{}
	return b
}

// newHolder needs b.mu to be held.
func (b *budget) newHolder(name string) *holder {
	pools := []*semaphore.Weighted{semaphore.NewWeighted(b.share)}
	if worker, _, isJob := strings.Cut(name, "/"); isJob && b.jobs != nil {
		if b.jobs[worker] == nil {
			b.jobs[worker] = semaphore.NewWeighted(b.size - b.share)
		}
		pools = append(pools, b.jobs[worker])
	}
	return &holder{pools: append(pools, b.all)}
}

// A claim is what one user has of a budget.
type claim struct {
	budget *budget
	name   string
	holder *holder // nil unless it has bytes or is waiting for them
	bytes  int64
}

// resize changes a claim, and reports whether there was room. Something larger than a share takes all of one.
// To wait it first gives up what it has, so that no two claims wait for each other.
func (c *claim) resize(ctx context.Context, bytes int64, wait bool) bool {
	b := c.budget
	if bytes = min(bytes, b.share); bytes <= petty {
		bytes = 0
	}
	if bytes <= c.bytes {
		c.shrink(bytes)
		return true
	}
	if wait {
		c.shrink(0)
	}
	c.join()
	more := bytes - c.bytes
	for i, pool := range c.holder.pools {
		if !pool.TryAcquire(more) && (!wait || pool.Acquire(ctx, more) != nil) {
			release(c.holder.pools[:i], more)
			c.shrink(c.bytes)
			return false
		}
	}
	c.bytes = bytes
	return true
}

func release(pools []*semaphore.Weighted, bytes int64) {
	for _, pool := range slices.Backward(pools) {
		pool.Release(bytes)
	}
}

func (c *claim) join() {
	b := c.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if c.holder == nil {
		if b.holders[c.name] == nil {
			b.holders[c.name] = b.newHolder(c.name)
		}
		c.holder = b.holders[c.name]
		c.holder.users++
	}
}

func (c *claim) shrink(bytes int64) {
	if c.holder == nil {
		return
	}
	b := c.budget
	release(c.holder.pools, c.bytes-bytes)
	if c.bytes = bytes; bytes == 0 {
		b.mu.Lock()
		defer b.mu.Unlock()
		if c.holder.users--; c.holder.users == 0 {
			delete(b.holders, c.name)
		}
		c.holder = nil
	}
}

type responseKey struct{}

// limited finds the response of a request that has a budget. Frames, run control and the admin's commands have none.
func limited(ctx context.Context) (_ *response, ok bool) {
	w, ok := ctx.Value(responseKey{}).(*response)
	return w, ok && w.claim.budget != nil
}

// Reserve says how much memory a request needs from now on, in place of what it has reserved before, and waits for that.
// It fails with 429 after a while, unless the answer has begun. The context is the request's, which one goroutine at a time may use so.
func Reserve(ctx context.Context, bytes int64) error {
	if w, ok := limited(ctx); ok {
		return w.await(ctx, &w.claim, bytes)
	}
	return nil
}

// ReservePatiently is Reserve without its time limit, for a handler that meanwhile shows its client signs of life.
func ReservePatiently(ctx context.Context, bytes int64) error {
	if w, ok := limited(ctx); ok && !w.claim.resize(ctx, bytes, true) {
		return ctx.Err()
	}
	return nil
}

func (r *response) await(ctx context.Context, c *claim, bytes int64) error {
	if r.resizeAtOnce(c, bytes) {
		return nil
	}
	if !r.begun.Load() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, budgetWait)
		defer cancel()
	}
	if !c.resize(ctx, bytes, true) {
		return r.noMemory()
	}
	return nil
}

// resizeAtOnce changes a claim if there is room now. A request's own claim may turn to the spare budget.
func (r *response) resizeAtOnce(c *claim, bytes int64) bool {
	found := c.resize(context.Background(), bytes, false)
	if c != &r.claim || c.budget.spare == nil {
		return found
	}
	if found {
		r.spare.shrink(0)
		return true
	}
	r.spare.budget, r.spare.name = c.budget.spare, c.name
	return bytes <= spareShare && r.spare.resize(context.Background(), bytes, false)
}

// keep accounts for an answer that has been made, until it has been read. It cannot wait, since the memory is taken already.
func (r *response) keep(bytes int) error {
	if r.claim.budget != nil && !r.resizeAtOnce(&r.claim, int64(bytes)) {
		return r.noMemory()
	}
	return nil
}

func (r *response) noMemory() error {
	if !r.begun.Load() {
		r.Header().Set("Retry-After", "1")
	}
	return Errorf(http.StatusTooManyRequests, "this node has no memory to spare for %s: ask again when some large requests have ended", r.claim.name)
}

// A shared is something large that several requests use.
type shared struct {
	claim claim
	value func() any
	users int
}

// Share gives a request the value that others in progress have under the same key. If there are none,
// it reserves the bytes as Reserve does, and builds it. They stay reserved until the last of those requests has ended.
func Share[T any](ctx context.Context, key any, bytes int64, build func() T) (value T, _ error) {
	w, ok := limited(ctx)
	if !ok || bytes <= petty {
		return build(), nil
	}
	b := w.claim.budget
	s := b.use(key, nil)
	if s == nil {
		fresh := &shared{claim: claim{budget: b, name: w.claim.name}, value: sync.OnceValue(func() any { return build() })}
		if err := w.await(ctx, &fresh.claim, bytes); err != nil {
			return value, err
		}
		if s = b.use(key, fresh); s != fresh {
			fresh.claim.shrink(0)
		}
	}
	w.onFinish(func() { b.drop(key, s) })
	return s.value().(T), nil
}

// use counts a user of what is shared under a key. If nothing is, fresh takes the place.
func (b *budget) use(key any, fresh *shared) *shared {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.shared[key] == nil && fresh != nil {
		b.shared[key] = fresh
	}
	s := b.shared[key]
	if s != nil {
		s.users++
	}
	return s
}

func (b *budget) drop(key any, s *shared) {
	b.mu.Lock()
	s.users--
	last := s.users == 0
	if last {
		delete(b.shared, key)
	}
	b.mu.Unlock()
	if last {
		s.claim.shrink(0)
	}
}
