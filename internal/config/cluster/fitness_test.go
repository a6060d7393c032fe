package cluster

import (
	"fmt"
	"strings"
	"testing"
)

func shaped(stores, members int, change ...func(*Config)) *Config {
	c := &Config{Sites: [2]string{"a", "b"}}
	add := func(location string, role Role, count int) {
		for i := range count {
			name := fmt.Sprint(location, "-", role, "-", i)
			c.Nodes = append(c.Nodes, &Node{Name: name, Location: location, Role: role, Addr: name + ".example:1"})
		}
	}
	add("a", Store, stores)
	add("b", Store, 3)
	for _, location := range c.Locations() {
		add(location, Ledger, members)
	}
	for _, f := range change {
		f(c)
	}
	return c
}

func rehearsed(c *Config) { c.Rehearsal = true }
func drainOne(c *Config)  { c.Nodes[0].Draining = true }

func says(err error, want string) bool {
	return err == nil && want == "" || err != nil && want != "" && strings.Contains(err.Error(), want)
}

// Bugs 513, 703 and 2615.
func TestOnlyARehearsalMayBeTooSmall(t *testing.T) {
	onLoopback := func(c *Config) { c.Nodes[0].Addr, c.Nodes[3].Addr = "127.0.0.2:1", "localhost:2" }
	for name, test := range map[string]struct {
		config *Config
		want   string
	}{
		"sound":        {shaped(3, 3), ""},
		"two stores":   {shaped(2, 3), "a has fewer than 3 stores"},
		"one drains":   {shaped(3, 3, drainOne), "a has fewer than 3 stores"},
		"one member":   {shaped(3, 1), "fewer than 3 ledger members"},
		"one computer": {shaped(3, 3, onLoopback), "one computer"},
		"a rehearsal":  {shaped(1, 1, rehearsed), ""},
	} {
		if err := test.config.CheckFitForData(); !says(err, test.want) {
			t.Errorf("%s: got %v, want %q", name, err, test.want)
		}
	}
}

func TestASoundClusterDoesNotShrink(t *testing.T) {
	for name, test := range map[string]struct {
		now, next *Config
		want      string
	}{
		"a spare store drains":      {shaped(4, 3), shaped(4, 3, drainOne), ""},
		"the third drains":          {shaped(3, 3), shaped(3, 3, drainOne), "no longer"},
		"the third goes":            {shaped(3, 1), shaped(2, 1), "no longer"},
		"it becomes a rehearsal":    {shaped(3, 3), shaped(2, 3, rehearsed), "cannot become"},
		"a small one stays small":   {shaped(2, 1), shaped(2, 1), ""},
		"or declares itself":        {shaped(3, 1), shaped(2, 1, rehearsed), ""},
		"a rehearsal shrinks":       {shaped(3, 3, rehearsed), shaped(1, 3, rehearsed), ""},
		"a small rehearsal is over": {shaped(2, 3, rehearsed), shaped(2, 3), "cannot keep"},
	} {
		if err := test.now.CheckShrinksTo(test.next); !says(err, test.want) {
			t.Errorf("%s: got %v, want %q", name, err, test.want)
		}
	}
}

func TestTheShippedFileIsFitForData(t *testing.T) {
	c, err := Load("../../../deploy/cluster.yaml")
	if err != nil {
		t.Fatal(err)
	}
	if all := c.shortfalls(); len(all) > 0 {
		t.Error(all)
	}
}
