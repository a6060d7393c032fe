package cluster

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// A Limit is what one identity may take. Requests and Bytes are what it may read from one node in a second.
type Limit struct {
	Requests int  `yaml:"requests,omitempty"`
	Bytes    Size `yaml:"bytes,omitempty"`
	// Passes is no rate: the identity can begin a pass only in a run that has fewer.
	Passes int `yaml:"passes,omitempty"`
	// OwnPasses bounds those of a run's passes that the identity owns. If it is 0, only Passes does.
	// While neither is set, one identity leaves a fifth of a run's passes to the others.
	OwnPasses int `yaml:"own_passes,omitempty"`
	// OutputBytes bounds the outputs of the passes that it owns, in all runs together. If it is 0, stores keep it
	// to a share of their room, since no figure suits every cluster. See journal/fair-shares.md.
	OutputBytes Size `yaml:"output_bytes,omitempty"`
	// Weight is its passes' part of the slots that prompt passes leave.
	Weight int `yaml:"weight,omitempty"`
}

// The keys of Config.Limits are identities, such as token:reader and user:SUBJECT, and this one.
const everybodyElse = "default"

// Limit is an identity's limit. The admin token does not share the default, and is as good
// as unlimited unless it is named: it is what `verify` and the drills read everything with.
func (c *Config) Limit(identity string) Limit {
	fallback := c.Limits[everybodyElse].or(Limit{Requests: 1000, Bytes: 250e6, Passes: 100, Weight: 1})
	if c.Limits[identity].or(c.Limits[everybodyElse]).Passes == 0 {
		fallback = fallback.or(Limit{OwnPasses: 80})
	}
	if identity == "token:admin" {
		fallback = Limit{Requests: 1e6, Bytes: 1e12, Passes: 1e6, Weight: fallback.Weight}
	}
	return c.Limits[identity].or(fallback)
}

func (l Limit) or(fallback Limit) Limit {
	return Limit{
		cmp.Or(l.Requests, fallback.Requests), cmp.Or(l.Bytes, fallback.Bytes), cmp.Or(l.Passes, fallback.Passes),
		cmp.Or(l.OwnPasses, fallback.OwnPasses), cmp.Or(l.OutputBytes, fallback.OutputBytes),
		cmp.Or(l.Weight, fallback.Weight),
	}
}

func (c checker) limits() {
	readers := []string{everybodyElse, "token:admin", "token:physicist", "token:reader"}
	for _, identity := range slices.Sorted(maps.Keys(c.config.Limits)) {
		key, limit := "limits."+identity, c.config.Limits[identity]
		c.must(slices.Contains(readers, identity) || strings.HasPrefix(identity, "user:"), key,
			"must be %s or user:SUBJECT", strings.Join(readers, ", "))
		c.must(limit.Requests > 0 || !c.Has(key+".requests"), key+".requests", "must be more than 0")
		c.must(limit.Bytes > 0 || !c.Has(key+".bytes"), key+".bytes", "must be more than 0")
		c.must(limit.Passes > 0 || !c.Has(key+".passes"), key+".passes", "must be more than 0")
		c.must(limit.OwnPasses > 0 || !c.Has(key+".own_passes"), key+".own_passes", "must be more than 0")
		c.must(limit.OutputBytes > 0 || !c.Has(key+".output_bytes"), key+".output_bytes", "must be more than 0")
		c.must(limit.Weight > 0 || !c.Has(key+".weight"), key+".weight", "must be more than 0")
	}
}

// LimitsOutputs reports whether anybody has a quota of bytes.
func (c *Config) LimitsOutputs() bool {
	for _, limit := range c.Limits {
		if limit.OutputBytes > 0 {
			return true
		}
	}
	return false
}
