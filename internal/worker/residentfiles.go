package worker

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
)

// A resident process has one $BUTTERFLY_OUTPUT_DIR, which it may keep open or work in. So that is emptied in place,
// and this file keeps what a task writes there after its answer from passing for the next task's.

// lendDir gives a task a path to the directory, which leads there only until the task has been answered.
func (r *resident) lendDir(t *task) error {
	r.family.NextTask()
	t.OutputDir = filepath.Join(r.linkOfTask(), filepath.Base(r.space.out())) // to find, a link is no directory
	if r.tasks > 0 {                                                          // takeFiles has passed it on
		return nil
	}
	return os.Symlink(".", r.linkOfTask())
}

func (r *resident) linkOfTask() string { return r.space.dir + "/task-" + strconv.Itoa(r.tasks) }

// dirIsVacant reports whether an idle process's directory is empty, and can be expected to stay so.
func (r *resident) dirIsVacant() bool {
	dir, names, err := outputDir(r.space.out()).open()
	closeAll(dir)
	if len(names) > 0 {
		// Once the worker waits for a task's jobs, a late file can only be from one that lasts.
		r.build.writesLate.Store(r.awaitedJobs || r.build.writesLate.Load())
		r.build.leavesFiles.Store(true)
	}
	return dir != nil && err == nil && len(names) == 0 && !r.build.writesLate.Load()
}

// takeFiles moves the files of a task that has been answered out of the process's directory.
// It also reports whether that is fit for the next task.
func (r *resident) takeFiles(ctx context.Context, t *task, room int64) (clean bool, err error) {
	if err := outputDir(r.space.out()).awaitLeftJobs(ctx, r.family.LeftJobs); err != nil {
		return false, err
	}
	r.awaitJobs(ctx)
	r.verdict.Lock() // or the workspace could be removed meanwhile
	defer r.verdict.Unlock()
	if r.spaceClosed {
		return false, errors.New("the program was stopped before its files were read")
	}
	passedOn := os.Rename(filepath.Dir(t.OutputDir), r.linkOfTask()) == nil
	exists := false
	if t.made, exists, err = outputDir(r.space.out()).read(ctx, r.isWritten, room); err == nil && len(t.made) == 0 {
		return passedOn && (exists || os.Mkdir(r.space.out(), 0o700) == nil), nil
	}
	r.build.leavesFiles.Store(true)
	if _, earlierEnded := r.family.Jobs(); earlierEnded {
		return false, fmt.Errorf("%w: a job of an earlier task may have written its files", errMayBeStale)
	}
	if stale := r.checkCount(int32(len(t.made))); stale != nil {
		return false, stale
	}
	return emptyDir(r.space.out()) == nil && passedOn, err
}

// checkCount allows a task only as many files as some process has left for its first, which cannot have had another's.
func (r *resident) checkCount(files int32) error {
	switch most := &r.build.mostFiles; {
	case files <= most.Load():
	case r.tasks > 1:
		return fmt.Errorf("%w: no fresh process has left so many files", errMayBeStale)
	default:
		most.Store(files)
	}
	return nil
}

// awaitJobs gives the threads and processes that a task has left running a moment to end, if they may be writing
// its files. One that runs on is taken for a pool's.
func (r *resident) awaitJobs(ctx context.Context) {
	ended := func() bool { running, _ := r.family.Jobs(); return running == 0 }
	if r.awaitedJobs = ended(); r.awaitedJobs {
		return
	}
	dir, names, _ := outputDir(r.space.out()).open() // read says what is wrong
	closeAll(dir)
	mayMakeFirst := !r.build.leavesDaemon.Load() && r.family.HasChildJob() // as in awaitLateFiles
	if r.awaitedJobs = len(names) > 0 || r.build.leavesFiles.Load() || mayMakeFirst; r.awaitedJobs {
		moment, cancel := context.WithTimeout(ctx, exitWithin)
		defer cancel()
		if await(moment, ended); !ended() && ctx.Err() == nil {
			r.build.leavesDaemon.Store(true)
		}
	}
}
