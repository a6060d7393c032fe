package worker

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"syscall"

	"github.com/halcyon-daq/butterfly/internal/worker/workdir"
)

// A workspace is the part of scratch that belongs to one process of a program, and to those that it starts.
type workspace struct {
	dir string
	// shown is the other directories in scratch that its process needs to see.
	shown []string
}

// The directories in a workspace.
func (s *workspace) workRoot() string { return filepath.Join(s.dir, "work") }
func (s *workspace) tmp() string      { return filepath.Join(s.dir, "tmp") }
func (s *workspace) out() string      { return filepath.Join(s.dir, "out") } // see outputDir
func (s *workspace) io() string       { return filepath.Join(s.dir, "io") }  // for what it exchanges with the worker

// newWorkspace makes one at a path that no other has had. Its working directory is made when its process starts.
func (s *scratch) newWorkspace() (*workspace, error) {
	w := &workspace{dir: s.newPath()}
	err := errors.Join(os.MkdirAll(w.tmp(), 0o700), os.Mkdir(w.io(), 0o700), os.Mkdir(w.out(), 0o700))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errEnvironment, errors.Join(err, workdir.RemoveAll(w.dir)))
	}
	return w, nil
}

// emptyDir removes all of a directory's entries. It follows no link that a program has put in its place.
func emptyDir(path string) error {
	dir, err := os.OpenFile(path, os.O_RDONLY|syscall.O_DIRECTORY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	defer dir.Close()
	names, err := dir.Readdirnames(0)
	for _, name := range names {
		err = errors.Join(err, workdir.RemoveAll(filepath.Join(path, name)))
	}
	return err
}

// judge takes what a process's task ended with, and what its workspace shows. It returns the task's error.
func (p *programs) judge(proc *process, t *task, err error) error {
	if why := proc.abandoned.Load(); why != nil {
		return *why
	}
	proc.build.noteUndisturbed()
	proc.verdict.Lock()
	defer proc.verdict.Unlock()
	if !proc.spaceClosed {
		p.inspect(proc, err != nil)
	}
	if proc.spaceErr = cmp.Or(proc.spaceErr, proc.view.CheckMentions(maps.Values(t.Parameters))); proc.spaceErr != nil {
		return fmt.Errorf("%w: %w", errEnvironment, proc.spaceErr)
	}
	return err
}

func (p *programs) inspect(proc *process, failed bool) {
	if proc.spaceErr = cmp.Or(proc.spaceErr, p.scratch.check(proc)); proc.spaceErr == nil {
		proc.spaceErr = proc.view.Check()
	}
	if failed {
		proc.noteRoom(true)
	}
}

// closeWorkspace releases that of a resident or shared process that has stopped. Its last task may be judged later.
func (p *programs) closeWorkspace(proc *process) {
	proc.verdict.Lock()
	defer proc.verdict.Unlock()
	p.inspect(proc, true)
	proc.spaceClosed = true
	if err := workdir.RemoveAll(proc.space.dir); err != nil {
		p.log.Warn("cannot remove a program's scratch files", "error", err)
	}
}

// fit reports whether a resident or shared process may be given another task.
func (p *programs) fit(in *installation, proc *process, t *task) bool {
	proc.verdict.Lock()
	defer proc.verdict.Unlock()
	sound := proc.abandoned.Load() == nil && !proc.spaceClosed && proc.spaceErr == nil
	return sound && !proc.outdatedFor(t) && proc.alive() && proc.build == in.last.Load() && !p.toldToStop(proc)
}

// blocksUsed counts the room that a workspace's files take.
func (s *workspace) blocksUsed(disk capacity) (blocks int64) {
	_ = filepath.WalkDir(s.dir, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return nil
		}
		if info, err := entry.Info(); err == nil {
			blocks += max(disk.blocksFor(info.Size()), 1)
		}
		return nil
	})
	return blocks
}
