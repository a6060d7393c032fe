package sandbox

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/worker/watch"
)

// A launcher's arguments are:
//
//	launcherName KIND 'TAG HOLDER WATCHER LISTS WRITES' DIR SCRATCH OWN... -- HIDDEN... -- PATH [ARGV...]
const launcherName = "butterfly-sandbox"

// cannotRun is the status with which a shell says the same.
const cannotRun = 126

// The launcher runs as this package is initialised. Go does that on the main thread, to which
// the restrictions apply, and so every binary that has a worker in it is also its launcher.
func init() {
	if os.Args[0] != launcherName {
		return
	}
	own, rest := cutAtDashes(os.Args[5:])
	hidden, command := cutAtDashes(rest)
	t := Task{Dir: os.Args[3], Scratch: os.Args[4], Own: own}
	// Confine wrote it.
	_, _ = fmt.Sscan(os.Args[2], &t.Tag, &t.holder, &t.watcher, &t.Extras.Lists, &t.Extras.Writes)
	if err := launch(Kind(os.Args[1]), t, hidden, command[0], command[1:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(cannotRun)
	}
	os.Exit(0)
}

func cutAtDashes(args []string) (before, after []string) {
	at := slices.Index(args, "--")
	return args[:at], args[at+1:]
}

func launch(kind Kind, t Task, hidden []string, path string, argv []string) error {
	if limit := (unix.Rlimit{}); t.Tag != 0 && unix.Getrlimit(unix.RLIMIT_LOCKS, &limit) == nil {
		limit.Cur = t.Tag
		_ = unix.Setrlimit(unix.RLIMIT_LOCKS, &limit) // the worker still knows its process group
	}
	if kind != None {
		if err := shutIn(kind, t, hidden); err != nil {
			return err
		}
	}
	if t.watcher != 0 {
		if err := watch.Submit(t.watcher, t.Extras); err != nil {
			return fmt.Errorf("cannot let the worker watch the program: %w", err)
		}
	}
	if kind != None {
		if err := errors.Join(dropPowers(), leaveTerminal()); err != nil {
			return fmt.Errorf("cannot hide the worker's secrets: %w", err)
		}
	}
	if path == "" {
		_, err := os.Lstat("/") // for canWatch
		return err
	}
	return fmt.Errorf("cannot start %s: %w", path, syscall.Exec(path, argv, os.Environ()))
}

func shutIn(kind Kind, t Task, hidden []string) error {
	if kind == Namespaces && t.Scratch != "" {
		if err := coverScratch(t); err != nil {
			return fmt.Errorf("cannot hide other tasks' files: %w", err)
		}
		exposed, err := overlay(t, hidden)
		if err != nil {
			return fmt.Errorf("cannot make the working directory: %w", err)
		}
		hidden = append(exposed, hidden...)
	}
	hide := cover
	if kind == Landlock {
		hide = restrict
	}
	if err := hide(hidden); err != nil {
		return fmt.Errorf("cannot hide the worker's secrets: %w", err)
	}
	return nil
}

// cover mounts something empty over each path.
// The user namespace by itself keeps the program from /proc/PID and ptrace of any process outside it.
func cover(hidden []string) error {
	for _, path := range hidden {
		info, err := os.Stat(path)
		switch {
		case err != nil: // it lies within one that is already covered
			continue
		case info.IsDir():
			err = unix.Mount("none", path, "tmpfs", unix.MS_RDONLY, "")
		default:
			err = unix.Mount(os.DevNull, path, "", unix.MS_BIND, "")
		}
		if err != nil {
			return fmt.Errorf("mounting over %s: %w", path, err)
		}
	}
	// A working directory among the secrets would still lead to them.
	dir, err := unix.Getwd()
	if err == nil && slices.ContainsFunc(hidden, func(path string) bool { return within(path, dir) }) {
		return fmt.Errorf("the program would run in %s, which is among them", dir)
	}
	return nil
}

// coverScratch mounts something empty over scratch, and puts the task's own directories back in it.
func coverScratch(t Task) error {
	dir, err := unix.Getwd()
	if err != nil {
		return err
	}
	// From here, relative paths lead to what is covered.
	if err := unix.Chdir(t.Scratch); err != nil {
		return err
	}
	if err := unix.Mount("none", t.Scratch, "tmpfs", 0, "mode=700,size=4k"); err != nil {
		return err
	}
	for _, own := range t.Own {
		err := errors.Join(os.Mkdir(own, 0o700), unix.Mount(filepath.Base(own), own, "", unix.MS_BIND, ""))
		if err != nil {
			return err
		}
	}
	return unix.Chdir(dir)
}

// dropPowers gives up the capabilities with which a program could unmount, or look into other processes.
func dropPowers() error {
	// Nobody but root keeps a capability through exec that is not inheritable.
	header, sets := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
	err := unix.Capget(&header, &sets[0])
	sets[0].Inheritable, sets[1].Inheritable = 0, 0
	err = errors.Join(err, unix.Capset(&header, &sets[0]))
	if os.Geteuid() != 0 {
		return err
	}
	// Root gets back all that are in its bounding set.
	for _, capability := range []uintptr{unix.CAP_SYS_ADMIN, unix.CAP_PERFMON} {
		if has, _ := unix.PrctlRetInt(unix.PR_CAPBSET_READ, capability, 0, 0, 0); has == 1 {
			err = errors.Join(err, unix.Prctl(unix.PR_CAPBSET_DROP, capability, 0, 0, 0))
		}
	}
	return err
}

// leaveTerminal gives up the worker's controlling terminal, if it has one.
// With TIOCSTI a program could type commands there, which a shell outside the sandbox would run.
func leaveTerminal() error {
	if terminal, err := unix.Open("/dev/tty", unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err == nil {
		defer unix.Close(terminal)
		return unix.IoctlSetInt(terminal, unix.TIOCNOTTY, 0)
	}
	return nil
}

// within reports whether a path is dir, or lies below it.
func within(dir, path string) bool {
	return path == dir || strings.HasPrefix(path, strings.TrimSuffix(dir, "/")+"/")
}

// restrict allows reading everywhere but in the hidden paths. Landlock by itself keeps
// the program from /proc/PID and ptrace of any process outside it, and from mounting.
func restrict(hidden []string) error {
	attr := unix.LandlockRulesetAttr{Handled_access_fs: unix.LANDLOCK_ACCESS_FS_READ_FILE | unix.LANDLOCK_ACCESS_FS_REFER}
	rules, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, uintptr(unsafe.Pointer(&attr)), unsafe.Sizeof(attr), 0)
	if errno != 0 {
		return fmt.Errorf("making a Landlock ruleset: %w", errno)
	}
	allowReading(rules, "/", hidden)
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	if _, _, errno := unix.Syscall(unix.SYS_LANDLOCK_RESTRICT_SELF, rules, 0, 0); errno != 0 {
		return fmt.Errorf("applying the Landlock ruleset: %w", errno)
	}
	return nil
}

// allowReading allows a path whole if nothing within it is hidden, and otherwise entry by entry.
func allowReading(rules uintptr, path string, hidden []string) {
	switch {
	case slices.Contains(hidden, path):
	case slices.ContainsFunc(hidden, func(secret string) bool { return within(path, secret) }):
		entries, _ := os.ReadDir(path) // what cannot be listed stays forbidden
		for _, entry := range entries {
			allowReading(rules, filepath.Join(path, entry.Name()), hidden)
		}
	default:
		allow(rules, path, unix.LANDLOCK_ACCESS_FS_READ_FILE)
		// A file can be linked or moved to another directory only where this allows it. If a secret could be,
		// the next program might find it among what is allowed. The kernel takes this rule only for a directory.
		allow(rules, path, unix.LANDLOCK_ACCESS_FS_REFER)
	}
}

// allow adds a rule. It follows no symbolic link, which might lead to the secrets.
// A failure leaves the path forbidden.
func allow(rules uintptr, path string, access uint64) {
	fd, err := unix.Open(path, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return
	}
	defer unix.Close(fd)
	rule := unix.LandlockPathBeneathAttr{Allowed_access: access, Parent_fd: int32(fd)}
	_, _, _ = unix.Syscall6(unix.SYS_LANDLOCK_ADD_RULE, rules, unix.LANDLOCK_RULE_PATH_BENEATH, uintptr(unsafe.Pointer(&rule)), 0, 0, 0)
}
