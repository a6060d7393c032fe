package program

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// tick is how far the times of files may lag behind the clock.
const tick = 10 * time.Millisecond

var started = time.Now().Add(-tick)

// A footprint has a checksum of each scratch file that a setup has written. All of a process's setups have one
// working directory and one $TMPDIR, so another may put its own bytes under the same name.
// python/src/butterfly/program.py has the same rules.
type footprint map[string]content

// A content is zero for what is gone, or is neither a file nor a link.
type content struct {
	sum   string
	lines int64 // its size, if it ends in a newline
}

func footprintOf(setup func()) footprint {
	written := footprint{}
	lasts := os.Getenv("BUTTERFLY_RESIDENT") == "1" || os.Getenv("BUTTERFLY_SHARED") == "1"
	if !lasts || os.Getenv("BUTTERFLY_WORKER") == "" { // only a worker gives it directories of its own
		setup()
		return written
	}
	time.Sleep(2 * tick)
	since := time.Now().Add(-tick)
	setup()
	cwd, _ := os.Getwd() // without one, nothing was written there
	logs := openLogs()
	for _, dir := range []string{cwd, os.Getenv("TMPDIR")} {
		written.add(dir, since, logs)
	}
	return written
}

// add looks only into directories that have changed since the program started: it may be shown a large tree.
func (f footprint) add(dir string, since time.Time, logs map[uint64]bool) {
	entries, _ := os.ReadDir(dir) // what cannot be listed was not made by the setup
	for _, entry := range entries {
		var stat unix.Stat_t
		switch path := filepath.Join(dir, entry.Name()); {
		case unix.Lstat(path, &stat) != nil || stat.Ctim.Nano() < started.UnixNano():
		case entry.IsDir():
			f.add(path, since, logs)
		case stat.Ctim.Nano() >= since.UnixNano() && !logs[stat.Ino]:
			f[path] = contentOf(path, content{})
		}
	}
}

// openLogs gives the inodes of the files that the process only writes to.
func openLogs() map[uint64]bool {
	logs := map[uint64]bool{}
	entries, _ := os.ReadDir("/dev/fd") // without it, a log only costs some loads
	for _, entry := range entries {
		var stat unix.Stat_t
		fd, _ := strconv.Atoi(entry.Name())
		flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
		if err == nil && flags&unix.O_ACCMODE == unix.O_WRONLY && unix.Fstat(fd, &stat) == nil {
			logs[stat.Ino] = true
		}
	}
	return logs
}

// contentOf leaves out lines that were added to the earlier content, as to a log.
func contentOf(path string, earlier content) (now content) {
	if target, err := os.Readlink(path); err == nil {
		return content{sum: target}
	}
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return now
	}
	file, err := os.Open(path)
	if err != nil {
		return now
	}
	defer file.Close()
	sum, last := crc32.NewIEEE(), make([]byte, 1)
	size, err := io.Copy(sum, io.LimitReader(file, cmp.Or(earlier.lines, math.MaxInt64)))
	now.sum = fmt.Sprint(size, sum.Sum32(), err)
	if _, err := file.ReadAt(last, size-1); err == nil && last[0] == '\n' {
		now.lines = size
	}
	return now
}

// check fails if a file has other bytes now. In a shared program, one that is gone was some task's.
func (f footprint) check() error {
	for path, earlier := range f {
		if now := contentOf(path, earlier); now != earlier && (now.sum != "" || os.Getenv("BUTTERFLY_SHARED") != "1") {
			return fmt.Errorf("another pass's setup has replaced %s: give each a directory by os.MkdirTemp", path)
		}
	}
	return nil
}
