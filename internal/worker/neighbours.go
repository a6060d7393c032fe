package worker

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// hangsAfter is how long another node's directory may take to answer. It is then left alone until it does.
const hangsAfter = 3 * time.Second

// hanging has those directories as keys.
var hanging sync.Map

func hangs(dir string) bool {
	_, does := hanging.Load(dir)
	return does
}

// lookAt joins what a look finds in each of some directories, but for those that hang.
func lookAt(dirs []string, look func(dir string) []string) (found []string) {
	answers := make([]chan []string, len(dirs))
	ctx, cancel := context.WithTimeout(context.Background(), hangsAfter)
	defer cancel()
	for i, dir := range dirs {
		answers[i] = make(chan []string, 2)
		if hangs(dir) {
			answers[i] <- nil
			continue
		}
		marked := make(chan struct{})
		isInTime := context.AfterFunc(ctx, func() {
			hanging.Store(dir, nil)
			close(marked)
			answers[i] <- nil
		})
		go func() {
			paths := look(dir)
			if !isInTime() {
				<-marked
				hanging.Delete(dir)
			}
			answers[i] <- paths
		}()
	}
	for _, answer := range answers {
		found = append(found, <-answer...)
	}
	return found
}

// localDataDirs is the data directories that the cluster file names and that this machine has.
func localDataDirs(config *cluster.Config) []string {
	return lookAt(dataDirs(config), func(dir string) []string {
		if _, err := os.Stat(dir); err != nil {
			return nil
		}
		return []string{dir}
	})
}

func dataDirs(config *cluster.Config) (dirs []string) {
	for _, n := range config.Nodes {
		if n.Role != cluster.Worker {
			dirs = append(dirs, n.DataDirs()...)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(dirs)))
}

// resolved is empty for a path that leads nowhere.
func resolved(path string) []string {
	path, err := filepath.Abs(path)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	if err != nil {
		return nil
	}
	return []string{path}
}

// claimed passes over a data directory that no node uses, since its path may mean something else on this machine.
func claimed(dir string) []string {
	if _, err := os.Stat(filepath.Join(dir, "owner")); err != nil {
		return nil
	}
	return resolved(dir)
}

func scratchesIn(parent string) (dirs []string) {
	found, _ := filepath.Glob(filepath.Join(parent, scratchPrefix+"*")) // nor could a program list it
	for _, dir := range found {
		if isOfThisMachine(dir) {
			dirs = append(dirs, resolved(dir)...)
		}
	}
	return dirs
}

// protectNeighbours tells the sandbox which directories other nodes and workers have on this machine.
func (p *programs) protectNeighbours() {
	config := p.node.Config.Now()
	data, parents := dataDirs(config), []string{filepath.Dir(p.scratch.dir)}
	for _, n := range config.Select("", cluster.Worker) {
		if n.Dir != "" && !slices.Contains(parents, n.Dir) {
			parents = append(parents, n.Dir)
		}
	}
	p.sandbox.Protect(lookAt(data, claimed), lookAt(parents, scratchesIn), p.scratch.dir)
	hung := slices.DeleteFunc(append(data, parents...), func(dir string) bool { return !hangs(dir) })
	if slices.ContainsFunc(hung, func(dir string) bool { return !slices.Contains(p.hung, dir) }) {
		p.log.Warn("other nodes' directories do not answer, so programs start without them", "dirs", hung)
		close(*p.newHang.Swap(new(make(chan struct{}))))
	}
	p.hung = hung
}

// startAgainAt has a task repeated if its launcher is still at work when a directory that it protects is found to hang.
func (p *process) startAgainAt(hang <-chan struct{}) {
	select {
	case <-p.doomed.Done():
	case <-hang:
		if isQuiet(p.complaints) {
			p.abandon(disturbed("another node's directory has held up its start"))
		}
	}
}

// isQuiet reports whether a pipe has a writer, and no bytes.
func isQuiet(pipe *os.File) (quiet bool) {
	if conn, err := pipe.SyscallConn(); err == nil {
		_ = conn.Control(func(fd uintptr) { // it fails when the process has ended
			ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
			quiet = ready <= 0
		})
	}
	return quiet
}
