package cluster

import (
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
)

// InItsNetworks says whether one of a store's addresses is in the networks of its site, and fails if none is.
// Loopback says nothing against it, since a machine often resolves its own name so.
func (c *Config) InItsNetworks(store *Node, addresses []netip.Addr) (bool, error) {
	if slices.Contains(c.SiteNetworks[store.Location], hostOf(store)) {
		return true, nil
	}
	var outside error
	for _, address := range addresses {
		has := func(p netip.Prefix) bool { return p.Contains(address.Unmap()) }
		if slices.ContainsFunc(c.networksOf(store.Location), has) {
			return true, nil
		}
		elsewhere := c.networksOf(c.OtherSite(store.Location))
		if !address.IsLoopback() || slices.ContainsFunc(elsewhere, has) {
			outside = fmt.Errorf("%s is listed at %s, but its address %s is not in that site's site_networks",
				store.Name, store.Location, address)
		}
	}
	return false, outside
}

func hostOf(n *Node) string {
	host, _, _ := net.SplitHostPort(n.Addr)
	return host
}

// networksOf gives a prefix that is not valid for each entry that is not.
func (c *Config) networksOf(site string) (networks []netip.Prefix) {
	for _, text := range c.SiteNetworks[site] {
		network, _ := netip.ParsePrefix(text)
		networks = append(networks, network)
	}
	return networks
}

func (c checker) networks() {
	config := c.config
	if config.SiteNetworks == nil {
		return
	}
	for _, site := range slices.Sorted(maps.Keys(config.SiteNetworks)) {
		c.must(slices.Contains(config.Sites[:], site), "site_networks."+site, "is not one of the sites")
	}
	for _, site := range config.Sites {
		c.must(len(config.SiteNetworks[site]) > 0, "site_networks", "has no network of %s", site)
		for i, network := range config.networksOf(site) {
			key, others := index("site_networks."+site, i), config.networksOf(config.OtherSite(site))
			onHost := func(n *Node) bool { return hostOf(n) == config.SiteNetworks[site][i] }
			c.must(!slices.ContainsFunc(config.Select(config.OtherSite(site), Store), onHost), key,
				"is the host of a store that is listed at the other site")
			c.must(network.IsValid() || slices.ContainsFunc(config.Select(site, Store), onHost), key,
				"must be a network, such as 192.0.2.0/24, or the host of one of the site's stores")
			c.must(!slices.ContainsFunc(others, network.Overlaps), key, "overlaps a network of the other site")
		}
	}
	for i, n := range config.Nodes {
		if address, err := netip.ParseAddrPort(n.Addr); err == nil && n.Role == Store && c.Err() == nil {
			_, err := config.InItsNetworks(n, []netip.Addr{address.Addr()})
			c.must(err == nil, index("nodes", i)+".location", "%v", err)
		}
	}
}
