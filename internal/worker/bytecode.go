package worker

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/halcyon-daq/butterfly/internal/worker/workdir"
)

// Python trusts a file in __pycache__ while its module's size and time are the same, and installers often fix those
// times. The old code would then run under the new build's ID. So if a build's modules have a __pycache__, Python is
// told to pass it over, and to keep what it compiles in a directory of scratch that lasts only as long as the build.

// hasBytecode reports whether a file is a module that Python has compiled.
func hasBytecode(path string) bool {
	module, isPython := strings.CutSuffix(filepath.Base(path), ".py")
	if !isPython {
		return false
	}
	compiled, _ := os.ReadDir(filepath.Join(filepath.Dir(path), "__pycache__")) // mostly there is none
	return slices.ContainsFunc(compiled, func(e os.DirEntry) bool { return strings.HasPrefix(e.Name(), module+".") })
}

// bytecode is that directory, for one program.
type bytecode struct {
	mu  sync.Mutex
	of  *build
	dir string
}

// bytecodeCache gives $PYTHONPYCACHEPREFIX for a build's process, or is empty.
func (in *installation) bytecodeCache(b *build, s *scratch) string {
	if !b.hasBytecode.Load() {
		return ""
	}
	c := &in.bytecode
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.of != b {
		_ = workdir.RemoveAll(c.dir) // or it goes with scratch
		c.of, c.dir = b, s.newPath()
	}
	return c.dir
}

// forgetBytecodeOf removes what was compiled from the copies in a workspace, whose path no other process will have.
func (in *installation) forgetBytecodeOf(space *workspace) {
	c := &in.bytecode
	c.mu.Lock()
	dir := c.dir
	if c.mu.Unlock(); dir != "" {
		_ = workdir.RemoveAll(filepath.Join(dir, space.dir)) // or it goes with scratch
	}
}
