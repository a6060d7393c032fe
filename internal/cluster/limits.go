package cluster

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// A Limit is what one identity may read from one node in a second.
type Limit struct {
	Requests int  `yaml:"requests,omitempty"`
	Bytes    Size `yaml:"bytes,omitempty"`
	// Passes is no rate: the identity can begin a pass only in a run that has fewer.
	Passes int `yaml:"passes,omitempty"`
}

// The keys of Config.Limits are identities, such as token:reader and user:SUBJECT, and this one.
const everybodyElse = "default"

// Limit is an identity's limit. The admin token does not share the default, and is as good
// as unlimited unless it is named: it is what `verify` and the drills read everything with.
func (c *Config) Limit(identity string) Limit {
	fallback := c.Limits[everybodyElse].or(Limit{Requests: 1000, Bytes: 250e6, Passes: 100})
	if identity == "token:admin" {
		fallback = Limit{Requests: 1e6, Bytes: 1e12, Passes: 1e6}
	}
	return c.Limits[identity].or(fallback)
}

func (l Limit) or(fallback Limit) Limit {
	return Limit{cmp.Or(l.Requests, fallback.Requests), cmp.Or(l.Bytes, fallback.Bytes), cmp.Or(l.Passes, fallback.Passes)}
}

func (c checker) limits() {
	readers := []string{everybodyElse, "token:admin", "token:physicist", "token:reader"}
	for _, identity := range slices.Sorted(maps.Keys(c.config.Limits)) {
		key, limit := "limits."+identity, c.config.Limits[identity]
		c.must(slices.Contains(readers, identity) || strings.HasPrefix(identity, "user:"), key, "must be %s or user:SUBJECT", strings.Join(readers, ", "))
		c.must(limit.Requests > 0 || !c.Has(key+".requests"), key+".requests", "must be more than 0")
		c.must(limit.Bytes > 0 || !c.Has(key+".bytes"), key+".bytes", "must be more than 0")
		c.must(limit.Passes > 0 || !c.Has(key+".passes"), key+".passes", "must be more than 0")
	}
}
