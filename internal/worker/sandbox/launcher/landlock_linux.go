package launcher

import (
	"os"
	"slices"
	"syscall"
	"unsafe"
)

// These are the same on every architecture.
const (
	sysCreateRuleset, sysAddRule, sysRestrictSelf = 444, 445, 446
	accessRead, accessRefer, accessSocket         = 1 << 2, 1 << 13, 1 << 16
	accessWrite, accessTruncate                   = 1 << 1, 1 << 14
	accessEntries                                 = 1<<13 - 1<<4 // to make and remove those of a directory
	rulePathBeneath                               = 1
)

// The versions of Landlock from which it can keep a program from truncating a file, and from connecting to a socket.
const KnowsTruncation, KnowsSockets = 3, 9

// LandlockVersion is this kernel's.
func LandlockVersion() int {
	const askVersion = 1
	version, _, _ := syscall.RawSyscall(sysCreateRuleset, 0, 0, askVersion)
	return int(version)
}

// restrict allows reading and connecting everywhere but in the hidden paths, and writing everywhere but in the
// protected ones. Landlock by itself keeps the program from /proc/PID and ptrace of any process outside it, and from
// mounting.
func restrict(hidden, protected []string) error {
	reading, writing, version := uint64(accessRead), uint64(accessWrite), LandlockVersion()
	if version >= KnowsSockets {
		reading |= accessSocket
	}
	if version >= KnowsTruncation {
		writing |= accessTruncate
	}
	handled := reading | accessRefer
	if len(protected) > 0 {
		handled |= writing | accessEntries
	}
	rules, _, errno := syscall.RawSyscall(sysCreateRuleset, uintptr(unsafe.Pointer(&handled)), 8, 0)
	if errno != 0 {
		return failed("making a Landlock ruleset", errno)
	}
	// A file can be linked or moved to another directory only where accessRefer allows it. If a secret could be,
	// the next program might find it among what is allowed.
	allowBut(rules, "/", reading, accessRefer, hidden)
	if len(protected) > 0 {
		allowBut(rules, "/", writing, accessEntries, protected)
	}
	if _, err := prctl(setNoNewPrivileges, 1); err != nil {
		return err
	}
	_, _, errno = syscall.RawSyscall(sysRestrictSelf, rules, 0, 0)
	return failed("applying the Landlock ruleset", asError(errno))
}

func join(dir, name string) string {
	if dir == "/" {
		return dir + name
	}
	return dir + "/" + name
}

// allowBut allows a path whole if nothing within it is excepted, and otherwise entry by entry.
// The kernel takes a rule with dirAccess only for a directory.
func allowBut(rules uintptr, path string, fileAccess, dirAccess uint64, excepted []string) {
	switch {
	case slices.Contains(excepted, path):
	case slices.ContainsFunc(excepted, func(exception string) bool { return Within(path, exception) }):
		entries, _ := os.ReadDir(path) // what cannot be listed stays forbidden
		for _, entry := range entries {
			allowBut(rules, join(path, entry.Name()), fileAccess, dirAccess, excepted)
		}
	default:
		allow(rules, path, fileAccess)
		allow(rules, path, dirAccess)
	}
}

// allow adds a rule. It follows no symbolic link, which might lead to the secrets.
// A failure leaves the path forbidden.
func allow(rules uintptr, path string, access uint64) {
	fd, err := syscall.Open(path, pathOnly|syscall.O_NOFOLLOW|syscall.O_CLOEXEC, 0)
	if err != nil {
		return
	}
	defer syscall.Close(fd)
	rule := struct {
		access uint64
		parent int32
	}{access, int32(fd)}
	_, _, _ = syscall.RawSyscall6(sysAddRule, rules, rulePathBeneath, uintptr(unsafe.Pointer(&rule)), 0, 0, 0)
}
