package dispatch

import "slices"

// Configure replaces the table's Config, when the cluster's map has changed. Its Name and LeaseKey must stay the same.
func (t *Table) Configure(config Config) {
	t.config, t.streams, t.places = config, map[string]int{}, map[string]uint32{}
	for i, stream := range config.Streams {
		t.streams[stream] = i
	}
	for name, o := range t.owners {
		o.weight = float64(config.Weight(name))
	}
	for i, node := range config.Workers {
		t.places[node] = uint32(i)
	}
	for _, p := range t.passes {
		p.held, p.needs = slices.Contains(config.Held, p.program), config.Needs[p.program]
	}
	for _, w := range t.roster {
		t.dropOldOffers(w)
	}
}
