package frame

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// ParseSet reads frames as people write them, and as Set.String does: "0-4,7".
func ParseSet(text string) (Set, error) {
	var ranges []Range
	for part := range strings.SplitSeq(text, ",") {
		low, high, isRange := strings.Cut(part, "-")
		if !isRange {
			high = low
		}
		first, err := parseNumber("frame", low, MaxN)
		if err != nil {
			return nil, err
		}
		last, err := parseNumber("frame", high, MaxN)
		if err != nil {
			return nil, err
		}
		if last < first {
			return nil, fmt.Errorf("frames %s run backwards", part)
		}
		ranges = append(ranges, Range{uint32(first), uint32(last) + 1})
	}
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a.From, b.From) })
	return Join(ranges), nil
}
