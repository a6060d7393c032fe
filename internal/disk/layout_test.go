package disk

import (
	"math"
	"os"
	"strings"
)

// LAYOUT picks a side of the trade-off for BenchmarkLayout: "files" or
// "segments", and "direct" or "buffered" (by default, direct from 64 KiB).
func init() {
	layout := os.Getenv("LAYOUT")
	shareFiles = !strings.Contains(layout, "files")
	if strings.Contains(layout, "direct") {
		directFrom = 1
	} else if strings.Contains(layout, "buffered") {
		directFrom = math.MaxInt64
	}
}
