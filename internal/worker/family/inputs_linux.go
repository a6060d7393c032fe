package family

import (
	"fmt"
	"os"
)

// An input is what is known of a process's standard input.
type input struct {
	// inherited is its name in /proc when the process was forked, and offset how far it had been read by then.
	// Both are empty once it has been given another, as by < or |.
	inherited, offset string
	// isFed says that the other is not /dev/null.
	isFed bool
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
		f.inputs[pid] = input{isFed: in.isFed || name != os.DevNull}
	}
}

// mayHaveRead reports whether a process that is exiting may have taken data from its standard input. An inherited
// file shows that by its offset, which the parent shares. An inherited pipe shows nothing, so any program that was
// started with one counts. The caller holds mu.
func (f *Family) mayHaveRead(s status) bool {
	in := f.inputs[s.process]
	switch {
	case in.inherited == "":
		return in.isFed
	case isPipe(in.inherited):
		return commandLine(s.process) != commandLine(s.parent)
	}
	return descriptor(s.parent, 0) == in.inherited && offsetOfInput(s.parent) != in.offset
}
