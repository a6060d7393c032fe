package cluster

import (
	"hash/crc32"
	"maps"
	"slices"
	"strings"
	"time"
)

// Retention has each site copy runs to an archive of its own, and drop their raw frames when it needs the room.
type Retention struct {
	// EvictAbove is the share of a site's stores beyond which it drops the oldest frames that its archive has.
	EvictAbove float64 `yaml:"evict_above"`
	// KeepRecalled is for how long frames that somebody has recalled are among the last to go.
	KeepRecalled time.Duration `yaml:"keep_recalled"`
	// Outputs names the passes whose outputs are copied too. They stay in the stores. It is empty because outputs
	// can be made again: name a pass if that would cost too much. See journal/retention.md.
	Outputs []string `yaml:"outputs,omitempty,flow"`
	// Archives is by site. A site that has none evicts nothing, so its stores fill until runs are deleted. It is empty
	// because only a site knows its archive. Set it before taking runs unattended. See journal/retention.md.
	Archives map[string]*Archive `yaml:"archives,omitempty"`
}

func defaultRetention() Retention { return Retention{EvictAbove: 0.8, KeepRecalled: 24 * time.Hour} }

// IsZero leaves the defaults out of a file that is written, and out of its digest.
func (r Retention) IsZero() bool {
	d := defaultRetention()
	return len(r.Archives)+len(r.Outputs) == 0 && r.EvictAbove == d.EvictAbove && r.KeepRecalled == d.KeepRecalled
}

// Place is a checksum of an archive's address, or 0 if there is none.
func (a *Archive) Place() uint32 {
	if a == nil {
		return 0
	}
	return crc32.ChecksumIEEE([]byte(strings.TrimRight(a.URL, "/")))
}

func (c checker) retention() {
	r := c.config.Retention
	c.must(r.EvictAbove >= 0 && r.EvictAbove < 1, "retention.evict_above", "must be a share, from 0 to under 1")
	c.must(r.KeepRecalled > 0, "retention.keep_recalled", "must be more than 0")
	for _, pass := range r.Outputs {
		c.name("retention.outputs", pass)
	}
	var addresses []string
	for _, site := range slices.Sorted(maps.Keys(r.Archives)) {
		key, a := "retention.archives."+site, r.Archives[site]
		c.must(slices.Contains(c.config.Sites[:], site), key, "is not one of the sites")
		if c.must(a != nil, key, "has no url"); a == nil {
			continue
		}
		c.archiveAt(key, a)
		address := strings.Replace(strings.ToLower(strings.TrimRight(a.URL, "/"))+"/", ":443/", "/", 1)
		overlaps := func(other string) bool {
			return strings.HasPrefix(address, other) || strings.HasPrefix(other, address)
		}
		c.must(!slices.ContainsFunc(addresses, overlaps), key+".url",
			"the two sites' archives must differ, or an evicted frame would be in one location only")
		addresses = append(addresses, address)
	}
}
