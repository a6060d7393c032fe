package cluster

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/base/strictyaml"
)

// Text is the file that the Config was parsed from.
func (c *Config) Text() []byte {
	if c.text == nil {
		return assert.Must(strictyaml.Marshal(c))
	}
	return c.text
}

// A setting is one thing that a file says. Its key is a path of the file's keys, joined by dots.
type setting struct {
	// node is the name of the node that it is about, if any. The setting with no key is the node's role and location.
	node string
	// stream is the name of the stream whose buffer it names, if it does.
	stream string
	key    string
}

// ownKeys are those that each node takes from its own file when it starts, whatever the map says.
var ownKeys = []string{
	"secrets", "mount_check", "oidc.issuer", "oidc.audience", "oidc.ca", "dir", "disks", "capacity", ledgerMembers,
}

// ledgerMembers is the key of one setting with all that the file says of them.
const ledgerMembers = "the ledger's members"

// Settings are all that a file says, with its defaults, in a form that can be compared. Paths are as they were
// written, since the file lies elsewhere on each machine.
type Settings map[setting]string

// Settings reads the file again, so keep the result.
func (c *Config) Settings() Settings {
	written, all := Defaults(), Settings{}
	assert.Must(0, strictyaml.Decode("", c.Text(), written).Err())
	for _, n := range written.Nodes {
		if n.Role == Ledger {
			continue
		}
		all[setting{node: n.Name}] = fmt.Sprintf("a %s at %s", n.Role, n.Location)
		for _, stream := range n.Streams {
			all[setting{stream: stream}] = n.Name
		}
		if n.Machine == machineOf(n) {
			n.Machine = ""
		}
		if n.Role == Worker {
			n.Slots = cmp.Or(n.Slots, 1)
		}
		all.add(n.Name, n, "name", "role", "location", "streams")
	}
	all[setting{key: ledgerMembers}], written.Nodes = written.members(), nil
	all.add("", written, "nodes")
	return all
}

func (s Settings) add(node string, value any, except ...string) {
	for pair := range slices.Chunk(strictyaml.Encode(value).Content, 2) {
		if key := pair[0].Value; !slices.Contains(except, key) {
			s.flatten(setting{node: node, key: key}, pair[1])
		}
	}
}

func (s Settings) flatten(at setting, value *yaml.Node) {
	switch value.Kind {
	case yaml.MappingNode:
		if len(value.Content) == 0 {
			s[at] = "{}"
		}
		for pair := range slices.Chunk(value.Content, 2) {
			s.flatten(setting{node: at.node, key: at.key + "." + pair[0].Value}, pair[1])
		}
	case yaml.SequenceNode:
		var items []string
		for _, item := range value.Content {
			items = append(items, item.Value)
		}
		s[at] = fmt.Sprintf("%q", items)
	default:
		s[at] = cmp.Or(value.Value, `""`)
	}
}

// Digest is the same for two files that differ only in their form, or in what each node takes from its own file.
func (s Settings) Digest() string {
	digest := sha256.New()
	for _, at := range s.sorted() {
		if !slices.Contains(ownKeys, at.key) {
			fmt.Fprintf(digest, "%q %q\n", at, s[at])
		}
	}
	return hex.EncodeToString(digest.Sum(nil)[:8])
}

func (s Settings) sorted() []setting {
	return slices.SortedFunc(maps.Keys(s), func(a, b setting) int {
		return cmp.Or(cmp.Compare(a.stream, b.stream), cmp.Compare(a.node, b.node), cmp.Compare(a.key, b.key))
	})
}

// Programs is the part that is about programs.
func (s Settings) Programs() Settings { return s.under("programs.") }

func (s Settings) under(prefix string) Settings {
	part := maps.Clone(s)
	maps.DeleteFunc(part, func(at setting, _ string) bool { return !strings.HasPrefix(at.key+".", prefix) })
	return part
}

// SameProgram reports whether two files say the same of one program.
func (s Settings) SameProgram(other Settings, name string) bool {
	return maps.Equal(s.under("programs."+name+"."), other.under("programs."+name+"."))
}

// SamePrograms reports whether two files say the same of programs.
func (s Settings) SamePrograms(other Settings) bool {
	return maps.Equal(s.Programs(), other.Programs())
}

// SameMembers reports whether two files have the same ledger members, at the same addresses.
func (s Settings) SameMembers(other *Config) bool {
	return s[setting{key: ledgerMembers}] == other.members()
}

func (c *Config) members() string {
	var members []string
	for _, n := range c.Select("", Ledger) {
		members = append(members, strings.Join([]string{n.Name, n.Location, n.Addr, n.EtcdPeer, n.EtcdClient}, " "))
	}
	slices.Sort(members)
	return strings.Join(members, ", ")
}

// SameButForDeletion reports whether two files differ at most in what a deletion must meet: the archive and the grace.
func (s Settings) SameButForDeletion(other Settings) bool {
	return !slices.ContainsFunc(s.changed(other), func(at setting) bool {
		return at.key != "delete_grace" && !strings.HasPrefix(at.key, "archive.") && !slices.Contains(ownKeys, at.key)
	})
}

func (s Settings) changed(next Settings) []setting {
	either := maps.Clone(s)
	maps.Copy(either, next)
	return slices.DeleteFunc(either.sorted(), func(at setting) bool { return s[at] == next[at] })
}

// Changes says what another file would change, in a line each.
func (s Settings) Changes(next Settings) (lines []string) {
	for _, at := range s.changed(next) {
		whole := setting{node: at.node}
		switch {
		case at.stream != "":
			lines = append(lines, describe("stream "+at.stream, s[at], next[at]))
		case at == whole:
			lines = append(lines, describe(at.node, s[at], next[at]))
		case at.node == "":
			lines = append(lines, describe(at.key, s[at], next[at])+at.delay("each node"))
		case s[whole] == next[whole]:
			lines = append(lines, describe(at.node+"."+at.key, s[at], next[at])+at.delay(at.node))
		}
	}
	return lines
}

func describe(what, before, after string) string {
	switch {
	case before == "":
		return fmt.Sprintf("+ %s: %s", what, after)
	case after == "":
		return fmt.Sprintf("- %s: %s", what, before)
	}
	return fmt.Sprintf("~ %s: %s -> %s", what, before, after)
}

// delay says when a change takes effect, unless it does so at once. A node listens, and counts its slots, as it starts.
func (at setting) delay(who string) string {
	if slices.Contains(ownKeys, at.key) || slices.Contains([]string{"addr", "slots", "memory"}, at.key) ||
		strings.HasPrefix(at.key, "resources.") {
		return " (once " + who + " starts with this file)"
	}
	return ""
}
