// Package sourcetree keeps `go test` from reusing a result after the source has changed.
//
// The go command reuses a result while the test binary, and the files that the test opened, are the same.
// It knows nothing of a program that a test builds by running `go build`.
package sourcetree

import (
	"io/fs"
	"os/exec"
	"path/filepath"
)

// Depend makes the running test's result depend on every file in the module. Call it from a test, not from TestMain.
// It only lists the directories, since `go test` then notes the size and time of each file in them.
func Depend() error {
	gomod, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return err
	}
	return filepath.WalkDir(filepath.Dir(string(gomod)), func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && entry.Name() == ".git" {
			return fs.SkipDir
		}
		return nil // a directory that cannot be listed has no part in a build that succeeds
	})
}
