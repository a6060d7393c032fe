package watch

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
)

// Three keepers each miss any of three machines.
func TestEveryShareHasAKeeperForEachMachineThatAnyReaches(t *testing.T) {
	keepers, machines := []string{"a", "b", "c"}, []string{"x", "y", "z"}
	for bits := range 1 << 9 {
		m := misses{}
		for i := range 9 {
			if bits>>i&1 == 1 {
				m[keepers[i/3]] = append(m[keepers[i/3]], machines[i%3])
			}
		}
		for share := range m.shares(keepers, keepers, "a") {
			minders := slices.DeleteFunc(slices.Clone(keepers), func(k string) bool {
				return !m.shares(keepers, keepers, k)[share]
			})
			if len(minders) == 0 || len(m) == 0 && len(minders) > 1 {
				t.Fatalf("with %v, share %d is looked after by %v", m, share, minders)
			}
			for _, machine := range machines {
				reaches := func(k string) bool { return !slices.Contains(m[k], machine) }
				if slices.ContainsFunc(keepers, reaches) && !slices.ContainsFunc(minders, reaches) {
					t.Fatalf("with %v, none of share %d's keepers %v reaches %s", m, share, minders, machine)
				}
			}
		}
	}
}

// Each of three keepers sees any of the others, and misses any of two machines.
func TestNoShareIsLeftOutWhoeverSeesWhom(t *testing.T) {
	keepers, machines := []string{"a", "b", "c"}, []string{"x", "y"}
	for bits := range 1 << 15 {
		m, sees := misses{}, map[string][]string{}
		for i := range 6 {
			if bits>>i&1 == 1 {
				m[keepers[i/2]] = append(m[keepers[i/2]], machines[i%2])
			}
		}
		for i := range 9 {
			if bits>>(6+i)&1 == 1 || i/3 == i%3 {
				sees[keepers[i/3]] = append(sees[keepers[i/3]], keepers[i%3])
			}
		}
		mine := map[string][]bool{}
		for _, k := range keepers {
			mine[k] = m.shares(keepers, sees[k], k)
		}
		for stream := range 6 {
			for _, k := range keepers {
				if !slices.ContainsFunc(
					keepers,
					func(o string) bool { return mine[o][stream%len(mine[o])] && !m.lacks(o, k) },
				) {
					t.Fatalf("with misses %v and views %v, stream %d has no keeper that reaches what %s does", m, sees,
						stream, k)
				}
			}
		}
	}
}

func TestTheSharesOfAKeeperThatIsDownAreSpreadEvenly(t *testing.T) {
	all, up := []string{"a", "b", "c", "d"}, []string{"a", "c", "d"}
	for _, k := range up {
		shares := misses{}.shares(all, up, k)
		total := len(shares)
		if mine := len(slices.DeleteFunc(shares, func(mine bool) bool { return !mine })); mine*len(up) != total {
			t.Errorf("%s has %d of %d shares", k, mine, total)
		}
	}
}

// keeperWithFile makes a keeper whose cluster file lists some keepers and streams. It sees a and b up.
func keeperWithFile(self string, keepers, streams []string) *Watcher {
	config := &cluster.Config{Sites: [2]string{"ridgeway", "corbel"}}
	config.Nodes = []*cluster.Node{{Name: "buffer", Location: "readout", Role: cluster.Buffer, Streams: streams}}
	for _, name := range keepers {
		config.Nodes = append(config.Nodes, &cluster.Node{Name: name, Location: "corbel", Role: cluster.Keeper})
	}
	live := cluster.NewLive(config)
	w := New(context.Background(), &node.Node{
		Config: live, Self: live.Node(self), Log: slog.New(slog.DiscardHandler),
	})
	w.Connect(nil, Listeners{Changed: func([]frame.Series) func() { return func() {} }, SharedOut: func(int) {}})
	w.keepers.Store(&[]*cluster.Node{live.Node("a"), live.Node("b")})
	w.shareOut()
	return w
}

func TestNoStreamIsLeftOutWhileTheClusterFileChanges(t *testing.T) {
	var streams []string
	for i := range 12 {
		streams = append(streams, fmt.Sprint("s", i))
	}
	a := keeperWithFile("a", []string{"a", "b"}, streams)
	for _, change := range []struct {
		what    string
		b       *Watcher
		minders int // of a stream, at most
	}{
		{"a further keeper", keeperWithFile("b", []string{"a", "b", "c"}, streams), 2},
		{"another order of keepers", keeperWithFile("b", []string{"b", "a"}, streams), 2},
		{"a further stream", keeperWithFile("b", []string{"a", "b"}, append([]string{"new"}, streams...)), 2},
		{"no difference", keeperWithFile("b", []string{"a", "b"}, streams), 1},
	} {
		b := change.b
		for _, w := range []*Watcher{a, b} {
			w.compareDivisions([]Reach{
				{Keeper: "a", Division: a.division.Load()}, {Keeper: "b", Division: b.division.Load()},
			})
		}
		for _, stream := range streams {
			minders := slices.DeleteFunc([]*Watcher{a, b}, func(w *Watcher) bool {
				return !w.Mine(frame.Series{Run: 1, Stream: stream})
			})
			if len(minders) == 0 || len(minders) > change.minders {
				t.Errorf("with %s in one file, %d keepers look after %s", change.what, len(minders), stream)
			}
		}
	}
}
