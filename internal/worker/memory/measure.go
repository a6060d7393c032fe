package memory

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// Total is the memory of this machine, or the lowest limit of the worker's cgroups. It is 0 if that is not known.
func Total() int64 {
	total := 1024 * sumOf("/proc/meminfo", "MemTotal:")
	text, _ := os.ReadFile("/proc/self/cgroup") // without it there is none
	for g := find(string(text)); g != nil && strings.HasPrefix(g.dir, g.mount); g.dir = filepath.Dir(g.dir) {
		if limit := sumOf(filepath.Join(g.dir, g.limit), ""); limit > 0 { // "max" reads as 0
			total = min(total, limit)
		}
	}
	return total
}

// Peak is the most that has been resident of one process, in bytes.
func Peak(pid int) int64 { return 1024 * sumOf(fmt.Sprintf("/proc/%d/status", pid), "VmHWM:") }

// Together is what some processes hold now, with a page that they share counted once, or the peak of one if that is
// more. To count shared pages is dear, so it is done only if the sum could exceed a known peak by a tenth.
func Together(pids []int, known int64) int64 {
	var resident, proportional int64
	for _, pid := range pids {
		resident, known = resident+1024*sumOf(fmt.Sprintf("/proc/%d/status", pid), "VmRSS:"), max(known, Peak(pid))
	}
	for i := 0; i < len(pids) && resident > known+known/10; i++ {
		proportional += 1024 * sumOf(fmt.Sprintf("/proc/%d/smaps_rollup", pids[i]), "Pss:")
	}
	return max(known, proportional)
}
