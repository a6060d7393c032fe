package launcher

import (
	"errors"
	"os"
	"syscall"
	"unsafe"
)

// Package syscall lacks these.
const (
	pathOnly                = 0x200000 // O_PATH
	limitOfLocks            = 10       // RLIMIT_LOCKS
	capSysAdmin, capPerfmon = 21, 38
	setNoNewPrivileges      = 38
)

func init() {
	if os.Args[0] != Name {
		return
	}
	if err := launch(Parse(os.Args)); err != nil {
		_, _ = os.Stderr.WriteString(err.Error() + "\n") // the status says enough
		os.Exit(CannotRun)
	}
	os.Exit(0)
}

// failed puts some words before an error, unless that is nil.
func failed(words string, err error) error { return os.NewSyscallError(words, err) }

const cannotHide = "cannot hide the worker's secrets"

func launch(p Plan) error {
	if limit := (syscall.Rlimit{}); p.Tag != 0 && syscall.Getrlimit(limitOfLocks, &limit) == nil {
		limit.Cur = uint64(p.Tag)
		_ = syscall.Setrlimit(limitOfLocks, &limit) // the worker still knows its process group
	}
	// A worker that a shell has started with & ignores SIGINT. Its programs must behave like any other worker's.
	var byDefault [4]uint64 // a struct sigaction
	const setSize = 8
	_, _, _ = syscall.RawSyscall6(syscall.SYS_RT_SIGACTION,
		uintptr(syscall.SIGINT), uintptr(unsafe.Pointer(&byDefault)), 0, setSize, 0, 0)
	if err := prepare(p); err != nil {
		if p.Complaints != 0 {
			_, _ = syscall.Write(p.Complaints, []byte(err.Error())) // the status remains
		}
		return err
	}
	if p.Complaints != 0 {
		syscall.Close(p.Complaints)
	}
	path, environment := p.Command[0], os.Environ()
	if path == "" {
		return nil
	}
	if p.Thrifty {
		environment = environment[:len(environment)-1]
	}
	return failed("cannot start "+path, syscall.Exec(path, p.Command[1:], environment))
}

// prepare does all that can fail through no fault of the program.
func prepare(p Plan) error {
	if err := shutIn(p); err != nil {
		return err
	}
	if err := submit(p); err != nil {
		return failed("cannot let the worker watch the program", err)
	}
	if !p.Namespaces && !p.Landlock {
		return nil
	}
	return failed(cannotHide, errors.Join(dropPowers(), leaveTerminal()))
}

func shutIn(p Plan) error {
	switch {
	case p.Landlock:
		return failed(cannotHide, restrict(p.Hidden, p.ReadOnly))
	case !p.Namespaces:
		return nil
	case len(await(p.Mapped)) == 0:
		return errors.New("the worker could not map the IDs of a user namespace")
	}
	if p.Scratch != "" {
		if err := mountOwn(p); err != nil {
			return err
		}
	}
	for _, dir := range p.ReadOnly {
		makeReadOnly(dir)
	}
	if err := os.Chdir(p.WorkIn); p.WorkIn != "" && err != nil {
		return err
	}
	return failed(cannotHide, cover(p.Hidden))
}

func prctl(option, argument uintptr) (uintptr, error) {
	result, _, errno := syscall.RawSyscall6(syscall.SYS_PRCTL, option, argument, 0, 0, 0, 0)
	return result, asError(errno)
}

func asError(errno syscall.Errno) error {
	if errno == 0 {
		return nil
	}
	return errno
}

// await reads one message from a pipe, and closes that. It is empty if the worker sends none.
func await(pipe int) []byte {
	defer syscall.Close(pipe)
	message := make([]byte, 4096) // which a pipe never splits
	size, _ := syscall.Read(pipe, message)
	return message[:max(size, 0)]
}

// submit installs the filter that watch.Serve sends, once that traces this thread.
// It takes CAP_SYS_ADMIN, or else gives up the gain of privileges by setuid programs.
func submit(p Plan) error {
	if p.Watcher == 0 {
		return nil
	}
	code := await(p.Watcher)
	if len(code) == 0 {
		return errors.New("it could not attach")
	}
	program := syscall.SockFprog{Len: uint16(len(code) / 8), Filter: (*syscall.SockFilter)(unsafe.Pointer(&code[0]))}
	// Without the flag, Linux before 5.16 would slow the program down to guard it against its own speculation.
	const setFilter, allowSpeculation = 1, 4
	install := func() error {
		_, _, errno := syscall.RawSyscall(uintptr(p.Seccomp),
			setFilter, allowSpeculation, uintptr(unsafe.Pointer(&program)))
		return asError(errno)
	}
	if err := install(); !errors.Is(err, syscall.EACCES) {
		return err
	}
	_, err := prctl(setNoNewPrivileges, 1)
	return errors.Join(err, install())
}

// dropPowers gives up the capabilities with which a program could unmount, or look into other processes.
func dropPowers() error {
	const version3 = 0x20080522
	header, sets := [2]uint32{version3}, [2]struct{ _, _, inheritable uint32 }{}
	call := func(number uintptr) error {
		_, _, errno := syscall.RawSyscall(number, uintptr(unsafe.Pointer(&header)), uintptr(unsafe.Pointer(&sets)), 0)
		return asError(errno)
	}
	// Nobody but root keeps a capability through exec that is not inheritable.
	err := call(syscall.SYS_CAPGET)
	sets[0].inheritable, sets[1].inheritable = 0, 0
	err = errors.Join(err, call(syscall.SYS_CAPSET))
	if os.Geteuid() != 0 {
		return err
	}
	// Root gets back all that are in its bounding set.
	for _, capability := range []uintptr{capSysAdmin, capPerfmon} {
		if has, _ := prctl(syscall.PR_CAPBSET_READ, capability); has == 1 {
			_, failure := prctl(syscall.PR_CAPBSET_DROP, capability)
			err = errors.Join(err, failure)
		}
	}
	return err
}

// leaveTerminal gives up the worker's controlling terminal, if it has one.
// With TIOCSTI a program could type commands there, which a shell outside the sandbox would run.
func leaveTerminal() error {
	if terminal, err := syscall.Open("/dev/tty", syscall.O_RDONLY|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0); err == nil {
		defer syscall.Close(terminal)
		_, _, errno := syscall.RawSyscall(syscall.SYS_IOCTL, uintptr(terminal), syscall.TIOCNOTTY, 0)
		return asError(errno)
	}
	return nil
}
