package rig

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	cpuRoot   = "/sys/fs/cgroup/cpu"
	cpuPeriod = 100 * time.Millisecond
	// cpuGroupPrefix is followed by the drill's process ID, a dash, and a random number.
	cpuGroupPrefix = "butterfly-drill-"
)

// A cpuGroup is the directory of a cgroup, whose processes share its processor time.
type cpuGroup string

// homeGroup is the drill's own group, which its nodes inherit.
func homeGroup() (cpuGroup, error) {
	cgroups, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return "", err
	}
	home := cpuRoot
	for line := range strings.Lines(string(cgroups)) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) == 3 && strings.Contains(","+fields[1]+",", ",cpu,") {
			home = filepath.Join(cpuRoot, fields[2])
		}
	}
	if err := unix.Access(filepath.Join(home, "cpu.cfs_quota_us"), unix.W_OK); err != nil {
		return "", fmt.Errorf("limiting processor time (needs cgroup v1's cpu controller): %s: %w", home, err)
	}
	return cpuGroup(home), nil
}

// newChild makes a group that has only so many cores.
func (g cpuGroup) newChild(cores float64) (cpuGroup, error) {
	g.removeAbandoned()
	dir, err := os.MkdirTemp(string(g), fmt.Sprint(cpuGroupPrefix, os.Getpid(), "-"))
	if err != nil {
		return "", err
	}
	child, period := cpuGroup(dir), int(cpuPeriod.Microseconds())
	err = errors.Join(child.write("cpu.cfs_period_us", period), child.write("cpu.cfs_quota_us", int(cores*float64(period))))
	if err != nil {
		return "", errors.Join(err, child.remove())
	}
	return child, nil
}

// removeAbandoned clears away the empty groups of drills that were killed.
func (g cpuGroup) removeAbandoned() {
	dirs, _ := filepath.Glob(filepath.Join(string(g), cpuGroupPrefix+"*"))
	for _, dir := range dirs {
		var drill int
		_, err := fmt.Sscanf(filepath.Base(dir), cpuGroupPrefix+"%d", &drill)
		if err == nil && errors.Is(unix.Kill(drill, 0), unix.ESRCH) {
			_ = os.Remove(dir)
		}
	}
}

func (g cpuGroup) write(file string, number int) error {
	return os.WriteFile(filepath.Join(string(g), file), []byte(strconv.Itoa(number)), 0)
}

// take moves a process and all its descendants into the group.
func (g cpuGroup) take(p *process) (err error) {
	p.visitFamily(func(pid int) {
		if moving := g.write("cgroup.procs", pid); !errors.Is(moving, unix.ESRCH) {
			err = errors.Join(err, moving)
		}
	})
	return err
}

// remove needs a group with no process in it.
func (g cpuGroup) remove() error { return os.Remove(string(g)) }
