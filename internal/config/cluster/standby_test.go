package cluster

import (
	"fmt"
	"slices"
	"testing"
)

func withBuffers(buffers, streamsEach int) *Config {
	c := Defaults()
	for i := range buffers {
		n := &Node{Name: fmt.Sprint("b", i), Machine: fmt.Sprint("m", i), Role: Buffer, Location: Readout}
		for j := range streamsEach {
			n.Streams = append(n.Streams, fmt.Sprint("s", i*streamsEach+j))
		}
		c.Nodes = append(c.Nodes, n)
	}
	return c
}

func TestADeadBuffersStreamsGoToDifferentStandbys(t *testing.T) {
	for _, buffers := range []int{1, 2, 3, 4, 80} {
		c := withBuffers(buffers, 3)
		takers := c.Takers()
		for _, own := range c.Nodes {
			heirs := map[*Node]bool{}
			for _, stream := range own.Streams {
				if len(takers[stream]) != min(2, buffers) || takers[stream][0] != own {
					t.Fatalf("of %d buffers, %v take %s", buffers, Names(takers[stream]), stream)
				}
				for _, standby := range takers[stream][1:] {
					heirs[standby] = true
				}
			}
			if heirs[own] || len(heirs) != min(3, buffers-1) {
				t.Errorf("of %d buffers, %d inherit the streams of %s", buffers, len(heirs), own.Name)
			}
		}
	}
}

func TestANewBufferChangesFewStandbys(t *testing.T) {
	after, changed := withBuffers(81, 3).Takers(), 0
	for stream, before := range withBuffers(80, 3).Takers() {
		if !slices.Equal(Names(before), Names(after[stream])) {
			changed++
		}
	}
	if changed > 9 {
		t.Errorf("%d of 240 streams have another standby, where the new buffer's share is 3", changed)
	}
}

func TestTheFileHasTheLastWordOnStandbys(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*Config)
		want   string
	}{
		"turned off":        {func(c *Config) { c.StandbyCount = 0 }, "[b0]"},
		"off for a stream":  {func(c *Config) { c.Standbys = map[string][]string{"s0": {}} }, "[b0]"},
		"named":             {func(c *Config) { c.Standbys = map[string][]string{"s0": {"b2", "b1"}} }, "[b0 b2 b1]"},
		"a shared machine":  {func(c *Config) { c.Nodes[1].Machine, c.Nodes[2].Streams = "m0", nil }, "[b0 b2]"},
		"one has no stream": {func(c *Config) { c.Nodes[2].Streams, c.StandbyCount = nil, 5 }, "[b0 b1 b2]"},
		"one is draining":   {func(c *Config) { c.Nodes[1].Draining, c.StandbyCount = true, 5 }, "[b0 b2]"},
	} {
		c := withBuffers(3, 1)
		test.change(c)
		if got := fmt.Sprint(Names(c.Takers()["s0"])); got != test.want {
			t.Errorf("%s: %s take the stream, want %s", name, got, test.want)
		}
	}
}
