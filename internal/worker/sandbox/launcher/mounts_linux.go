package launcher

import (
	"errors"
	"os"
	"slices"
	"strconv"
	"syscall"
	"unsafe"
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

// coverScratch mounts something empty over scratch, and puts the task's own directories back in it.
func coverScratch(t Plan) error {
	dir, err := syscall.Getwd()
	if err != nil {
		return err
	}
	// From here, relative paths lead to what is covered.
	if err := syscall.Chdir(t.Scratch); err != nil {
		return err
	}
	if err := syscall.Mount("none", t.Scratch, "tmpfs", 0, "mode=700,size=4k"); err != nil {
		return err
	}
	for _, own := range t.Own {
		covered := "." + own[len(t.Scratch):]
		err := errors.Join(os.Mkdir(own, 0o700), syscall.Mount(covered, own, "", syscall.MS_BIND, ""))
		if err != nil {
			return err
		}
	}
	return syscall.Chdir(dir)
}

// handOver sends the mount at a path through a socket, which it closes.
func handOver(path string, socket int) error {
	const closeOnExec = 1
	name, _ := syscall.BytePtrFromString(path) // the kernel gave it
	mount, _, errno := syscall.Syscall(sysFspick, 0, uintptr(unsafe.Pointer(name)), closeOnExec)
	if errno != 0 {
		return errno
	}
	if socket == 0 {
		return nil
	}
	defer syscall.Close(socket)
	return syscall.Sendmsg(socket, []byte{0}, syscall.UnixRights(int(mount)), nil, 0)
}

// overlay mounts a task's Dir over the working directory, in such a way that what is written there stays in its
// workspace. It returns the paths that must then be hidden too.
func overlay(t Plan) (exposed []string, _ error) {
	dir, err := syscall.Getwd()
	if err != nil || t.Dir == "" {
		return nil, err
	}
	if slices.ContainsFunc(t.Hidden, func(path string) bool { return Within(path, t.Dir) }) {
		return nil, errors.New(t.Dir + " is among the secrets")
	}
	layers := t.Own[0] + "/overlay"
	options := "userxattr,volatile" // without the second, the program's exit would sync the whole scratch disk
	for option, path := range map[string]string{"lower": t.Dir, "upper": layers + "/upper", "work": layers + "/work"} {
		_ = os.MkdirAll(path, 0o700) // Open finds out
		fd, err := syscall.Open(path, pathOnly|syscall.O_CLOEXEC, 0)
		if err != nil {
			return nil, err
		}
		options += "," + option + "dir=/proc/self/fd/" + strconv.Itoa(fd) // a path may have a comma in it
	}
	if err := syscall.Mount("none", dir, "overlay", 0, options); err != nil {
		return nil, err
	}
	if err := handOver(dir, t.Holder); err != nil {
		return nil, err
	}
	for _, path := range append([]string{t.RealScratch}, t.Hidden...) {
		if Within(t.Dir, path) {
			exposed = append(exposed, dir+"/"+path[len(t.Dir):])
		}
	}
	return append(exposed, layers), syscall.Chdir(dir)
}
