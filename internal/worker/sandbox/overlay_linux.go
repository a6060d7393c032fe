package sandbox

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// overlay mounts a task's Dir over the working directory, in such a way that what is written there stays in its
// workspace. It returns the paths that must then be hidden too. Where the kernel refuses, as it does for a
// directory that has mounts below it, the working directory stays as it is.
func overlay(t Task, hidden []string) (exposed []string, _ error) {
	dir, err := unix.Getwd()
	if err != nil || t.Dir == "" || slices.ContainsFunc(hidden, func(path string) bool { return within(path, t.Dir) }) {
		return nil, err
	}
	layers := filepath.Join(t.Own[0], "overlay")
	options := "userxattr,volatile" // without the second, the program's exit would sync the whole scratch disk
	for option, path := range map[string]string{"lower": t.Dir, "upper": layers + "/upper", "work": layers + "/work"} {
		_ = os.MkdirAll(path, 0o700) // Open finds out
		fd, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
		if err != nil {
			return nil, err
		}
		options += fmt.Sprintf(",%sdir=/proc/self/fd/%d", option, fd) // a path may have a comma in it
	}
	if unix.Mount("none", dir, "overlay", 0, options) != nil {
		return nil, nil
	}
	for _, path := range append(existing([]string{t.Scratch}), hidden...) {
		if within(t.Dir, path) {
			exposed = append(exposed, filepath.Join(dir, strings.TrimPrefix(path, t.Dir)))
		}
	}
	return append(exposed, layers), unix.Chdir(dir)
}
