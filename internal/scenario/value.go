package scenario

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/halcyon-daq/butterfly/internal/cluster"
)

// Bounds that keep every sum and product of a file's numbers from overflowing.
const (
	maxDuration = 1000 * time.Hour
	maxInteger  = 1_000_000
)

// A value is one place in a file, which may be absent. Readers give a default
// for an absent or a bad value, and the first complaint is kept in err, so a
// file is read from top to bottom without a check at every step.
type value struct {
	node *yaml.Node
	path string
	err  *error
}

func (v value) absent() bool { return v.node == nil }
func (v value) ok() bool     { return *v.err == nil }

func (v value) line() int {
	if v.absent() {
		return 0
	}
	return v.node.Line
}

func (v value) require(holds bool, format string, args ...any) bool {
	if !holds && v.ok() {
		where := strings.TrimSuffix(fmt.Sprintf("line %d: %s", v.line(), v.path), ": ")
		*v.err = fmt.Errorf("%s: %s", where, fmt.Sprintf(format, args...))
	}
	return holds
}

func (v value) child(node *yaml.Node, path string) value {
	if node != nil && node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	if node != nil && node.Tag == "!!null" {
		node = nil
	}
	return value{node, path, v.err}
}

func (v value) text() string {
	if v.absent() || !v.require(v.node.Kind == yaml.ScalarNode, "must be a single value") {
		return ""
	}
	return v.node.Value
}

// read parses a value that is present, and gives def for one that is absent or bad.
func read[T any](v value, def T, want string, parse func(string) (T, bool)) T {
	if v.absent() {
		return def
	}
	if x, ok := parse(v.text()); v.require(ok, "%.40q is not %s", v.text(), want) {
		return x
	}
	return def
}

func (v value) boolean() bool {
	return read(v, false, "true or false", func(s string) (bool, bool) { return s == "true", s == "true" || s == "false" })
}

func (v value) seed() int64 {
	return read(v, 0, "a whole number", func(s string) (int64, bool) {
		n, err := strconv.ParseInt(s, 10, 64)
		return n, err == nil
	})
}

func (v value) integer(def, least int) int {
	return read(v, def, fmt.Sprintf("a whole number from %d to %d", least, maxInteger), func(s string) (int, bool) {
		n, err := strconv.Atoi(s)
		return n, err == nil && least <= n && n <= maxInteger
	})
}

func (v value) number(def, least, most float64) float64 {
	return read(v, def, fmt.Sprintf("a number from %g to %g", least, most), func(s string) (float64, bool) {
		x, err := strconv.ParseFloat(s, 64)
		return x, err == nil && least <= x && x <= most
	})
}

func (v value) duration(def, least time.Duration) time.Duration {
	return read(v, def, fmt.Sprintf("a duration from %v to %v", least, maxDuration), func(s string) (time.Duration, bool) {
		d, err := time.ParseDuration(s)
		return d, err == nil && least <= d && d <= maxDuration
	})
}

func (v value) share(def float64) float64    { return v.percentage(def, 100) }
func (v value) multiple(def float64) float64 { return v.percentage(def, 10_000) }

// percentage insists on the sign, but for 0: is `loss: 0.1` a tenth, or a thousandth?
func (v value) percentage(def, most float64) float64 {
	return read(v, def, fmt.Sprintf("a share from 0%% to %g%%", most), func(s string) (float64, bool) {
		digits, signed := strings.CutSuffix(s, "%")
		x, err := strconv.ParseFloat(digits, 64)
		return x / 100, err == nil && (signed || x == 0) && 0 <= x && x <= most
	})
}

func (v value) size() int {
	return read(v, 0, "a size such as 200kB", func(s string) (int, bool) {
		size, err := cluster.ParseSize(s)
		return int(size), err == nil && size > 0
	})
}

func (v value) rate() float64 {
	return read(v, 0, "a rate such as 5MB/s", func(s string) (float64, bool) {
		digits, perSecond := strings.CutSuffix(s, "/s")
		size, err := cluster.ParseSize(digits)
		return float64(size), err == nil && perSecond && size > 0
	})
}

func (v value) items() []value {
	if v.absent() || !v.require(v.node.Kind == yaml.SequenceNode, "must be a list") {
		return nil
	}
	items := make([]value, 0, len(v.node.Content))
	for i, node := range v.node.Content {
		if item := v.child(node, fmt.Sprintf("%s[%d]", v.path, i)); v.require(!item.absent(), "has an empty item") {
			items = append(items, item)
		}
	}
	return items
}

func (v value) itemsOrOne() []value {
	if !v.absent() && v.node.Kind == yaml.ScalarNode {
		return []value{v}
	}
	return v.items()
}

// A mapping remembers which keys were asked for, so that close can report the rest.
type mapping struct {
	value
	pairs []*yaml.Node // key, value, key, value
	asked map[string]bool
}

func (v value) mapping() mapping {
	m := mapping{value: v, asked: map[string]bool{}}
	if !v.absent() && v.require(v.node.Kind == yaml.MappingNode, "must be keys with values") {
		m.pairs = v.node.Content
	}
	for i, key := range m.keys() {
		m.at(2*i).require(slices.Index(m.keys(), key) == i, "given twice")
	}
	return m
}

func (m mapping) keys() []string {
	keys := make([]string, len(m.pairs)/2)
	for i := range keys {
		keys[i] = m.pairs[2*i].Value
	}
	return keys
}

func (m mapping) pathOf(key string) string { return strings.TrimPrefix(m.path+"."+key, ".") }

// at is the ith node of pairs, under its key's path.
func (m mapping) at(i int) value { return m.child(m.pairs[i], m.pathOf(m.pairs[i&^1].Value)) }

func (m mapping) optional(key string) value {
	m.asked[key] = true
	if i := slices.Index(m.keys(), key); i >= 0 {
		return m.at(2*i + 1)
	}
	return m.child(nil, m.pathOf(key))
}

func (m mapping) required(key string) value {
	v := m.optional(key)
	m.require(!v.absent(), "the key %q is missing", key)
	return v
}

func (m mapping) close() {
	for i, key := range m.keys() {
		m.at(2*i).require(m.asked[key], "unknown key")
	}
}
