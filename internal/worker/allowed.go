package worker

import (
	"context"
	"reflect"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// allowed is the programs that the worker may run, by name. The result is never changed.
func (p *programs) allowed() map[string]*installation { return *p.installations.Load() }

// followMap allows the programs of each new map, until ctx ends.
func (p *programs) followMap(ctx context.Context) {
	p.node.Config.Follow(ctx, func(config *cluster.Config) {
		p.allow(config.Programs)
		p.mapRead.Store(config.Origin().Serial)
	})
}

// allow replaces the programs that the worker may run. Tasks that are under way keep the ones that they began with.
func (p *programs) allow(specs map[string]cluster.Program) {
	before, next := p.allowed(), map[string]*installation{}
	for name, spec := range specs {
		spec.Command = spec.Arguments()
		if next[name] = before[name]; next[name] == nil || !reflect.DeepEqual(before[name].spec, spec) {
			next[name] = p.newInstallation(name, spec)
		}
	}
	p.installations.Store(&next)
	p.look()
}

func (p *programs) newInstallation(name string, spec cluster.Program) *installation {
	in := &installation{name: name, spec: spec, simulated: p.standIn != nil}
	in.source = p.newSource(spec)
	in.refusal = p.checkConfinement(in)
	if _, err := in.look(); err != nil {
		p.log.Warn("program is not installed here", "program", name, "error", err)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.everAllowed = append(p.everAllowed, in)
	return in
}

// installationFor is that of a task's program, or nil. It stays the same for as long as the task lasts.
func (p *programs) installationFor(t *task, name string) *installation {
	if t.installation == nil {
		t.installation = p.allowed()[name]
	}
	return t.installation
}

// trim frees the memory that has gone unused.
func (p *programs) trim() {
	p.mu.Lock()
	all := p.everAllowed
	p.mu.Unlock()
	for _, in := range all {
		in.frames.Trim()
	}
}
