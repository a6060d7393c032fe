package family

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// OpenFiles lists the paths that the processes have open, have mapped, or work in.
func (f *Family) OpenFiles() (paths []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, pid := range f.members() {
		links, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid)) // it may have gone
		for _, link := range append(links, fmt.Sprintf("/proc/%d/cwd", pid)) {
			if path, err := os.Readlink(link); err == nil {
				paths = append(paths, path)
			}
		}
		mapped, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
		for line := range strings.Lines(string(mapped)) {
			if at := strings.IndexByte(line, '/'); at >= 0 {
				paths = append(paths, strings.TrimSuffix(line[at:], "\n"))
			}
		}
	}
	return paths
}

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

// NamelessBytes is the size of the files on a device that the processes have open, and that have no name.
func (f *Family) NamelessBytes(device uint64) (bytes int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	counted := map[uint64]bool{}
	for _, pid := range f.members() {
		links, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid)) // it may have gone
		for _, link := range links {
			var file syscall.Stat_t
			if name, _ := os.Readlink(link); strings.HasSuffix(name, " (deleted)") &&
				syscall.Stat(link, &file) == nil && file.Dev == device && !counted[file.Ino] {
				bytes, counted[file.Ino] = bytes+file.Size, true
			}
		}
	}
	return bytes
}
