package family

import (
	"fmt"
	"os"
	"strings"
)

// An input is what is known of a process's standard input.
type input struct {
	// inherited is its name in /proc when the process was forked, and offset how far it had been read by then.
	// Both are empty once it has been given another, as by < or |.
	inherited, offset string
	// isOwn says that the other is one of the task's own files.
	isOwn bool
}

func offsetOfInput(pid int) string {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/fdinfo/0", pid)) // it may be closed
	return statusField(append([]byte("\n"), text...), "pos")
}

// noteInherited is told of a new process that has yet to run. The caller holds mu.
func (f *Family) noteInherited(pid int) {
	if f.Output != "" {
		f.inputs[pid] = input{inherited: descriptor(pid, 0), offset: offsetOfInput(pid)}
	}
}

// noteInput is told a process's standard input when it starts a program and when it exits. The caller holds mu.
func (f *Family) noteInput(pid int, name string) {
	if in, known := f.inputs[pid]; known && name != in.inherited && name != "" {
		f.inputs[pid] = input{isOwn: in.isOwn || f.isOwnFile(name)}
	}
}

// hasRead reports whether a process that is exiting has had a file of data as its standard input. An inherited file
// shows that by its offset, which the parent shares, unless it is opened anew. A pipe shows neither what it carries nor
// who reads it, so it does not count: see journal/bugs/bug-6380-a-stage-that-is-read-back.md. The caller holds mu.
func (f *Family) hasRead(s status) bool {
	in := f.inputs[s.process]
	if in.inherited == "" {
		return in.isOwn
	}
	line := commandLine(s.process)
	return descriptor(s.parent, 0) == in.inherited && offsetOfInput(s.parent) != in.offset ||
		strings.Contains(line, "/dev/stdin\x00") && line != commandLine(s.parent)
}
