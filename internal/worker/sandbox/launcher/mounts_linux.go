package launcher

import (
	"errors"
	"os"
	"slices"
	"syscall"
)

// cover mounts something empty over each path.
// The user namespace by itself keeps the program from /proc/PID and ptrace of any process outside it.
func cover(hidden []string) error {
	for _, path := range hidden {
		info, err := os.Stat(path)
		switch {
		case err != nil: // it lies within one that is already covered
			continue
		case info.IsDir():
			err = syscall.Mount("none", path, "tmpfs", syscall.MS_RDONLY, "")
		default:
			err = syscall.Mount(os.DevNull, path, "", syscall.MS_BIND, "")
		}
		if err != nil {
			return failed("mounting over "+path, err)
		}
	}
	// A working directory among the secrets would still lead to them.
	dir, err := syscall.Getwd()
	if err == nil && slices.ContainsFunc(hidden, func(path string) bool { return Within(path, dir) }) {
		return errors.New("the program would run in " + dir + ", which is among them")
	}
	return nil
}

// makeReadOnly leaves the mounts below a directory as they are. A disk that has gone or failed must stop no program.
func makeReadOnly(dir string) {
	if errors.Is(remountReadOnly(dir), syscall.EINVAL) && // it is no mount point
		syscall.Mount(dir, dir, "", syscall.MS_BIND|syscall.MS_REC, "") == nil {
		_ = remountReadOnly(dir)
	}
}

// remountReadOnly must repeat the mount's other restrictions. It tries each set, since to ask its disk could hang.
func remountReadOnly(point string) (err error) {
	for kept := range uintptr(syscall.MS_NOSUID|syscall.MS_NODEV|syscall.MS_NOEXEC) + 1 {
		err = syscall.Mount("", point, "", syscall.MS_REMOUNT|syscall.MS_BIND|syscall.MS_RDONLY|kept, "")
		if !errors.Is(err, syscall.EPERM) {
			break
		}
	}
	return err
}

// mountOwn gives the program its own part of scratch.
func mountOwn(p Plan) error {
	// From here, relative paths lead to the real scratch, whatever covers it.
	if err := syscall.Chdir(p.Scratch); err != nil {
		return failed("cannot enter the scratch directory", err)
	}
	return failed("cannot hide other tasks' files", coverScratch(p))
}

// coverScratch mounts something empty over scratch, and puts the task's own directories back in it.
func coverScratch(t Plan) error {
	if err := syscall.Mount("none", t.Scratch, "tmpfs", 0, "mode=700,size=4k"); err != nil {
		return err
	}
	for _, own := range t.Own {
		covered := "." + own[len(t.Scratch):]
		err := errors.Join(os.Mkdir(own, 0o700), syscall.Mount(covered, own, "", syscall.MS_BIND|syscall.MS_REC, ""))
		if err != nil {
			return err
		}
	}
	return nil
}
