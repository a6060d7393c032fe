package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// giveNamespaces has a command start in new ones. Its launcher must wait for a byte at the descriptor gate.
//
// Go would map the IDs before exec, for which it copies the worker's page tables and write-protects its heap.
// So admit maps them afterwards.
func giveNamespaces(cmd *exec.Cmd) (gate int, admit func()) {
	theirs, ours, err := os.Pipe()
	cmd.Err, cmd.SysProcAttr = cmp.Or(cmd.Err, err), cmp.Or(cmd.SysProcAttr, &syscall.SysProcAttr{})
	cmd.SysProcAttr.Cloneflags |= unix.CLONE_NEWUSER | unix.CLONE_NEWNS | unix.CLONE_VFORK | unix.CLONE_VM
	cmd.SysProcAttr.AmbientCaps = launchersPowers()
	gate, cmd.ExtraFiles = 3+len(cmd.ExtraFiles), append(cmd.ExtraFiles, theirs)
	return gate, func() {
		defer ours.Close()
		defer theirs.Close()
		if cmd.Process != nil && mapIDs(cmd.Process.Pid) == nil {
			_, _ = ours.Write([]byte{0}) // without it, the launcher fails
		}
	}
}

// launchersPowers are the capabilities that it would have had if it had been mapped before exec, and those to mount.
var launchersPowers = sync.OnceValue(func() (all []uintptr) {
	for next := uintptr(0); os.Geteuid() == 0; next++ {
		if unix.Prctl(unix.PR_CAPBSET_READ, next, 0, 0, 0) != nil {
			return all
		}
		all = append(all, next)
	}
	return []uintptr{unix.CAP_SYS_ADMIN}
})

var idMaps = sync.OnceValues(func() (users, groups string) {
	return sameIDs(os.Geteuid(), "/proc/self/uid_map"), sameIDs(os.Getegid(), "/proc/self/gid_map")
})

func mapIDs(pid int) error {
	write := func(name, text string) error { return os.WriteFile(fmt.Sprint("/proc/", pid, name), []byte(text), 0) }
	users, groups := idMaps()
	return errors.Join(write("/uid_map", users), write("/setgroups", "deny"), write("/gid_map", groups))
}

// sameIDs maps user or group IDs to themselves. Anybody may map their own.
// Root maps all that it has, so that its programs can still reach other users' files.
func sameIDs(own int, mapFile string) (ids string) {
	if os.Geteuid() != 0 {
		return fmt.Sprintln(own, own, 1)
	}
	ranges, _ := os.ReadFile(mapFile) // without it there are no user namespaces, and the trial fails
	for line := range strings.Lines(string(ranges)) {
		var first, outside, count int
		if _, err := fmt.Sscan(line, &first, &outside, &count); err == nil {
			ids += fmt.Sprintln(first, first, count)
		}
	}
	return ids
}
