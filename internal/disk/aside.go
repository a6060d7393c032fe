package disk

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
)

// All that a directory holds can be set aside: moved into a subdirectory, where it is out of use and
// nothing removes it. A Disk in use only makes asideMarker. The next Open moves the files into that, and
// then gives it a number, so a crash at any point leaves either all in use or none.
const (
	asidePrefix = "set-aside-"
	asideMarker = "setting-aside"
)

// SetAside has the next Open set aside all that the volume holds, and begin empty.
func (v *Volume) SetAside() error {
	return v.change(func(d *Disk) error { return errors.Join(d.fs.Mkdir(asideMarker), d.fs.SyncDir(".")) })
}

// Asides lists the paths of what has been set aside on the volume, and is still there.
func (v *Volume) Asides() (paths []string, _ error) {
	names, err := call(v, func() ([]string, error) { return v.disk.fs.List(".") }, nil)
	slices.Sort(names)
	for _, name := range names {
		if strings.HasPrefix(name, asidePrefix) {
			paths = append(paths, filepath.Join(v.Dir, name))
		}
	}
	return paths, err
}

// finishSettingAside moves a directory's files, if that has been asked for.
func finishSettingAside(fs filesystem) error {
	names, err := fs.List(".")
	if err != nil || !slices.Contains(names, asideMarker) {
		return err
	}
	for _, name := range names {
		if name == dataDir || name == damagedDir || strings.HasPrefix(name, logName) || slices.Contains(secretNames, name) {
			if err := fs.Rename(name, asideMarker+"/"+name); err != nil {
				return err
			}
		}
	}
	if err := errors.Join(fs.SyncDir(asideMarker), fs.SyncDir(".")); err != nil {
		return err
	}
	number := 1
	for slices.Contains(names, fmt.Sprint(asidePrefix, number)) {
		number++
	}
	return errors.Join(fs.Rename(asideMarker, fmt.Sprint(asidePrefix, number)), fs.SyncDir("."))
}
