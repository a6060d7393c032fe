package keeper

import (
	"slices"
	"testing"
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
		for share := range m.shares(keepers, "a") {
			minders := slices.DeleteFunc(slices.Clone(keepers), func(k string) bool { return !m.shares(keepers, k)[share] })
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
