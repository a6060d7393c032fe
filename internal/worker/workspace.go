package worker

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/worker/workdir"
)

// A workspace is the part of scratch that belongs to one process of a program, and to those that it starts.
type workspace struct {
	dir string
	// shown is the other directories in scratch that its process needs to see.
	shown []string
	// tasks is how many times the program's `memory` a resident or shared process may use.
	tasks int
}

// The directories in a workspace.
func (s *workspace) workDir() string { return filepath.Join(s.dir, "work") }
func (s *workspace) tmp() string     { return filepath.Join(s.dir, "tmp") }
func (s *workspace) out() string     { return filepath.Join(s.dir, "out") } // see outputDir
func (s *workspace) io() string      { return filepath.Join(s.dir, "io") }  // for what it exchanges with the worker

// newWorkspace makes one at a path that no other has had. Its working directory is made when its process starts.
func (s *scratch) newWorkspace() (*workspace, error) {
	w := &workspace{dir: s.newPath()}
	err := errors.Join(os.MkdirAll(w.tmp(), 0o700), os.Mkdir(w.io(), 0o700), os.Mkdir(w.out(), 0o700))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errEnvironment, errors.Join(err, workdir.RemoveAll(w.dir)))
	}
	return w, nil
}

// makeWorkDir gives a process the entries that its program declares.
func (p *process) makeWorkDir(in *installation) (err error) {
	p.listedAt = time.Now()
	if p.listing, err = in.source.List(); err != nil {
		return &handBack{work.LargeDir, err.Error()}
	}
	if in.spec.Resident || in.spec.Shared { // a second write within the tick would leave the same stamp
		time.Sleep(stampTick - max(time.Since(p.listing.LastChange()), 0))
	}
	switch err = p.listing.Make(p.space.workDir()); {
	case err == nil:
		return nil
	case errors.Is(err, workdir.ErrChanged):
		return disturbed(err.Error())
	case errors.Is(err, workdir.ErrRefused):
		return &handBack{work.LargeDir, err.Error()}
	}
	return fmt.Errorf("%w: making its working directory: %w", errEnvironment, err)
}

// outdatedFor reports whether a copied file had changed, or a link had come to lead elsewhere, when a task was given.
// The caller holds verdict.
func (p *process) outdatedFor(in *installation, t *task) bool {
	now := time.Now()
	if p.listedAt.After(cmp.Or(t.given, now)) {
		return false
	}
	if listing, err := in.source.List(); err != nil || !listing.Equal(p.listing) {
		return true
	}
	p.listedAt = now
	return false
}

// judge takes what a process's task ended with, and what its workspace shows. It returns the task's error.
func (p *programs) judge(proc *process, t *task, err error) error {
	if path := proc.listing.Swapped(); path != "" {
		proc.void(disturbed(path + " was replaced while the program ran"))
	}
	if why := proc.abandoned.Load(); why != nil {
		return *why
	}
	if proc.memory.Exceeded() {
		err = fmt.Errorf("%w of %d bytes", errMemory, proc.memory.Task)
	}
	proc.verdict.Lock()
	defer proc.verdict.Unlock()
	if !proc.spaceClosed {
		proc.spaceErr = cmp.Or(proc.spaceErr, p.scratch.check(proc.space))
	}
	if err != nil {
		proc.noteRoom(t)
	}
	if !proc.spaceClosed && proc.alive() {
		proc.writtenBefore = proc.family.Written()
	}
	if proc.spaceErr != nil {
		return fmt.Errorf("%w: %w", errEnvironment, proc.spaceErr)
	}
	return err
}

// closeWorkspace releases that of a resident or shared process that has stopped. Its last task may be judged later.
func (p *programs) closeWorkspace(proc *process) {
	proc.verdict.Lock()
	defer proc.verdict.Unlock()
	proc.spaceErr = cmp.Or(proc.spaceErr, p.scratch.check(proc.space))
	if disk, full := p.scratch.noteFull(); full {
		proc.blocksAtClose = proc.space.blocksUsed(disk)
	}
	proc.spaceClosed = true
	if err := workdir.RemoveAll(proc.space.dir); err != nil {
		p.log.Warn("cannot remove a program's scratch files", "error", err)
	}
}

// fit reports whether a resident or shared process may be given another task.
func (p *programs) fit(in *installation, proc *process, t *task) bool {
	proc.verdict.Lock()
	defer proc.verdict.Unlock()
	sound := proc.abandoned.Load() == nil && !proc.spaceClosed && proc.spaceErr == nil && !proc.memory.Exceeded()
	return sound && !proc.outdatedFor(in, t) && proc.alive() && proc.build == in.last.Load() && !p.toldToStop(proc)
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
