// Package strictyaml reads a YAML file key by key. It refuses a key that nobody asked for, and its errors name the line and the key.
package strictyaml

import (
	"bytes"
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
	var document yaml.Node
	err := yaml.NewDecoder(bytes.NewReader(text)).Decode(&document)
	if err != nil {
		return err
	}
	top := Value{node: document.Content[0], err: &err}.Mapping()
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
	if node != nil && node.Tag == "!!null" {
		node = nil
	}
	return Value{node, path, v.err}
}

func (v Value) Text() string {
	if v.Absent() || !v.Require(v.node.Kind == yaml.ScalarNode, "must be a single value") {
		return ""
	}
	return v.node.Value
}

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

func (v Value) Boolean() bool {
	return read(v, false, "true or false", func(s string) (bool, bool) { return s == "true", s == "true" || s == "false" })
}

func (v Value) Seed() int64 {
	return read(v, 0, "a whole number", func(s string) (int64, bool) {
		n, err := strconv.ParseInt(s, 10, 64)
		return n, err == nil
	})
}

func (v Value) Integer(def, least int) int {
	return read(v, def, fmt.Sprintf("a whole number from %d to %d", least, maxInteger), func(s string) (int, bool) {
		n, err := strconv.Atoi(s)
		return n, err == nil && least <= n && n <= maxInteger
	})
}

func (v Value) Number(def, least, most float64) float64 {
	return read(v, def, fmt.Sprintf("a number from %g to %g", least, most), func(s string) (float64, bool) {
		x, err := strconv.ParseFloat(s, 64)
		return x, err == nil && least <= x && x <= most
	})
}

func (v Value) Duration(def, least time.Duration) time.Duration {
	return read(v, def, fmt.Sprintf("a duration from %v to %v", least, MaxDuration), func(s string) (time.Duration, bool) {
		d, err := time.ParseDuration(s)
		return d, err == nil && least <= d && d <= MaxDuration
	})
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
	return read(v, 0, "a size such as 200kB", func(s string) (int, bool) {
		size, err := cluster.ParseSize(s)
		return int(size), err == nil && size > 0
	})
}

func (v Value) Rate() float64 {
	return read(v, 0, "a rate such as 5MB/s", func(s string) (float64, bool) {
		digits, perSecond := strings.CutSuffix(s, "/s")
		size, err := cluster.ParseSize(digits)
		return float64(size), err == nil && perSecond && size > 0
	})
}

func (v Value) Items() []Value {
	if v.Absent() || !v.Require(v.node.Kind == yaml.SequenceNode, "must be a list") {
		return nil
	}
	items := make([]Value, 0, len(v.node.Content))
	for i, node := range v.node.Content {
		if item := v.child(node, fmt.Sprintf("%s[%d]", v.path, i)); v.Require(!item.Absent(), "has an empty item") {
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
	if !v.Absent() && v.Require(v.node.Kind == yaml.MappingNode, "must be keys with values") {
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
