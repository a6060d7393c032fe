package strictyaml

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/halcyon-daq/butterfly/internal/base/bytesize"
)

// Bounds that keep every sum and product of a file's numbers from overflowing.
const (
	MaxDuration = 1000 * time.Hour
	maxInteger  = 1_000_000
)

// A Value is one place in a file, which may be absent. Readers give a default
// for an absent or a bad value, and the first complaint is kept in err, so a
// file is read from top to bottom without a check at every step.
type Value struct {
	node *yaml.Node
	path string
	err  *error
}

// Read hands a file's top level to readTop, and returns the first complaint.
func Read(text []byte, readTop func(Mapping)) error {
	node, err := parse(text)
	if err != nil {
		return err
	}
	top := Value{node: node, err: &err}.Mapping()
	readTop(top)
	top.Close()
	return err
}

func (v Value) Absent() bool { return v.node == nil }
func (v Value) OK() bool     { return *v.err == nil }

func (v Value) Line() int {
	if v.Absent() {
		return 0
	}
	return v.node.Line
}

func (v Value) Require(holds bool, format string, args ...any) bool {
	if !holds && v.OK() {
		where := strings.TrimSuffix(fmt.Sprintf("line %d: %s", v.Line(), v.path), ": ")
		*v.err = fmt.Errorf("%s: %s", where, fmt.Sprintf(format, args...))
	}
	return holds
}

func (v Value) child(node *yaml.Node, path string) Value {
	if node != nil && node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	return Value{node, path, v.err}
}

func (v Value) Text() string {
	if v.Absent() || !v.Require(v.node.Kind == yaml.ScalarNode, "must be a single value") {
		return ""
	}
	v.Require(!isEmpty(v.node), "has no value")
	return v.node.Value
}

// hasNothing reports whether the key is absent or has nothing after it, as when a list's items are commented out.
func (v Value) hasNothing() bool { return v.Absent() || isEmpty(v.node) }

// read parses a value that is present, and gives def for one that is absent or bad.
func read[T any](v Value, def T, want string, parse func(string) (T, bool)) T {
	if v.Absent() {
		return def
	}
	if x, ok := parse(v.Text()); v.Require(ok, "%.40q is not %s", v.Text(), want) {
		return x
	}
	return def
}

func single[T any](v Value) (absent T) {
	return read(v, absent, describe(&absent), func(string) (x T, ok bool) {
		ok = scalar(v.node, &x)
		return x, ok
	})
}

func bounded[T cmp.Ordered](v Value, what string, def, least, most T) T {
	return read(v, def, fmt.Sprintf("%s from %v to %v", what, least, most), func(string) (x T, ok bool) {
		ok = scalar(v.node, &x) && least <= x && x <= most
		return x, ok
	})
}

func (v Value) Boolean() bool { return single[bool](v) }
func (v Value) Seed() int64   { return single[int64](v) }

func (v Value) Integer(def, least int) int {
	return bounded(v, "a whole number", def, least, maxInteger)
}

func (v Value) Number(def, least, most float64) float64 {
	return bounded(v, "a number", def, least, most)
}

func (v Value) Duration(def, least time.Duration) time.Duration {
	return bounded(v, "a duration", def, least, MaxDuration)
}

func (v Value) Share(def float64) float64    { return v.percentage(def, 100) }
func (v Value) Multiple(def float64) float64 { return v.percentage(def, 10_000) }

// percentage insists on the sign, but for 0: is `loss: 0.1` a tenth, or a thousandth?
func (v Value) percentage(def, most float64) float64 {
	return read(v, def, fmt.Sprintf("a share from 0%% to %g%%", most), func(s string) (float64, bool) {
		digits, signed := strings.CutSuffix(s, "%")
		x, err := strconv.ParseFloat(digits, 64)
		return x / 100, err == nil && (signed || x == 0) && 0 <= x && x <= most
	})
}

func (v Value) Size() int {
	size := single[bytesize.Size](v)
	v.Require(v.Absent() || size > 0, "must be more than 0")
	return int(size)
}

func (v Value) Rate() float64 {
	return read(v, 0, "a rate such as 5MB/s", func(s string) (float64, bool) {
		var rate bytesize.Rate
		ok := scalar(&yaml.Node{Kind: yaml.ScalarNode, Value: s}, &rate)
		return float64(rate), ok && rate > 0
	})
}

func (v Value) Items() []Value {
	if v.hasNothing() || !v.Require(v.node.Kind == yaml.SequenceNode, "must be a list") {
		return nil
	}
	items := make([]Value, 0, len(v.node.Content))
	for i, node := range v.node.Content {
		item := v.child(node, fmt.Sprintf("%s[%d]", v.path, i))
		if v.Require(!item.hasNothing(), "has an empty item") {
			items = append(items, item)
		}
	}
	return items
}

func (v Value) ItemsOrOne() []Value {
	if !v.Absent() && v.node.Kind == yaml.ScalarNode {
		return []Value{v}
	}
	return v.Items()
}

// A Mapping remembers which keys were asked for, so that Close can report the rest.
type Mapping struct {
	Value
	pairs []*yaml.Node // key, value, key, value
	asked map[string]bool
}

func (v Value) Mapping() Mapping {
	m := Mapping{Value: v, asked: map[string]bool{}}
	if !v.hasNothing() && v.Require(v.node.Kind == yaml.MappingNode, "must be keys with values") {
		m.pairs = v.node.Content
	}
	for i, key := range m.Keys() {
		m.at(2*i).Require(slices.Index(m.Keys(), key) == i, "given twice")
	}
	return m
}

func (m Mapping) Keys() []string {
	keys := make([]string, len(m.pairs)/2)
	for i := range keys {
		keys[i] = m.pairs[2*i].Value
	}
	return keys
}

func (m Mapping) pathOf(key string) string { return strings.TrimPrefix(m.path+"."+key, ".") }

// at is the ith node of pairs, under its key's path.
func (m Mapping) at(i int) Value { return m.child(m.pairs[i], m.pathOf(m.pairs[i&^1].Value)) }

func (m Mapping) Optional(key string) Value {
	m.asked[key] = true
	if i := slices.Index(m.Keys(), key); i >= 0 {
		return m.at(2*i + 1)
	}
	return m.child(nil, m.pathOf(key))
}

func (m Mapping) Required(key string) Value {
	v := m.Optional(key)
	m.Require(!v.Absent(), "the key %q is missing", key)
	return v
}

func (m Mapping) Close() {
	for i, key := range m.Keys() {
		m.at(2*i).Require(m.asked[key], "unknown key")
	}
}
