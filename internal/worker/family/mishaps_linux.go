package family

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// noteDeath is told of a process that has crashed, or was killed from outside. The caller holds mu.
func (f *Family) noteDeath(pid int, signal syscall.Signal) {
	if f.doomed || pid == f.first { // whose end the worker sees for itself
		return
	}
	name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", pid)) // it is there until it is reaped
	loss := fmt.Errorf("its process %q ended with signal: %s", strings.TrimSpace(string(name)), signal)
	aside, seen := f.aside[pid]
	if !seen { // it is a fork, which has started nothing
		aside, _ = f.leadsAside(statusOf(pid).parent)
	}
	for _, l := range append(f.tasksOf(pid), &f.all) {
		if aside && signal != syscall.SIGKILL {
			l.aside = cmp.Or(l.aside, loss)
		} else {
			l.grave = cmp.Or(l.grave, loss)
		}
	}
}

// tasksOf finds those of a shared program for which a process may have been working. The caller holds mu.
func (f *Family) tasksOf(pid int) (tasks []*Losses) {
	for len(f.tasks) > 0 && len(tasks) == 0 && pid != f.first {
		if pid = statusOf(pid).parent; pid <= 1 || pid == os.Getpid() {
			break
		}
		descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid)) // it may have gone
		for _, path := range descriptors {
			open, _ := os.Stat(path) // it may have been closed
			if i := slices.IndexFunc(f.tasks, func(l *Losses) bool { return os.SameFile(l.socket, open) }); i >= 0 {
				tasks = append(tasks, f.tasks[i])
			}
		}
	}
	return tasks
}

// noteOrphans is told of all that live when a process has ended. The new ones were its children. The caller holds mu.
func (f *Family) noteOrphans(ended int, living []int) {
	for _, pid := range living {
		if _, known := f.orphans[pid]; known {
			continue
		}
		tasks, wasOrphan := f.orphans[ended]
		if !wasOrphan {
			if tasks = f.tasksOf(ended); f.began != nil && f.began() {
				tasks = append(tasks, &f.all)
			}
		}
		f.orphans[pid] = tasks
	}
	maps.DeleteFunc(f.orphans, func(pid int, _ []*Losses) bool { return pid == ended || !slices.Contains(living, pid) })
}
