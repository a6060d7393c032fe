package cluster

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
)

// Takers lists, for each stream, the buffers that take its frames: its own, and then its standbys in the order to try.
type Takers map[string][]*Node

// Takers works out who takes each stream. That costs a hash for each stream and buffer, so keep the result.
func (c *Config) Takers() Takers {
	takers, buffers := Takers{}, c.Select("", Buffer)
	for _, own := range buffers {
		others := slices.DeleteFunc(slices.Clone(buffers), func(n *Node) bool {
			return n == own || c.Entry(n).Draining
		})
		inherits := map[*Node]int{} // how many streams turn to each buffer first, should this one die
		for _, stream := range c.Entry(own).Streams {
			standbys, named := c.namedStandbys(stream)
			if !named {
				standbys = c.rankStandbys(stream, own, others, inherits)[:min(c.StandbyCount, len(others))]
			}
			if len(standbys) > 0 {
				inherits[standbys[0]]++
			}
			takers[stream] = append([]*Node{own}, standbys...)
		}
	}
	return takers
}

// FencesStandbys reports whether a standby must give notice before it stands in. One of only two buffers need not: with
// the other dead and the uplink cut, it could tell nobody, and frames would be lost for a gap that can wait.
func (c *Config) FencesStandbys() bool { return len(c.Select("", Buffer)) > 2 }

// StreamsOf lists the streams that a buffer takes, as its own or as a standby, in order.
func (t Takers) StreamsOf(buffer string) (streams []string) {
	for stream, takers := range t {
		if slices.ContainsFunc(takers, func(n *Node) bool { return n.Name == buffer }) {
			streams = append(streams, stream)
		}
	}
	slices.Sort(streams)
	return streams
}

func (c *Config) namedStandbys(stream string) (standbys []*Node, named bool) {
	names, named := c.Standbys[stream]
	for _, name := range names {
		standbys = append(standbys, c.Node(name))
	}
	return standbys, named
}

// rankStandbys orders the other buffers as standbys for a stream. Last come those on its buffer's machine, which die
// with it, and before them those with no stream, which may be on their way out. Of the rest, those that inherit the
// fewest of its buffer's streams come first, and of those the ones with as much room as the stream has at home.
// A rendezvous hash breaks ties, so that a new buffer changes few choices.
func (c *Config) rankStandbys(stream string, own *Node, others []*Node, inherits map[*Node]int) []*Node {
	unfit, small, hash := map[*Node]int{}, map[*Node]int{}, make(map[*Node]uint64, len(others))
	for _, n := range others {
		sum := sha256.Sum256([]byte(stream + "/" + n.Name))
		hash[n] = binary.BigEndian.Uint64(sum[:])
		if n.Capacity < own.Capacity/Size(len(c.Entry(own).Streams)) {
			small[n] = 1
		}
		machine := c.Entry(n).Machine
		if machine != "" && canonicalHost(machine) == canonicalHost(c.Entry(own).Machine) {
			unfit[n] = 2
		} else if len(c.Entry(n).Streams) == 0 {
			unfit[n] = 1
		}
	}
	return slices.SortedFunc(slices.Values(others), func(a, b *Node) int {
		return cmp.Or(unfit[a]-unfit[b], inherits[a]-inherits[b], small[a]-small[b], cmp.Compare(hash[a], hash[b]))
	})
}

// standbys checks the standbys that a file names.
func (c checker) standbys() {
	c.must(c.config.StandbyCount >= 0, "standby_count", "must not be negative")
	streams := c.config.Streams()
	for _, stream := range slices.Sorted(maps.Keys(c.config.Standbys)) {
		key, names := "standbys."+stream, c.config.Standbys[stream]
		c.must(slices.Contains(streams, stream), key, "no buffer has the stream %.80q", stream)
		for i, name := range names {
			n := c.config.Node(name)
			c.must(n != nil && n.Role == Buffer, index(key, i), "there is no buffer named %.80q", name)
			own := n != nil && slices.Contains(n.Streams, stream)
			c.must(!own, index(key, i), "%s is the stream's own buffer", name)
			c.must(!slices.Contains(names[:i], name), index(key, i), "%s is named twice", name)
		}
	}
}
