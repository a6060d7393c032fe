package worker

import (
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// checkRuns is for a scratch that is mounted noexec. It fails if a process has an executable file there, since a
// search of PATH would pass over that in silence, and run another.
func (s *scratch) checkRuns(space *workspace) error {
	return filepath.WalkDir(space.dir, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return nil
		}
		if info, err := entry.Info(); err != nil || info.Mode()&0o100 == 0 {
			return nil
		}
		return &handBack{work.LargeDir, fmt.Sprintf("the program cannot run its file %s, since %s is mounted noexec: "+
			"list it under `link`, or give the worker a `dir` on another filesystem",
			entry.Name(), filepath.Dir(s.dir))}
	})
}
