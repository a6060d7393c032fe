package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/halcyon-daq/butterfly/internal/base/statefile"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A numbering gives files their frames' numbers as they come. Each is synced to its file, as a line with the number
// and the quoted name, before the frame is sent. So no restart gives a file a second number, or a number a second file.
type numbering struct {
	file   *os.File
	byName map[string]uint32
	next   uint32
}

// openNumbering locks the file until it is closed. If the file is new, the numbers begin at first.
func openNumbering(path string, first uint32) (*numbering, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o666)
	if err != nil {
		return nil, fmt.Errorf("cannot record the files' numbers, so give another place with --numbers: %w", err)
	}
	n := &numbering{file: file, byName: map[string]uint32{}, next: first}
	if err := n.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("the files' numbers in %s: %w", path, err), file.Close())
	}
	return n, nil
}

func (n *numbering) load() error {
	if err := syscall.Flock(int(n.file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("another send may be using them: %w", err)
	}
	text, err := io.ReadAll(n.file)
	if err != nil {
		return err
	}
	whole := text[:bytes.LastIndexByte(text, '\n')+1] // a line that was cut short is of a frame that was never sent
	for line := range strings.Lines(string(whole)) {
		var number uint32
		var name string
		if _, err := fmt.Sscanf(line, "%d %q\n", &number, &name); err != nil || number > frame.MaxN {
			return fmt.Errorf("the line %.80q is not a number and a name", line)
		}
		n.byName[name], n.next = number, number+1
	}
	if err := n.file.Truncate(int64(len(whole))); err != nil {
		return err
	}
	return errors.Join(n.file.Sync(), statefile.SyncDir(filepath.Dir(n.file.Name())))
}

// of gives a file's number, which is the next if it has none yet.
func (n *numbering) of(name string) (uint32, error) {
	if number, known := n.byName[name]; known {
		return number, nil
	}
	if n.next > frame.MaxN {
		return 0, errNoNumberLeft
	}
	_, err := fmt.Fprintf(n.file, "%d %q\n", n.next, name)
	if err = errors.Join(err, n.file.Sync()); err != nil {
		return 0, fmt.Errorf("cannot record the number of %s: %w", name, err)
	}
	n.byName[name] = n.next
	n.next++
	return n.byName[name], nil
}
