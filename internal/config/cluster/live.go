package cluster

import (
	"context"
	"sync"
	"sync/atomic"
)

// A Live is the cluster as one running node knows it: the Config of the newest map that the node has heard of.
//
// It hands out one *Node for each name, whatever the epoch, so nodes can be compared and be the keys of Go maps.
// That Node's own fields are those of the first map that had it. Read what a later map may change from Node.Now.
type Live struct {
	// Name and Sites are the same in every map.
	Name  string
	Sites [2]string

	current atomic.Pointer[liveConfig]

	mu    sync.Mutex
	nodes map[nodeID]*Node
}

type liveConfig struct {
	*Config
	replaced chan struct{}
}

// A nodeID is what a node's certificate says of it.
type nodeID struct {
	name, location string
	role           Role
}

// An Entry is what one map says of a node.
type Entry Node

// Now is the node's entry in the newest map that has it.
func (n *Node) Now() *Entry {
	if n.newest == nil {
		return (*Entry)(n)
	}
	return n.newest.Load()
}

// Entry is what this Config says of one of its nodes, whatever later maps say.
func (c *Config) Entry(n *Node) *Entry {
	if entry := c.entries[n]; entry != nil {
		return entry
	}
	return (*Entry)(n)
}

// NewLive begins with a Config, which it does not change.
func NewLive(first *Config) *Live {
	l := &Live{Name: first.Name, Sites: first.Sites, nodes: map[nodeID]*Node{}}
	l.Set(first)
	return l
}

// Set makes a copy of a Config the current one.
func (l *Live) Set(config *Config) {
	l.mu.Lock()
	defer l.mu.Unlock()
	next := *config
	next.Nodes, next.entries = nil, map[*Node]*Entry{}
	for _, listed := range config.Nodes {
		entry, id := *config.Entry(listed), nodeID{listed.Name, listed.Location, listed.Role}
		n := l.nodes[id]
		if n == nil {
			n = new(Node(entry))
			n.newest, l.nodes[id] = new(atomic.Pointer[Entry]), n
		}
		n.newest.Store(&entry)
		next.Nodes, next.entries[n] = append(next.Nodes, n), &entry
	}
	if old := l.current.Swap(&liveConfig{&next, make(chan struct{})}); old != nil {
		close(old.replaced)
	}
}

// Now is the current Config, which never changes. Whoever keeps it, or what follows from it, must Follow.
func (l *Live) Now() *Config { return l.current.Load().Config }

// Follow calls takeUp with the current Config, and then with each newer one, until ctx ends. It may skip some.
func (l *Live) Follow(ctx context.Context, takeUp func(*Config)) {
	for {
		current := l.current.Load()
		takeUp(current.Config)
		select {
		case <-current.replaced:
		case <-ctx.Done():
			return
		}
	}
}

// ForEach keeps one call of work running for each of the nodes that pick chooses from the current Config.
// A call's context ends when its node is no longer chosen. ForEach returns once ctx and all the calls have ended.
func (l *Live) ForEach(ctx context.Context, pick func(*Config) []*Node, work func(context.Context, *Node)) {
	var calls sync.WaitGroup
	defer calls.Wait()
	running := map[*Node]context.CancelFunc{}
	l.Follow(ctx, func(config *Config) {
		before := running
		running = map[*Node]context.CancelFunc{}
		for _, n := range pick(config) {
			if running[n] = before[n]; running[n] == nil {
				call, stop := context.WithCancel(ctx)
				running[n] = stop
				calls.Go(func() { work(call, n) })
			}
			delete(before, n)
		}
		for _, stop := range before {
			stop()
		}
	})
}

// Node is Config.Node, in the current Config.
func (l *Live) Node(name string) *Node { return l.Now().Node(name) }

// Select is Config.Select, in the current Config.
func (l *Live) Select(location string, role Role) []*Node { return l.Now().Select(location, role) }

// Streams is Config.Streams, in the current Config.
func (l *Live) Streams() []string { return l.Now().Streams() }

// Locations is Config.Locations.
func (l *Live) Locations() []string { return l.Now().Locations() }

// OtherSite is Config.OtherSite.
func (l *Live) OtherSite(site string) string { return l.Now().OtherSite(site) }
