package worker

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/halcyon-daq/butterfly/internal/worker/workdir"
)

// A workspace is the part of scratch that belongs to one process of a program, and to those that it starts.
type workspace struct {
	dir  string
	work *workdir.Dir
	// shown is the other directories in scratch that its process needs to see.
	shown      []string
	spareSince time.Time
}

// The directories in a workspace.
func (s *workspace) workRoot() string { return filepath.Join(s.dir, "work") }
func (s *workspace) tmp() string      { return filepath.Join(s.dir, "tmp") }
func (s *workspace) out() string      { return filepath.Join(s.dir, "out") } // see outputDir
func (s *workspace) io() string       { return filepath.Join(s.dir, "io") }  // for what it exchanges with the worker

// workspaces are one program's. Only their copies and links are used again, of which there may be thousands.
type workspaces struct {
	source *workdir.Source

	mu    sync.Mutex
	spare []*workspace
}

// take returns a workspace at a path that no other has had. Its working directory is made when its process starts.
func (all *workspaces) take(in *scratch) (*workspace, error) {
	s := all.takeSpare()
	if s == nil {
		s = &workspace{dir: in.newPath(), work: all.source.NewDir()}
	}
	err := errors.Join(os.MkdirAll(s.tmp(), 0o700), os.MkdirAll(s.io(), 0o700), os.MkdirAll(s.out(), 0o700))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errEnvironment, errors.Join(err, workdir.RemoveAll(s.dir)))
	}
	return s, nil
}

func (all *workspaces) takeSpare() (s *workspace) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if last := len(all.spare) - 1; last >= 0 {
		s, all.spare = all.spare[last], all.spare[:last]
	}
	return s
}

// release frees a workspace's room. It is kept for the next process only if none is left that could still write there.
func (all *workspaces) release(in *scratch, s *workspace, vacant bool) error {
	next := &workspace{dir: in.newPath(), work: s.work, spareSince: time.Now()}
	if !vacant || os.Rename(s.dir, next.dir) != nil {
		return workdir.RemoveAll(s.dir)
	}
	if next.empty() != nil {
		return workdir.RemoveAll(next.dir)
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	all.spare = append(all.spare, next)
	return nil
}

// trim removes the spare workspaces that no task has wanted for a while.
func (all *workspaces) trim() {
	const keptFor = 5 * time.Second
	var unwanted []*workspace
	all.mu.Lock()
	for len(all.spare) > 0 && time.Since(all.spare[0].spareSince) > keptFor {
		unwanted, all.spare = append(unwanted, all.spare[0]), all.spare[1:]
	}
	all.mu.Unlock()
	for _, s := range unwanted {
		_ = workdir.RemoveAll(s.dir) // what is left goes with the scratch directory
	}
}

// empty removes all that a process has left.
func (s *workspace) empty() error {
	if err := emptyDir(s.dir, s.tmp(), s.io(), s.out(), s.workRoot()); err != nil {
		return err
	}
	return errors.Join(s.work.Clean(s.workRoot()), emptyDir(s.tmp()), emptyDir(s.io()), emptyDir(s.out()))
}

// emptyDir removes all of a directory's entries but some. It follows no link that a program has put in its place.
func emptyDir(path string, but ...string) error {
	dir, err := os.OpenFile(path, os.O_RDONLY|syscall.O_DIRECTORY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	defer dir.Close()
	names, err := dir.Readdirnames(0)
	for _, name := range names {
		if entry := filepath.Join(path, name); !slices.Contains(but, entry) {
			err = errors.Join(err, workdir.RemoveAll(entry))
		}
	}
	return err
}

// errSharedEntry says that a task may have shared a file of its program's dir, or taken a link for one.
var errSharedEntry = &handBack{text: "its files may not have been its own"}

// judge takes what a process's task ended with, and what its workspace shows. It returns the task's error.
func (p *programs) judge(proc *process, t *task, err error) error {
	if at := proc.abandoned.Load(); at != nil {
		return fmt.Errorf("%w: %s", errDisturbed, whyAbandoned(*at))
	}
	proc.build.noteUndisturbed()
	proc.verdict.Lock()
	defer proc.verdict.Unlock()
	if !proc.spaceClosed {
		p.inspect(proc, err != nil)
	}
	if proc.scratchErr != nil {
		return fmt.Errorf("%w: %w", errEnvironment, proc.scratchErr)
	}
	if proc.spaceErr = cmp.Or(proc.spaceErr, proc.checkMentions(maps.Values(t.Parameters))); proc.spaceErr != nil {
		return fmt.Errorf("%w: %w", errSharedEntry, proc.spaceErr)
	}
	return err
}

func (p *programs) inspect(proc *process, failed bool) {
	proc.scratchErr = cmp.Or(proc.scratchErr, p.scratch.check(proc))
	proc.spaceErr = cmp.Or(proc.spaceErr, proc.space.work.Check())
	if failed {
		p.noteRoom(proc)
	}
}

// closeWorkspace releases that of a resident or shared process that has stopped. Its last task may be judged later.
func (p *programs) closeWorkspace(in *installation, proc *process) {
	proc.verdict.Lock()
	defer proc.verdict.Unlock()
	p.inspect(proc, true)
	proc.spaceClosed = true
	if err := in.spaces.release(p.scratch, proc.space, proc.gone); err != nil {
		p.log.Warn("cannot remove a program's scratch files", "error", err)
	}
}

// fit reports whether a resident or shared process may be given another task.
func (p *programs) fit(in *installation, proc *process, t *task) bool {
	proc.verdict.Lock()
	defer proc.verdict.Unlock()
	sound := proc.abandoned.Load() == nil && !proc.spaceClosed && cmp.Or(proc.scratchErr, proc.spaceErr) == nil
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
