package cluster

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
)

// These are the fewest with which a dark site and one more machine down cost no frame and stop no result.
const (
	storesPerSite      = 3
	membersPerLocation = 3
)

// shortfalls says, in a sentence each, why the cluster's shape cannot keep the promises.
func (c *Config) shortfalls() (all []string) {
	for _, site := range c.Sites {
		stores := slices.DeleteFunc(slices.Clone(c.Select(site, Store)), func(n *Node) bool { return n.Draining })
		if len(stores) < storesPerSite {
			all = append(all, fmt.Sprintf("%s has fewer than %d stores that are not draining, so frames are refused "+
				"if one fails while the other site is dark", site, storesPerSite))
		}
	}
	for _, location := range c.Locations() {
		if len(c.Select(location, Ledger)) < membersPerLocation {
			all = append(all, fmt.Sprintf("%s has fewer than %d ledger members, so results stop if one restarts "+
				"while another location is dark", location, membersPerLocation))
		}
	}
	if c.sitesShareAHost() {
		all = append(all, "stores of both sites are on one computer, so a saved frame may be lost with it")
	}
	return all
}

func (c *Config) sitesShareAHost() bool {
	hostOf := func(n *Node) string {
		host, _, _ := net.SplitHostPort(n.Addr)
		if host = canonicalHost(host); host == "localhost" || net.ParseIP(host).IsLoopback() {
			return "localhost"
		}
		return host
	}
	first := map[string]bool{}
	for _, n := range c.Select(c.Sites[0], Store) {
		first[hostOf(n)] = true
	}
	return slices.ContainsFunc(c.Select(c.Sites[1], Store), func(n *Node) bool { return first[hostOf(n)] })
}

// ShapeWarnings says why a cluster that is no rehearsal cannot keep the promises.
func (c *Config) ShapeWarnings() []string {
	if c.Rehearsal {
		return nil
	}
	return c.shortfalls()
}

// CheckFitForData refuses to found a cluster that has ShapeWarnings.
func (c *Config) CheckFitForData() error {
	if all := c.ShapeWarnings(); len(all) > 0 {
		return fmt.Errorf("this cluster cannot keep Butterfly's promises: %s. Add the nodes, or add the line "+
			"`rehearsal: true` if its data does not matter", strings.Join(all, "; "))
	}
	return nil
}

// CheckShrinksTo refuses a file that gives the cluster a shortfall which it does not have today.
func (c *Config) CheckShrinksTo(next *Config) error {
	today := c.shortfalls()
	added := slices.DeleteFunc(next.shortfalls(), func(s string) bool { return slices.Contains(today, s) })
	switch {
	case c.Rehearsal:
		if !next.Rehearsal {
			return next.CheckFitForData()
		}
	case next.Rehearsal && len(today) == 0:
		return errors.New("a cluster that keeps the promises cannot become a rehearsal")
	case len(added) > 0 && !next.Rehearsal:
		return fmt.Errorf("the cluster would no longer keep Butterfly's promises: %s. Add the replacements in the "+
			"same file", strings.Join(added, "; "))
	}
	return nil
}
