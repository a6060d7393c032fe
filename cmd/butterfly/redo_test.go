package main

import (
	"fmt"
	"testing"
)

func TestTooManyRangesAreBridgedAtTheSmallestGaps(t *testing.T) {
	for limit, want := range map[int]string{
		4: "map[a:[{0 2} {3 4} {90 91}] b:[{5 6}]]",
		3: "map[a:[{0 4} {90 91}] b:[{5 6}]]",
		1: "map[a:[{0 91}] b:[{5 6}]]",
	} {
		ranges := map[string][]struct{ From, To uint32 }{}
		for stream, list := range rangesOf(map[string][]uint32{"a": {90, 1, 3, 0}, "b": {5}}, limit) {
			for _, r := range list {
				ranges[stream] = append(ranges[stream], struct{ From, To uint32 }(r))
			}
		}
		if got := fmt.Sprint(ranges); got != want {
			t.Errorf("within %d: %s, want %s", limit, got, want)
		}
	}
}
