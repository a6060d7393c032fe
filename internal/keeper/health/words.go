package health

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/halcyon-daq/butterfly/client"
)

// maxListed bounds the sentences of one kind, so that a verdict is read at a glance.
const maxListed = 3

// first is the first few that match.
func first[T any](all []T, match func(T) bool) (some []T) {
	for _, one := range all {
		if len(some) < maxListed && match(one) {
			some = append(some, one)
		}
	}
	return some
}

// some lists the first few names, and counts the rest.
func some(names []string) string {
	if len(names) > maxListed {
		return fmt.Sprintf("%s and %s more", strings.Join(names[:maxListed], ", "), number(len(names)-maxListed))
	}
	return strings.Join(names, ", ")
}

func silentFor(n client.NodeStatus) string {
	if n.SilentLonger && n.SilentSeconds >= 1 {
		return span(n.SilentSeconds) + " or more"
	}
	return span(n.SilentSeconds)
}

func bySilence(a, b client.NodeStatus) int { return cmp.Compare(a.SilentSeconds, b.SilentSeconds) }

func number(n int) string { return humanize.Comma(int64(n)) }

func count(n int, noun string) string { return english.Plural(n, noun, noun+"s") }

func size(bytes int64) string { return humanize.Bytes(uint64(max(bytes, 0))) }

func title(site string) string { return strings.ToUpper(site[:1]) + site[1:] }

// span is a time as one would say it.
func span(seconds float64) string {
	switch {
	case seconds < 1:
		return "under 1 s"
	case seconds < 100:
		return fmt.Sprintf("%.0f s", seconds)
	case seconds < 100*60:
		return fmt.Sprintf("%.0f min", math.Round(seconds/60))
	case seconds < 48*3600:
		return fmt.Sprintf("%.1f h", seconds/3600)
	}
	return fmt.Sprintf("%.0f days", seconds/86400)
}
