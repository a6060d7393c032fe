package family

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// A shell drops three kinds of exit status: those of a pipeline's earlier stages, of jobs after &, and of <(...).
// This file finds such failures among the processes of a program that has an Output.

type stages struct {
	piped     map[string]bool // the pipes that have been a process's standard input
	outputs   map[int]string  // the standard outputs of those that live
	inputs    map[int]input   // and their standard inputs
	dismissed map[int]bool    // those that the program has signalled, or whose reader has had enough
	exits     []exit
	// substitutions has the pipes of <(...) and >(...), and substitutes the living processes that were forked for them.
	substitutions map[string]bool
	substitutes   map[int]bool
}

// An exit is a process's, with a status that its parent may have dropped.
type exit struct {
	err error
	// output and parentsOutput are their standard outputs, as /proc names them.
	output, parentsOutput string
	// isDropped says that it is a job or a substitute, whose status is dropped wherever its output leads.
	isDropped bool
	// hadData says that it has read a file as its standard input, or that its command names one of the task's files.
	hadData bool
}

func descriptor(pid, number int) string {
	name, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", pid, number)) // it may be closed
	return name
}

func isPipe(name string) bool { return strings.HasPrefix(name, "pipe:") }

// notePipes is told when a process starts a program and when it exits. Many close both descriptors just before that,
// and a subshell starts none. The caller holds mu.
func (f *Family) notePipes(pid int) {
	if f.Output == "" || pid == f.first {
		return
	}
	input := descriptor(pid, 0)
	if f.noteInput(pid, input); isPipe(input) {
		f.piped[input] = true
	}
	if output := descriptor(pid, 1); output != "" && !isPipe(f.outputs[pid]) {
		f.outputs[pid] = output
	}
}

// noteSubstitute is told of a new process that has yet to run. Just before bash forks for <(...) or >(...), it moves a
// new pipe to the highest free descriptor below 64. The caller holds mu.
func (f *Family) noteSubstitute(pid int) {
	for number := 63; f.Output != "" && number > 2; number-- {
		pipe := descriptor(pid, number)
		if !isPipe(pipe) {
			return
		}
		if !f.substitutions[pipe] {
			shell, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid)) // it may have been killed
			f.substitutions[pipe], f.substitutes[pid] = true, filepath.Base(shell) == "bash"
		}
	}
}

// namesOwnFile reports whether a process was started with a file of the task or of its program's dir on its command
// line. A shell's fork that has started nothing has its parent's command line, which does not count.
func (f *Family) namesOwnFile(s status) bool {
	line := commandLine(s.process)
	dir, _ := os.Readlink(fmt.Sprintf("/proc/%d/cwd", s.process)) // it has yet to exit
	// An option's value may be a path too, as in --input=PATH.
	words := strings.Split(line+"\x00"+strings.ReplaceAll(line, "=", "\x00"), "\x00")
	return line != commandLine(s.parent) && slices.ContainsFunc(words, func(path string) bool {
		if !filepath.IsAbs(path) {
			path = filepath.Join(dir, path)
		}
		return f.isOwnFile(path)
	})
}

func (f *Family) isOwnFile(path string) bool {
	if !slices.ContainsFunc(f.Own, func(own string) bool { return strings.HasPrefix(path, own+"/") }) {
		return false
	}
	info, err := os.Lstat(path)
	return err == nil && !info.IsDir()
}

func commandLine(pid int) string {
	arguments, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)) // it may have gone
	return string(arguments)
}

// noteExit is told of a thread that is about to end its process. The caller holds mu.
func (f *Family) noteExit(thread, code int) {
	if f.Output == "" || thread == f.first {
		return
	}
	if f.notePipes(thread); code == 0 {
		return
	}
	s := statusOf(thread)
	name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", s.process)) // it has yet to exit
	status := syscall.WaitStatus(code << 8)
	if s.process == f.first || f.dismissed[s.process] || foundNoMatch(name, status) ||
		Signal(status) == syscall.SIGPIPE {
		return
	}
	e := exit{
		err: fmt.Errorf(
			"its process %q ended with exit status %d, which a shell hid",
			strings.TrimSpace(string(name)),
			code,
		),
		output:        cmp.Or(f.outputs[s.process], f.outputs[thread]),
		parentsOutput: descriptor(s.parent, 1),
		// A shell has its jobs ignore SIGINT.
		isDropped: f.substitutes[s.process] ||
			s.ignored.has(syscall.SIGINT) && !statusOf(s.parent).ignored.has(syscall.SIGINT),
	}
	// A process that shares its parent's output is a step of that stage, as in: { grep hit || true; } | wc
	if e.isDropped || isPipe(e.output) && e.output != e.parentsOutput && !hasPipefail(s.parent) {
		e.hadData = f.hasRead(s) || f.namesOwnFile(s)
		f.exits = append(f.exits, e)
	}
}

// hasPipefail recognises the shell of a `script`, which sees its stages' statuses and decides for itself.
func hasPipefail(shell int) bool { return strings.Contains(commandLine(shell), "o\x00pipefail\x00") }

// foundNoMatch recognises the one status that POSIX defines as an answer, and that pipelines are full of.
func foundNoMatch(name []byte, status syscall.WaitStatus) bool {
	return status.ExitStatus() == 1 && strings.HasSuffix(string(name), "grep\n")
}

// HiddenFailure is for when all the processes have ended. It names a stage or a job that has failed, or is nil.
//
// It passes over a pipeline whose output the program has read back, as by $(...) or popen, unless the stage had
// data to work on. ROOT and most setup scripts ask about the machine so, and expect some stages to fail.
func (f *Family) HiddenFailure() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, e := range f.exits {
		readBack := isPipe(e.parentsOutput) && e.parentsOutput != f.Output && !f.piped[e.parentsOutput] &&
			!f.substitutions[e.parentsOutput]
		if (!readBack || e.hadData) && (e.isDropped || f.piped[e.output]) {
			return e.err
		}
	}
	return nil
}
