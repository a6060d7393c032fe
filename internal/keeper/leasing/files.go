package leasing

import (
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/protocol"
)

// lacksFile reports whether this site cannot read one of a pass's files. If so, it notes the run, to look again when the file is here. The caller holds mu.
func (d *Dispatcher) lacksFile(p results.Pass) bool {
	for name := range p.Files {
		if file := p.File(name).Series(); d.site.Readable(file).Empty() {
			d.lacking[p.Run] = true
			return true
		}
	}
	return false
}

// files says where a worker finds each of a pass's files.
func (d *Dispatcher) files(p results.Pass) map[string]protocol.Input {
	files := map[string]protocol.Input{}
	for name := range p.Files {
		key := p.File(name)
		sum, _ := frame.ParseSum(key.Stream)
		files[name] = protocol.Input{Key: key, Sum: sum, Holders: cluster.Names(d.site.Holders(key))}
	}
	return files
}
