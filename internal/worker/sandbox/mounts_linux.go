package sandbox

import (
	"os"
	"slices"
	"strings"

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
	p := &s.pinning
	p.Lock()
	defer p.Unlock()
	if p.table == nil {
		fd, _ := unix.Open("/proc/self/mountinfo", unix.O_RDONLY|unix.O_CLOEXEC, 0) // Go's poller would take its news
		p.table = os.NewFile(uintptr(fd), "mountinfo")                              // which is nil after a failure
	} else if news, _ := unix.Poll([]unix.PollFd{{Fd: int32(p.table.Fd()), Events: unix.POLLPRI}}, 0); news == 0 {
		return p.would // nothing has been mounted or unmounted since
	}
	p.would = s.findPinnedData()
	return p.would
}

func (s *Sandbox) findPinnedData() bool {
	table, _ := os.ReadFile("/proc/self/mountinfo") // without /proc there is no sandbox at all
	data, secrets := existing(s.data), existing(s.hidden)
	return slices.ContainsFunc(privateMounts(string(table)), func(mount string) bool {
		holds := func(path string) bool { return launcher.Within(mount, path) }
		overlaps := func(dir string) bool { return holds(dir) || launcher.Within(dir, mount) }
		return slices.ContainsFunc(data, overlaps) && !slices.ContainsFunc(secrets, holds)
	})
}

var mountEscapes = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

// privateMounts lists the mount points in a mountinfo file whose unmounting would not reach a copy.
func privateMounts(table string) (points []string) {
	for line := range strings.Lines(table) {
		mount, _, _ := strings.Cut(line, " - ")
		propagates := strings.Contains(mount, " shared:") || strings.Contains(mount, " master:")
		if fields := strings.Fields(mount); len(fields) > 4 && !propagates {
			points = append(points, mountEscapes.Replace(fields[4]))
		}
	}
	return points
}
