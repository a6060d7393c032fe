package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/worker/sandbox/launcher"
	"github.com/halcyon-daq/butterfly/internal/worker/trace"
)

// New finds the best kind of sandbox that works on this machine, by trying each. It hides
// the given paths, and those at which grid tools and systemd keep credentials.
// The sandbox is always usable. The error says why it is not of a better kind.
func New(secrets ...string) (*Sandbox, error) {
	s, err := newOf([]Kind{Namespaces, Landlock}, append(secrets, credentialPaths()...))
	s.CanWatch = canWatch()
	return s, err
}

// canWatch makes one trial, in which a launcher is seen to exit.
var canWatch = sync.OnceValue(func() (can bool) {
	theirs, gate, err := os.Pipe()
	if err != nil {
		return false
	}
	defer theirs.Close()
	defer gate.Close()
	trial := &exec.Cmd{}
	if (&Sandbox{Kind: None}).Confine(trial, Task{Watcher: theirs}); trial.Start() != nil {
		return false
	}
	trace.Serve(trial.Process.Pid, gate, trace.Extra{}, new(trace.Stopwatch), func(e trace.Event) {
		if can = can || e.Kind == trace.Exits; e.Kind == trace.Ends && e.Thread == trial.Process.Pid {
			err = trial.Wait()
		}
	})
	return can && err == nil
})

func newOf(kinds []Kind, secrets []string) (_ *Sandbox, err error) {
	// What the worker has inherited, from a batch system for one, is not for its programs.
	_ = unix.CloseRange(3, math.MaxUint32, unix.CLOSE_RANGE_CLOEXEC) // Linux before 5.11 cannot
	for _, kind := range kinds {
		s := &Sandbox{Kind: kind, hidden: slices.DeleteFunc(secrets, func(path string) bool { return path == "" })}
		failure := s.try()
		if failure == nil {
			return s, err
		}
		err = errors.Join(err, failure)
	}
	// Both kinds keep a program out of the worker's memory. So does this, unless the program runs as root.
	return &Sandbox{Kind: None}, errors.Join(err, unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0))
}

// try says why the sandbox does not work on this machine, or is nil.
func (s *Sandbox) try() error {
	trial := &exec.Cmd{} // with no program, the launcher stops once it has shut itself in
	if complaint, err := s.run(trial, Task{}); err != nil {
		return fmt.Errorf("%s: %w %s", s.Kind, err, complaint)
	}
	return nil
}

// credentialPaths follows WLCG token discovery.
func credentialPaths() []string {
	token := "bt_u" + strconv.Itoa(os.Geteuid())
	paths := []string{os.Getenv("BEARER_TOKEN_FILE"), os.Getenv("CREDENTIALS_DIRECTORY"), filepath.Join("/tmp", token)}
	if dir := os.Getenv("XDG_RUNTIME_DIR"); dir != "" {
		paths = append(paths, filepath.Join(dir, token))
	}
	return paths
}

// KeepUnmountable names the data directories of other nodes, whose disks an operator must be able to unmount.
// While a namespace would keep one of them mounted, programs get Landlock instead, if this machine has it.
func (s *Sandbox) KeepUnmountable(dirs []string) {
	if s.Kind == Namespaces && len(dirs) > 0 && (&Sandbox{Kind: Landlock, hidden: s.hidden}).try() == nil {
		s.data = existing(dirs)
	}
}

// Confine changes a command, which has not been started, to run inside the sandbox.
// The caller calls admit once it has tried to start it.
func (s *Sandbox) Confine(cmd *exec.Cmd, t Task) (admit func()) {
	kind := s.kindNow()
	if t.Unconfined {
		kind = None
	}
	if t.Watcher != nil {
		t.watcher, cmd.ExtraFiles = 3+len(cmd.ExtraFiles), append(cmd.ExtraFiles, t.Watcher)
	}
	plan := launcher.Plan{
		Namespaces: kind == Namespaces, Landlock: kind == Landlock, Scratch: t.Scratch, Own: t.Own,
		Tag: int(t.Tag), Watcher: t.watcher, Seccomp: unix.SYS_SECCOMP,
		Hidden: existing(s.hidden), Command: append([]string{cmd.Path}, cmd.Args...),
	}
	n := cmp.Or(s.neighbours.Load(), &neighbours{})
	// Landlock also forbids new files in each directory above one that it protects, such as /tmp or $HOME.
	if plan.ReadOnly = n.data; kind == Namespaces {
		plan.ReadOnly = slices.Concat(t.Linked, n.mounted)
	}
	if t.Complaints != nil {
		plan.Complaints, cmd.ExtraFiles = 3+len(cmd.ExtraFiles), append(cmd.ExtraFiles, t.Complaints)
	}
	if _, set := os.LookupEnv("GOMAXPROCS"); !set && cmd.Env != nil {
		plan.Thrifty, cmd.Env = true, append(cmd.Env, launcher.Thrift)
	}
	if admit = func() {}; kind == Namespaces {
		plan.Mapped, admit = giveNamespaces(cmd)
		plan.WorkIn, cmd.Dir = cmd.Dir, ""
	}
	cmd.Path, cmd.Args = "/proc/self/exe", plan.Arguments()
	return admit
}

// run runs a command inside the sandbox, and returns all that it printed.
func (s *Sandbox) run(cmd *exec.Cmd, t Task) (string, error) {
	var printed strings.Builder
	cmd.Stdout, cmd.Stderr = &printed, cmp.Or(cmd.Stderr, io.Writer(&printed))
	admit := s.Confine(cmd, t)
	err := cmd.Start()
	if admit(); err == nil {
		err = cmd.Wait()
	}
	return printed.String(), err
}

// Hides gives a test of whether a real path is among the secrets, as those are now.
func (s *Sandbox) Hides() func(path string) bool {
	secrets := existing(s.hidden)
	return func(path string) bool {
		path = strings.TrimSuffix(path, " (deleted)") // as /proc names an open file
		return slices.ContainsFunc(secrets, func(dir string) bool { return launcher.Within(dir, path) })
	}
}

// existing resolves the paths that exist now.
func existing(paths []string) (resolved []string) {
	for _, path := range paths {
		path, err := filepath.Abs(path)
		if err == nil {
			path, err = filepath.EvalSymlinks(path)
		}
		if err == nil {
			resolved = append(resolved, path)
		}
	}
	return resolved
}

// OwnGroup starts a child in a process group of its own, which a terminal's Ctrl-C does not
// reach and which can be killed as a whole. The kernel kills the child if its parent is killed.
func OwnGroup() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
