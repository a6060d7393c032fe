package family

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// Writes reports whether one of the processes has a file open for writing.
func (f *Family) Writes(file *os.File) bool {
	wanted, _ := file.Stat() // nil is the same as no file
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, pid := range f.members() {
		links, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid)) // it may have gone
		for _, link := range links {
			if how, err := os.Lstat(link); err != nil || how.Mode()&0o200 == 0 {
				continue
			}
			if open, _ := os.Stat(link); os.SameFile(open, wanted) {
				return true
			}
		}
	}
	return false
}

// Written counts the bytes that the first process, and the children that it has waited for, have written anywhere.
func (f *Family) Written() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.countWritten()
	return f.written
}

// countWritten keeps the last count once the process has gone. The caller holds mu.
func (f *Family) countWritten() {
	var text [128]byte
	n, _ := f.counters.ReadAt(text[:], 0)
	_, count, _ := strings.Cut(string(text[:n]), "wchar:")
	_, _ = fmt.Sscan(count, &f.written)
}
