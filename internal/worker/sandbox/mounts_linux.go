package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/worker/sandbox/launcher"
)

// wouldPinData reports whether a new mount namespace would keep a data directory's filesystem alive.
//
// A namespace has a copy of every mount. Unmounting the original removes the copy only if the mount is
// shared, as systemd makes them all. A filesystem that also has the secrets stays mounted while the worker runs.
func (s *Sandbox) wouldPinData() bool {
	if len(s.data) == 0 {
		return false
	}
	_, would := s.readMounts()
	return would
}

// Protect makes other nodes' data read-only to the programs that start from now on, and with Namespaces other workers'
// scratch too. The paths must lead through no link, since it looks at none of them: they may hang.
//
// A mount on a directory would keep its disk from being unmounted, unless the worker keeps that in use anyway.
// So Namespaces make the whole of such a disk read-only for data, and leave such a scratch alone.
func (s *Sandbox) Protect(data, scratches []string, scratch string) {
	points, _ := s.readMounts()
	own := existing([]string{scratch})
	inUse := append(existing(s.hidden), own...)
	cover := func(dir string) string {
		disk := dir
		for disk != "/" && !slices.Contains(points, disk) {
			disk = filepath.Dir(disk)
		}
		if slices.ContainsFunc(inUse, func(path string) bool { return launcher.Within(disk, path) }) {
			return dir
		}
		return disk
	}
	n := &neighbours{data: data}
	for _, dir := range data {
		n.mounted = append(n.mounted, cover(dir))
	}
	for _, dir := range scratches {
		if cover(dir) == dir && !slices.Contains(own, dir) {
			n.mounted = append(n.mounted, dir)
		}
	}
	s.neighbours.Store(n)
}

// kindNow is the kind that a program gets if it starts now.
func (s *Sandbox) kindNow() Kind {
	if s.Kind == Namespaces && s.wouldPinData() {
		return Landlock
	}
	return s.Kind
}

// landlockVersion is a variable for tests.
var landlockVersion = sync.OnceValue(launcher.LandlockVersion)

// Weakness says how a program that starts now could get other workers' keys or change other nodes' data, or is nil.
func (s *Sandbox) Weakness() error {
	kind, n := s.kindNow(), cmp.Or(s.neighbours.Load(), &neighbours{})
	if kind == Landlock && s.GuardsSockets && landlockVersion() < launcher.KnowsSockets {
		return errors.New(
			"this kernel's Landlock cannot hide Slurm's sockets, so a program could get other jobs' keys; " +
				"turn on user namespaces",
		)
	}
	if kind == Landlock && len(n.data) > 0 && landlockVersion() < launcher.KnowsTruncation {
		return fmt.Errorf("this kernel's Landlock cannot keep a program from emptying the files in %s; "+
			"turn on user namespaces, or run the worker on another machine", n.data[0])
	}
	return nil
}

// readMounts asks none of the filesystems themselves but that of the secrets.
func (s *Sandbox) readMounts() (points []string, pinData bool) {
	m := &s.mounts
	m.Lock()
	defer m.Unlock()
	if m.table == nil {
		fd, _ := unix.Open("/proc/self/mountinfo", unix.O_RDONLY|unix.O_CLOEXEC, 0) // Go's poller would take its news
		m.table = os.NewFile(uintptr(fd), "mountinfo")                              // which is nil after a failure
	} else if news, _ := unix.Poll([]unix.PollFd{{Fd: int32(m.table.Fd()), Events: unix.POLLPRI}}, 0); news == 0 {
		return m.points, m.pinData // nothing has been mounted or unmounted since
	}
	table, _ := os.ReadFile("/proc/self/mountinfo") // without /proc there is no sandbox at all
	all, private := mountPoints(string(table))
	m.points, m.pinData = all, s.pinsData(private)
	return m.points, m.pinData
}

func (s *Sandbox) pinsData(private []string) bool {
	data, secrets := s.data, existing(s.hidden)
	return slices.ContainsFunc(private, func(mount string) bool {
		holds := func(path string) bool { return launcher.Within(mount, path) }
		overlaps := func(dir string) bool { return holds(dir) || launcher.Within(dir, mount) }
		return slices.ContainsFunc(data, overlaps) && !slices.ContainsFunc(secrets, holds)
	})
}

var mountEscapes = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

// mountPoints lists those in a mountinfo file, and those of them whose unmounting would not reach a copy.
func mountPoints(table string) (all, private []string) {
	for line := range strings.Lines(table) {
		mount, _, _ := strings.Cut(line, " - ")
		fields := strings.Fields(mount)
		if len(fields) <= 4 {
			continue
		}
		all = append(all, mountEscapes.Replace(fields[4]))
		if !strings.Contains(mount, " shared:") && !strings.Contains(mount, " master:") {
			private = append(private, all[len(all)-1])
		}
	}
	return all, private
}
