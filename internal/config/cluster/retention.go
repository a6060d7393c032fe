package cluster

import (
	"hash/crc32"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Retention has each site copy runs to an archive of its own, and drop their raw frames when it needs the room.
type Retention struct {
	// EvictAbove is the share of a site's stores beyond which it drops the oldest frames that its archive has.
	EvictAbove float64 `yaml:"evict_above"`
	// KeepRecalled is for how long frames that somebody has recalled are among the last to go.
	KeepRecalled time.Duration `yaml:"keep_recalled"`
	// Outputs names the passes whose outputs are copied too. They stay in the stores. See ArchivesOutputsOf.
	Outputs PassNames `yaml:"outputs,omitempty,flow"`
	// Archives is by site. A site that has none evicts nothing, so its stores fill until runs are deleted. It is empty
	// because only a site knows its archive. Set it before taking runs unattended. See journal/retention.md.
	Archives map[string]*Archive `yaml:"archives,omitempty"`
}

// PassNames is a list that may be left out, which is not the same as an empty one.
type PassNames []string

// IsZero keeps an empty list in a file that is written.
func (p PassNames) IsZero() bool { return p == nil }

// ArchivesOutputsOf reports whether sites copy a pass's outputs to their archives. Unless the file has a list, they
// copy those of the passes that every run gets.
func (c *Config) ArchivesOutputsOf(pass string) bool {
	if c.Retention.Outputs != nil {
		return slices.Contains(c.Retention.Outputs, pass)
	}
	_, standing := c.Passes[pass]
	return standing || pass == frame.Prompt
}

func defaultRetention() Retention { return Retention{EvictAbove: 0.8, KeepRecalled: 24 * time.Hour} }

// IsZero leaves the defaults out of a file that is written, and out of its digest.
func (r Retention) IsZero() bool {
	d := defaultRetention()
	return len(r.Archives) == 0 && r.Outputs == nil &&
		r.EvictAbove == d.EvictAbove && r.KeepRecalled == d.KeepRecalled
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
