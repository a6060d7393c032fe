package httpapi

import (
	"fmt"
	"slices"
	"testing"
)

func TestACursorHoldsOnlyForTheEndsThatListTheSame(t *testing.T) {
	committed, ends := []uint32{0, 7, 1, 5, 3}, []uint32{0, 1, 2, 4, 5, 6, 7, 8, noEnd}
	list := func(count int, end uint32) (listed []uint32, text string) {
		c, _ := parseCursor("id", "")
		for i, first := range committed[:count] {
			if c.pass(fmt.Sprint(i+1), first, end) {
				listed = append(listed, first)
			}
		}
		return listed, c.String()
	}
	for count := range len(committed) + 1 {
		for _, then := range ends {
			had, text := list(count, then)
			for _, now := range ends {
				has, _ := list(count, now)
				if c, err := parseCursor("id", text); err != nil || (c.check(now) == nil) != slices.Equal(had, has) {
					t.Errorf("%s stands for %v, an end of %d lists %v, and the check says %v, %v", text, had, now, has,
						c.check(now), err)
				}
			}
		}
	}
}
