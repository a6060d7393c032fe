package worker

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxChatter is how much may be printed to standard output before a program announces that it uses its outlet.
const maxChatter = 16 << 20

// An outlet is a named pipe that takes the place of a program's standard output, to which anything may print.
// Butterfly's own libraries use it, as program.PipesVariable says.
type outlet struct {
	*os.File
	// writer keeps the pipe from ending before the program has opened it.
	writer *os.File
}

// openOutlet makes, in a directory, the outlet of the process that will have a pipe as its standard output.
func openOutlet(dir string, stdout *os.File) (o outlet, _ error) {
	info, err := stdout.Stat()
	if err != nil {
		return o, err
	}
	path := filepath.Join(dir, "pipe-"+strconv.FormatUint(info.Sys().(*syscall.Stat_t).Ino, 10))
	if err := unix.Mkfifo(path, 0o600); err != nil {
		return o, err
	}
	if o.writer, err = os.OpenFile(path, os.O_RDWR, 0); err != nil { // to open it one way would wait for the other
		return o, err
	}
	if o.File, err = os.Open(path); err != nil {
		return o, errors.Join(err, o.writer.Close())
	}
	return o, nil
}

// announcement is what a program writes to standard output once it has opened the outlet.
func (o outlet) announcement() []byte { return []byte("\x00" + o.Name() + "\n") }

// noteEarlierWrites is told when a process for one task begins to run another file. A library that finds no outlet asks
// Linux whether its process has written anything, which may be a banner. That count includes what the process wrote as
// a shell, as pyenv's does, so the worker notes those bytes and calls for the library to subtract.
func (p *process) noteEarlierWrites(pid int) {
	if p.stdin != nil {
		return
	}
	var ignored, written, writes int64
	counts, _ := os.ReadFile(fmt.Sprintf("/proc/%d/io", pid)) // it may have been killed
	_, _ = fmt.Sscanf(
		string(counts),
		"rchar: %d\nwchar: %d\nsyscr: %d\nsyscw: %d",
		&ignored,
		&written,
		&ignored,
		&writes,
	)
	if written == 0 {
		return
	}
	space, err := os.OpenRoot(p.space.dir) // the program could put a link in the way
	if err != nil {
		return // without the note, a library refuses loudly
	}
	defer space.Close()
	name := filepath.Join(filepath.Base(p.space.io()), fmt.Sprint(unfinishedFile, "-", pid))
	_ = space.Remove(name)                               // it is there if the process has run another file before
	_ = space.Symlink(fmt.Sprint(written, writes), name) // a link takes no block of the disk
}
