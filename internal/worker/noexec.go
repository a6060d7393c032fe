package worker

import (
	"fmt"
	"io/fs"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/work"
)

// If scratch is mounted noexec, a search of PATH passes over a program's own tool in silence, and runs another.

// noteRun is told of each path that a process there tries to run. It reports whether scratch is what forbids that.
func (p *process) noteRun(path string) bool {
	var file, scratch unix.Stat_t
	if unix.Stat(path, &file) != nil || unix.Stat(p.space.dir, &scratch) != nil || file.Dev != scratch.Dev {
		return false
	}
	forbidden := file.Mode&unix.S_IFMT == unix.S_IFREG && file.Uid == scratch.Uid && file.Mode&0o100 != 0 &&
		unix.Access(path, unix.X_OK) != nil
	if forbidden {
		p.couldNotRun.Store(&path)
	}
	return forbidden
}

// checkRuns fails if a process there has tried to run one of its files. One that is not watched may have tried any.
func (p *process) checkRuns() error {
	if path := p.couldNotRun.Load(); path != nil {
		return p.errNoexec(*path)
	} else if p.watched {
		return nil
	}
	return filepath.WalkDir(p.space.dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return nil
		}
		if info, err := entry.Info(); err == nil && info.Mode()&0o100 != 0 {
			return p.errNoexec(path)
		}
		return nil
	})
}

func (p *process) errNoexec(path string) error {
	return &handBack{work.LargeDir, fmt.Sprintf("the program cannot run its file %s, since %s is mounted noexec: "+
		"give the worker a `dir` on another filesystem", filepath.Base(path), filepath.Join(p.space.dir, "../.."))}
}
