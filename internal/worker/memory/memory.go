// Package memory bounds the memory that all of a task's processes really use together. Address space that is only
// reserved does not count, and neither do files that the kernel can read again.
//
// The kernel enforces the bound if the worker may make cgroups below its own. Otherwise the worker measures the
// processes ten times a second. Both need Linux.
package memory

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
)

const measureEvery = 100 * time.Millisecond

// Processes are those of one program.
type Processes interface {
	Members() []int
	Kill()
}

// A Bound limits one program's processes. A nil one limits nothing.
type Bound struct {
	// Task is the limit of one task, in bytes.
	Task     int64
	group    *cgroup // nil if there is none
	exceeded atomic.Bool
	stop     func()
}

// Start bounds some processes, which work on so many tasks at once. No one process may use more than one task's limit.
// isHeld says that the first process can start no other until this returns. A limit of zero gives nil.
func Start(first int, isHeld bool, limit int64, tasks int, all Processes) *Bound {
	if limit == 0 {
		return nil
	}
	ctx, stop := context.WithCancel(context.Background())
	b := &Bound{Task: limit, stop: stop}
	if isHeld {
		b.group = newCgroup(first, limit*int64(tasks))
	}
	measures := b.group == nil || tasks > 1
	go func() {
		for clock.Sleep(ctx, measureEvery) {
			if measures && usesMore(all.Members(), limit, limit*int64(tasks)) {
				b.exceeded.Store(true)
			}
			if b.Exceeded() { // the kernel kills only one of them
				all.Kill()
			}
		}
	}()
	return b
}

// Exceeded reports whether any of the processes has been killed for the bound, or is about to be.
func (b *Bound) Exceeded() bool {
	if b != nil && b.group != nil && b.group.hasKilled() {
		b.exceeded.Store(true)
	}
	return b != nil && b.exceeded.Load()
}

// End is called once the processes have gone.
func (b *Bound) End() {
	if b == nil {
		return
	}
	b.stop()
	if b.Exceeded(); b.group != nil {
		b.group.remove()
	}
}

// usesMore reports whether some processes exceed either limit. Their resident sizes count a page once for each process
// that has it, so the dearer proportional sizes are read only if those are too large.
func usesMore(pids []int, each, together int64) bool {
	var resident, proportional int64
	for _, pid := range pids {
		size := 1024 * sumOf(fmt.Sprintf("/proc/%d/status", pid), "RssAnon:", "RssShmem:", "VmSwap:")
		if resident += size; size > each {
			return true
		}
	}
	for i := 0; i < len(pids) && resident > together; i++ {
		proportional += 1024 * sumOf(
			fmt.Sprintf("/proc/%d/smaps_rollup", pids[i]),
			"Pss_Anon:",
			"Pss_Shmem:",
			"SwapPss:",
		)
	}
	return proportional > together
}

// sumOf adds the numbers that follow some names in one of the kernel's files. One that has gone gives zero.
func sumOf(path string, names ...string) (sum int64) {
	text, _ := os.ReadFile(path)
	for _, name := range names {
		var number int64
		_, rest, _ := strings.Cut("\n"+string(text), "\n"+name)
		_, _ = fmt.Sscan(rest, &number)
		sum += number
	}
	return sum
}
