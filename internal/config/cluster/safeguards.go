package cluster

import (
	"maps"
	"reflect"
	"slices"
	"strings"
)

// Archives lists every archive that the file names.
func (c *Config) Archives() (archives []*Archive) {
	if c.Archive != nil {
		archives = append(archives, c.Archive)
	}
	for _, site := range slices.Sorted(maps.Keys(c.Retention.Archives)) {
		archives = append(archives, c.Retention.Archives[site])
	}
	return archives
}

// Demand says where a run must be before it is deleted, which is in all the Archives. It is empty if there are none.
func (c *Config) Demand() string {
	var demands []string
	for _, a := range c.Archives() {
		demands = append(demands, a.Demand())
	}
	return strings.Join(demands, " and ")
}

// LoosenedBy says how another file could destroy data that this one keeps, or is empty. The settings that can are the
// safeguards: the archives, eviction, and the grace of a deletion.
func (c *Config) LoosenedBy(next *Config) string {
	now, then := c.Retention, next.Retention
	// A first archive only guards deletions, unless it is sent a secret.
	guardsMore := c.Archive == nil && next.Archive != nil && next.Archive.Credential == ""
	switch {
	case !reflect.DeepEqual(c.Archive, next.Archive) && !guardsMore:
		return "changes the archive"
	case !maps.EqualFunc(now.Archives, then.Archives, func(a, b *Archive) bool { return *a == *b }):
		return "changes a site's archive"
	case next.DeleteGrace < c.DeleteGrace:
		return "shortens delete_grace"
	case then.EvictAbove < now.EvictAbove || then.KeepRecalled < now.KeepRecalled:
		return "evicts frames sooner"
	}
	return ""
}

// TakeSafeguards gives the result of Under the safeguards of another file.
func (c *Config) TakeSafeguards(from *Config) {
	c.Archive, c.Retention, c.DeleteGrace = from.Archive, from.Retention, from.DeleteGrace
}
