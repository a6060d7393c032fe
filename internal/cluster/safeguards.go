package cluster

import (
	"maps"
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
