package workdir

import (
	"path/filepath"
	"slices"
	"strings"
)

// systemd and most containers start a worker in "/", which is then the dir of every program that names none.

// systemNames are the root's entries in the Filesystem Hierarchy Standard.
var systemNames = strings.Fields("bin boot dev etc home lib lib32 lib64 media mnt opt proc root run sbin srv sys " +
	"tmp usr var")

// isSystemEntry reports whether a path is one of the system's own entries of the root, which are never copied whole.
func isSystemEntry(path string) bool {
	return filepath.Dir(path) == "/" && slices.Contains(systemNames, filepath.Base(path))
}

// linkWillDo reports whether a task stands although it has used a link in place of a large entry of the root.
// It does if the entry is the system's, or if the task seems to have listed them all, as `ls -l` does.
func (d *Dir) linkWillDo(e *entry) bool {
	if d.home != "/" {
		return false
	}
	proc := d.tree.entries["proc"]
	return isSystemEntry(d.small.entryOf(e.source)) || proc != nil && proc.standIn && d.followed(proc)
}
