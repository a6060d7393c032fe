package bench

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

// A cost is what it took to move some bytes.
type cost struct {
	bytes   int64
	seconds float64
	cpu     map[string]float64 // seconds, by role
	peakRSS map[string]int64   // by role
	waits   []time.Duration    // from a lone frame's close to its result
}

func (c *cost) add(o cost) {
	if c.cpu == nil {
		c.cpu, c.peakRSS = map[string]float64{}, map[string]int64{}
	}
	c.bytes += o.bytes
	c.seconds += o.seconds
	c.waits = append(c.waits, o.waits...)
	for role, seconds := range o.cpu {
		c.cpu[role] += seconds
		c.peakRSS[role] = max(c.peakRSS[role], o.peakRSS[role])
	}
}

func (c cost) gb() float64 { return float64(c.bytes) / 1e9 }

// cpuPerGB is the CPU seconds that each gigabyte took, in all and by role.
func (c cost) cpuPerGB() (float64, map[string]float64) {
	total, byRole := 0.0, map[string]float64{}
	for role, seconds := range c.cpu {
		byRole[role] = seconds / c.gb()
		total += byRole[role]
	}
	return total, byRole
}

// measure times `work`, and what this process (the sender) and the given ones,
// by pid and role, spend meanwhile.
func measure(bytes int64, roles map[int]string, work func() error) (cost, error) {
	roles[os.Getpid()] = "sender"
	before, err := sample(roles)
	if err != nil {
		return cost{}, err
	}
	start := time.Now()
	if err := work(); err != nil {
		return cost{}, err
	}
	seconds := time.Since(start).Seconds()
	c, err := sample(roles)
	c.bytes, c.seconds = bytes, seconds
	for role := range c.cpu {
		c.cpu[role] -= before.cpu[role]
	}
	return c, err
}

func sample(roles map[int]string) (cost, error) {
	c := cost{cpu: map[string]float64{}, peakRSS: map[string]int64{}}
	for pid, role := range roles {
		process, err := procfs.NewProc(pid)
		if err != nil {
			return c, fmt.Errorf("measuring a %s needs Linux's /proc: %w", role, err)
		}
		stat, err := process.Stat()
		if err != nil {
			return c, err
		}
		status, err := process.NewStatus()
		if err != nil {
			return c, err
		}
		c.cpu[role] += stat.CPUTime()
		c.peakRSS[role] = max(c.peakRSS[role], int64(status.VmHWM))
		if role == "worker" {
			c.cpu["program"] += spentBelow(stat)
		}
	}
	return c, nil
}

// spentBelow is the CPU seconds of all that a process has started, ended or not.
func spentBelow(parent procfs.ProcStat) float64 {
	spent := procfs.ProcStat{UTime: uint(parent.CUTime), STime: uint(parent.CSTime)}.CPUTime()
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", parent.PID))
	for _, list := range lists {
		children, _ := os.ReadFile(list) // the thread may have ended
		for child := range strings.FieldsSeq(string(children)) {
			pid, _ := strconv.Atoi(child)
			if process, err := procfs.NewProc(pid); err == nil {
				stat, _ := process.Stat()
				spent += stat.CPUTime() + spentBelow(stat)
			}
		}
	}
	return spent
}
