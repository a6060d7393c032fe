package cluster

import "slices"

// An Origin says which map a Config comes from.
type Origin struct {
	// Serial puts maps in order. It is 0 for a node's own file, before the node has heard of a map.
	Serial int64
	// Epoch is the map's, or 0. It changes with the file, and not with a maintenance.
	Epoch uint64
	// EverTook lists, for each stream, the buffers that this map or an earlier one has let take it.
	EverTook map[string][]string
	// BufferLeft is the Serial of the last map that removed a buffer, or 0.
	BufferLeft int64
	// Takes lists the streams that the node which goes by the Config takes. See TakenBy.
	Takes []string
	// Held names the programs that no worker may run until a file is applied. See clustermap.Map.Holds.
	Held []string
	// Vouched lists the keepers of the node's own file that the map has dropped, and no signed file has. They are still
	// admitted, or else a stolen key could shut out all who could revoke it.
	Vouched []*Node
	// Unwarranted says that the node goes by earlier safeguards than the map's, for which no admin has vouched.
	Unwarranted bool
}

// Origin says which map the Config comes from.
func (c *Config) Origin() Origin { return c.origin }

// TakenBy lists the streams that the buffer which goes by the Config takes, in order.
func (c *Config) TakenBy(self *Node) []string {
	if c.origin.Serial == 0 {
		return c.Takers().StreamsOf(self.Name)
	}
	return c.origin.Takes
}

// WrittenBefore reports whether the file was loaded from disk, and last changed before a time in microseconds.
func (c *Config) WrittenBefore(at int64) bool {
	return !c.written.IsZero() && c.written.UnixMicro() < at
}

// ParseBeside is Parse for the text of a map, whose relative paths start where this file's do.
func (c *Config) ParseBeside(text []byte) (*Config, error) { return Parse(c.path, text) }

// Lists reports whether the Config has a node with the same name, role and location.
func (c *Config) Lists(n *Node) bool {
	listed := c.Node(n.Name)
	return listed != nil && listed.Role == n.Role && listed.Location == n.Location
}

// Under is what the node self, whose own file is c, goes by under a map: the map's file, but for the ownKeys and the
// ledger's members. Those stay in each node's file, so that a lost ledger can be found again.
// If the map lacks self, the result has it all the same, with no streams.
func (c *Config) Under(shared *Config, origin Origin, self *Node) *Config {
	merged := *shared
	merged.origin, merged.Sites, merged.Nodes = origin, c.Sites, nil
	merged.Secrets, merged.MountCheck, merged.OIDC = c.Secrets, c.MountCheck, c.OIDC
	for _, n := range shared.Nodes {
		if n.Role != Ledger && (n.Name != self.Name || shared.Lists(self)) {
			merged.Nodes = append(merged.Nodes, new(*n))
		}
	}
	for _, member := range c.Select("", Ledger) {
		merged.Nodes = append(merged.Nodes, new(*member))
	}
	if !merged.Lists(self) {
		unlisted := *self
		unlisted.Streams = nil
		merged.Nodes = append(merged.Nodes, &unlisted)
	}
	return &merged
}

// TakeEdits gives the result of Under those settings of a node's own file which decide nothing for other nodes.
// Addresses are among them, so that nodes which have all moved can find each other, and agree on a map that says so.
// So are the networks that those are in, and the removal of a worker, which the node then refuses.
// The file may be an old one, so it can only raise MaxFrame.
func (c *Config) TakeEdits(own *Config) {
	c.MaxFrame, c.PinShare, c.FileShare = max(c.MaxFrame, own.MaxFrame), own.PinShare, own.FileShare
	c.ScrubPeriod, c.Limits = own.ScrubPeriod, own.Limits
	if own.SiteNetworks != nil {
		c.SiteNetworks = own.SiteNetworks
	}
	c.Nodes = slices.DeleteFunc(c.Nodes, func(n *Node) bool { return n.Role == Worker && !own.Lists(n) })
	for _, n := range c.Nodes {
		if own.Lists(n) {
			n.Addr = own.Node(n.Name).Addr
		}
	}
}
