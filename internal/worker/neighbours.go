package worker

import (
	"os"
	"path/filepath"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/cluster"
)

// protectNeighbours tells the sandbox which directories other nodes and workers have on this machine.
func (p *programs) protectNeighbours() {
	config := p.node.Config.Now()
	// The path of another machine's data may mean something else here.
	dirs := slices.DeleteFunc(localDataDirs(config), func(dir string) bool {
		_, err := os.Stat(filepath.Join(dir, "owner"))
		return err != nil
	})
	parents := []string{filepath.Dir(p.scratch.dir)}
	for _, n := range config.Select("", cluster.Worker) {
		if n.Dir != "" && !slices.Contains(parents, n.Dir) {
			parents = append(parents, n.Dir)
		}
	}
	for _, parent := range parents {
		found, _ := filepath.Glob(filepath.Join(parent, scratchPrefix+"*")) // nor could a program list it
		dirs = append(dirs, slices.DeleteFunc(found, func(dir string) bool { return !isOfThisMachine(dir) })...)
	}
	p.sandbox.Protect(dirs, p.scratch.dir)
}
