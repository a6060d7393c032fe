package memory

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
)

// A version names the files of one of Linux's two kinds of cgroup.
type version struct {
	mount               string
	limit, swap, events string
}

var (
	v1 = version{"/sys/fs/cgroup/memory", "memory.limit_in_bytes", "memory.memsw.limit_in_bytes", "memory.oom_control"}
	v2 = version{"/sys/fs/cgroup", "memory.max", "memory.swap.max", "memory.events"}
)

// A cgroup is a directory in one of those filesystems.
type cgroup struct {
	version
	dir string
}

// groupName has the worker's process ID and a serial number.
const groupName = "butterfly-%d-%d"

var made atomic.Int64

// own is the worker's cgroup, ready for others to be made below it, or nil.
var own = sync.OnceValue(func() *cgroup {
	text, _ := os.ReadFile("/proc/self/cgroup") // without it there is none
	g := find(string(text))
	if g == nil || g.version == v2 && g.delegate() != nil {
		return nil
	}
	g.removeAbandoned()
	return g
})

// find reads /proc/self/cgroup. A machine may have both versions, and the memory controller is then the first's.
func find(text string) (g *cgroup) {
	for line := range strings.Lines(text) {
		switch fields := strings.SplitN(strings.TrimSpace(line), ":", 3); {
		case len(fields) < 3 || strings.Contains(fields[2], ".."): // it lies outside this namespace
		case slices.Contains(strings.Split(fields[1], ","), "memory"):
			return &cgroup{v1, filepath.Join(v1.mount, fields[2])}
		case fields[1] == "":
			g = &cgroup{v2, filepath.Join(v2.mount, fields[2])}
		}
	}
	return g
}

// delegate turns the memory controller on for the cgroups below one of version 2. Linux allows that only in a cgroup
// with no processes, so the worker first moves down into one of its own. It does so only if it is alone, with its
// children, as in a service with Delegate=yes.
func (g *cgroup) delegate() error {
	text, err := os.ReadFile(filepath.Join(g.dir, "cgroup.procs"))
	if err != nil {
		return err
	}
	pids, self := strings.Fields(string(text)), int64(os.Getpid())
	for _, pid := range pids {
		if pid != fmt.Sprint(self) && sumOf("/proc/"+pid+"/status", "PPid:") != self {
			return errors.New("other processes share the worker's cgroup")
		}
	}
	leaf := &cgroup{v2, filepath.Join(g.dir, fmt.Sprintf(groupName, self, 0))}
	err = os.Mkdir(leaf.dir, 0o755)
	for i := 0; i < len(pids) && err == nil; i++ {
		err = leaf.write("cgroup.procs", pids[i])
	}
	if err != nil {
		return err
	}
	return g.write("cgroup.subtree_control", "+memory")
}

// removeAbandoned removes the cgroups of workers that were killed. Linux removes none that has a process.
func (g *cgroup) removeAbandoned() {
	entries, _ := os.ReadDir(g.dir) // newCgroup fails too, then
	for _, entry := range entries {
		var pid, serial int
		if _, err := fmt.Sscanf(
			entry.Name(),
			groupName,
			&pid,
			&serial,
		); err == nil &&
			errors.Is(syscall.Kill(pid, 0), syscall.ESRCH) {
			_ = syscall.Rmdir(filepath.Join(g.dir, entry.Name()))
		}
	}
}

// newCgroup moves a process into a new one with a limit in bytes. It returns nil if the worker may not.
func newCgroup(pid int, limit int64) *cgroup {
	parent := own()
	if parent == nil {
		return nil
	}
	g := &cgroup{parent.version, filepath.Join(parent.dir, fmt.Sprintf(groupName, os.Getpid(), made.Add(1)))}
	if os.Mkdir(g.dir, 0o755) != nil {
		return nil
	}
	bytes := strconv.FormatInt(limit, 10)
	swap := map[version]string{v1: bytes, v2: "0"}[g.version] // the first bounds memory and swap together
	err := g.write(g.limit, bytes)
	_ = g.write(g.swap, swap) // a kernel that does not count swap has no such file
	if err != nil || g.write("cgroup.procs", strconv.Itoa(pid)) != nil {
		g.remove()
		return nil
	}
	return g
}

func (g *cgroup) write(name, text string) error {
	file, err := os.OpenFile(filepath.Join(g.dir, name), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteString(text)
	return errors.Join(err, file.Close())
}

// hasKilled is also true if the whole machine, or a cgroup above this, has run out of memory.
func (g *cgroup) hasKilled() bool { return sumOf(filepath.Join(g.dir, g.events), "oom_kill ") > 0 }

// remove fails only while a process hangs in the kernel. A later worker then removes it.
func (g *cgroup) remove() { _ = syscall.Rmdir(g.dir) }
