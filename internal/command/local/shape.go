package local

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// A Shape is the size of a cluster. Its nodes are named LOCATION-ROLE-i.
type Shape struct {
	Buffers  int
	Streams  []string       // stream i is on buffer i mod Buffers
	Capacity []cluster.Size // of each buffer, repeated if it is too short
	Sites    [2]SiteShape   // Ridgeway, then Corbel
	Ledgers  int            // members in each location
	Programs map[string]cluster.Program
	// Tune may change anything in a new cluster's file, before certificates are issued.
	Tune func(*cluster.Config)
}

// A SiteShape is the size of one site.
type SiteShape struct {
	Stores, Keepers int
	Disks           int // in each store; more than one are laid out as DIR/disk-0, DIR/disk-1, ...
	Workers         int // processes
	Slots           int // in each of them
}

// The sites of a local cluster.
const (
	Ridgeway = "ridgeway"
	Corbel   = "corbel"
)

const defaultCapacity = 256e6

// DefaultShape suits a laptop, and survives the loss of any one node.
func DefaultShape() Shape {
	site := SiteShape{Stores: 3, Keepers: 2, Workers: 2, Slots: 2}
	return Shape{Buffers: 2, Streams: []string{"s000", "s001", "s002", "s003"}, Sites: [2]SiteShape{site, site}, Ledgers: 1}
}

// config lays out a new cluster in dir.
func (s Shape) config(dir string, ports *ports) (*cluster.Config, error) {
	c := cluster.Defaults()
	// The name is unique, so that one local cluster's data is refused by another.
	c.Name = "local-" + strings.ToLower(rand.Text()[:6])
	c.Sites = [2]string{Ridgeway, Corbel}
	c.Programs, c.MountCheck, c.Rehearsal = s.Programs, false, true
	c.Nodes = s.nodes()
	for _, n := range c.Nodes {
		n.Dir = filepath.Join(dir, "data", n.Name)
		for _, addr := range addresses(n) {
			port, err := ports.next()
			if err != nil {
				return nil, err
			}
			*addr = loopback(port)
		}
	}
	if s.Tune != nil {
		s.Tune(c)
	}
	for _, n := range c.Nodes { // so that a directory can be moved, or copied without sharing its data
		n.Dir = strings.TrimPrefix(n.Dir, dir+string(filepath.Separator))
	}
	return c, nil
}

func (s Shape) nodes() (nodes []*cluster.Node) {
	add := func(location string, role cluster.Role, count int) []*cluster.Node {
		for i := range count {
			nodes = append(nodes, &cluster.Node{Name: fmt.Sprintf("%s-%s-%d", location, role, i), Location: location, Role: role})
		}
		return nodes[len(nodes)-count:]
	}
	for i, n := range add(cluster.Readout, cluster.Buffer, s.Buffers) {
		n.Capacity = defaultCapacity
		if len(s.Capacity) > 0 {
			n.Capacity = s.Capacity[i%len(s.Capacity)]
		}
		for j := i; j < len(s.Streams); j += s.Buffers {
			n.Streams = append(n.Streams, s.Streams[j])
		}
	}
	add(cluster.Readout, cluster.Ledger, s.Ledgers)
	for i, site := range []string{Ridgeway, Corbel} {
		add(site, cluster.Ledger, s.Ledgers)
		for _, n := range add(site, cluster.Store, s.Sites[i].Stores) {
			n.Disks = s.Sites[i].diskNames()
		}
		add(site, cluster.Keeper, s.Sites[i].Keepers)
		for _, n := range add(site, cluster.Worker, s.Sites[i].Workers) {
			n.Slots = s.Sites[i].Slots
		}
	}
	return nodes
}

// diskNames lists a store's disks, relative to its directory. A store with one disk uses the directory itself.
func (s SiteShape) diskNames() (names []string) {
	if s.Disks > 1 {
		for i := range s.Disks {
			names = append(names, fmt.Sprint("disk-", i))
		}
	}
	return names
}

func addresses(n *cluster.Node) []*string {
	switch n.Role {
	case cluster.Worker:
		return nil
	case cluster.Ledger:
		return []*string{&n.Addr, &n.EtcdPeer, &n.EtcdClient}
	}
	return []*string{&n.Addr}
}
