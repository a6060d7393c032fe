package worker

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"syscall"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/worker/workdir"
)

// Each task of a resident process has a new output directory, which is removed once its answer has been read.
// So a write that comes late fails in the program, and can never be another task's file.

// errFixedOutputDir is why $BUTTERFLY_OUTPUT_DIR still names a real directory: some libraries only warn of one that
// they cannot write to, and the files would be lost unnoticed.
var errFixedOutputDir = errors.New("a resident program has written to $" + cluster.OutputDirVariable + ", which is " +
	`no task's: write to the "output_dir" of each task, which is task.output_dir in Python and f.OutputPath in Go`)

// makeOutputDir gives the next task its directory.
func (r *resident) makeOutputDir(t *task) error {
	t.OutputDir = r.space.out() + "-" + strconv.Itoa(r.tasks)
	return os.Mkdir(t.OutputDir, 0o700)
}

// takeFiles reads those of a task that has been answered, and removes their directory.
// It also reports whether the process is fit for the next task. See program.Answer for hasPool.
func (r *resident) takeFiles(ctx context.Context, t *task, hasPool bool, room int64) (fit bool, err error) {
	dir := outputDir(t.OutputDir)
	isLeft := func() bool { return r.family.LeftJobs() || !hasPool && r.family.LeftChild() }
	if err := awaitLeftJobs(ctx, isLeft); err != nil {
		return false, err
	}
	r.awaitThreads(ctx, dir)
	r.verdict.Lock() // or the workspace could be removed meanwhile
	defer r.verdict.Unlock()
	if r.spaceClosed {
		return false, errors.New("the program was stopped before its files were read")
	}
	if outputDir(r.space.out()).hasFiles() {
		return false, errFixedOutputDir
	}
	if syscall.Rmdir(t.OutputDir) == nil { // which shows in one call that it had no files
		t.made = nil
		return true, nil
	}
	if t.made, _, err = dir.read(ctx, r.isWritten, room); len(t.made) > 0 {
		r.build.leavesFiles.Store(true)
	}
	return workdir.RemoveAll(t.OutputDir) == nil, err
}

// awaitThreads gives the threads that a task has started a moment to end, if they may be writing its files.
// One that runs on is taken for a pool's, since OpenMP and Go's runtime start theirs whenever they need them.
func (r *resident) awaitThreads(ctx context.Context, dir outputDir) {
	if r.family.Jobs() > 0 && (r.build.leavesFiles.Load() || dir.hasFiles()) {
		ctx, cancel := context.WithTimeout(ctx, exitWithin)
		defer cancel()
		await(ctx, func() bool { return r.family.Jobs() == 0 })
	}
}

var errLeftJob = fmt.Errorf(
	"a process that the task has started is still running %s after its answer, so its files may "+
		`not be whole: wait for it, start it before the first task, or answer with "pool": true`,
	lingerLimit,
)

// awaitLeftJobs is for a task that has been answered. It fails unless the processes that the task has started end soon.
func awaitLeftJobs(ctx context.Context, isLeft func() bool) error {
	if !isLeft() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, lingerLimit)
	defer cancel()
	if await(ctx, func() bool { return !isLeft() }); isLeft() {
		return errLeftJob
	}
	return nil
}
