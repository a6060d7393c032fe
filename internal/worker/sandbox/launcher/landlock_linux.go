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
	rulePathBeneath                               = 1
)

// restrict allows reading and connecting everywhere but in the hidden paths. Landlock by itself keeps
// the program from /proc/PID and ptrace of any process outside it, and from mounting.
func restrict(hidden []string) error {
	const askVersion, knowsSockets = 1, 9
	access := uint64(accessRead)
	if version, _, _ := syscall.RawSyscall(sysCreateRuleset, 0, 0, askVersion); int(version) >= knowsSockets {
		access |= accessSocket
	}
	handled := access | accessRefer
	rules, _, errno := syscall.RawSyscall(sysCreateRuleset, uintptr(unsafe.Pointer(&handled)), 8, 0)
	if errno != 0 {
		return failed("making a Landlock ruleset", errno)
	}
	allowReading(rules, "/", access, hidden)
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

// allowReading allows a path whole if nothing within it is hidden, and otherwise entry by entry.
func allowReading(rules uintptr, path string, access uint64, hidden []string) {
	switch {
	case slices.Contains(hidden, path):
	case slices.ContainsFunc(hidden, func(secret string) bool { return Within(path, secret) }):
		entries, _ := os.ReadDir(path) // what cannot be listed stays forbidden
		for _, entry := range entries {
			allowReading(rules, join(path, entry.Name()), access, hidden)
		}
	default:
		allow(rules, path, access)
		// A file can be linked or moved to another directory only where this allows it. If a secret could be,
		// the next program might find it among what is allowed. The kernel takes this rule only for a directory.
		allow(rules, path, accessRefer)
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
