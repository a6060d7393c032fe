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
