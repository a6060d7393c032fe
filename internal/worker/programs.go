package worker

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/worker/family"
	"github.com/halcyon-daq/butterfly/internal/worker/sandbox"
	"github.com/halcyon-daq/butterfly/internal/worker/workdir"
	"github.com/halcyon-daq/butterfly/program"
)

// lookEvery is how often a worker checks which programs are installed.
const lookEvery = time.Second

// programs runs those that the worker's own configuration allows.
type programs struct {
	node          *node.Node
	installations atomic.Pointer[map[string]*installation] // see allowed
	env           []string
	stock         *stock
	sandbox       *sandbox.Sandbox
	scratch       *scratch      // nil in a simulation
	signals       atomic.Uint64 // see hearSignals
	maxOutput     func(program string) int64
	deadline      func() time.Duration // the cluster's
	log           *slog.Logger
	standIn       func(context.Context, string, program.Frame) ([]byte, error) // see node.Env
	// installed is in every heartbeat, which must not wait under mu for a program to start.
	installed atomic.Pointer[map[string]string]
	mapRead   atomic.Int64 // the serial of a map, once installed is by that one or a later
	looking   sync.Mutex   // so that no look at an earlier map's programs ends last
	// hung is the neighbours' directories that hang. newHang is closed and replaced when there is another.
	hung    []string
	newHang atomic.Pointer[chan struct{}]

	mu          sync.Mutex
	everAllowed []*installation
	idle        map[string][]*resident // by program; the last used last
	shared      map[sharedKey]*sharedProcess
}

func newPrograms(n *node.Node) *programs {
	p := &programs{
		node:      n,
		env:       commonEnvironment(n.Self),
		stock:     newStock(n.Self, n.Env.RunProgram != nil),
		maxOutput: func(name string) int64 { return n.Config.Now().MaxOutput(name) },
		deadline:  func() time.Duration { return n.Config.Now().Deadline },
		log:       n.Log,
		standIn:   n.Env.RunProgram,
		idle:      map[string][]*resident{},
		shared:    map[sharedKey]*sharedProcess{},
	}
	if p.standIn == nil {
		p.sandbox = newSandbox(n)
	}
	p.installations.Store(new(map[string]*installation))
	p.installed.Store(new(map[string]string))
	p.newHang.Store(new(make(chan struct{})))
	p.allow(n.Config.Now().Programs)
	return p
}

// newSource describes a program's dir, of which its working directories are made.
func (p *programs) newSource(spec cluster.Program) *workdir.Source {
	hidden := func() func(string) bool {
		isSecret := p.sandbox.Hides()
		return func(path string) bool { return isSecret(path) || strings.HasPrefix(filepath.Base(path), scratchPrefix) }
	}
	return &workdir.Source{Dir: spec.Dir, Copy: spec.Copy, Link: spec.Link, Hidden: hidden}
}

// newSandbox finds what this machine can do to keep programs from the node's secrets, and tells the operator.
func newSandbox(n *node.Node) *sandbox.Sandbox {
	slurm := slurmPaths(n.Env.JobCredential)
	s, err := sandbox.New(append(slurm, n.Config.Now().Secrets, n.Env.JobCredential)...)
	s.GuardsSockets = len(slurm) > 0
	if err != nil {
		n.Log.Warn("programs do not get the best kind of sandbox; docs/security.md says what that means", "sandbox", s.Kind, "error", err)
	}
	s.KeepUnmountable(localDataDirs(n.Config.Now()))
	return s
}

// checkConfined fails if this machine may not run one of the programs.
func (p *programs) checkConfined() error {
	for _, in := range p.allowed() {
		if err := cmp.Or(p.checkConfinement(in), p.checkStrength(in)); err != nil {
			return err
		}
	}
	return nil
}

// checkConfinement fails if this machine cannot confine or watch a program, and the cluster file does not allow that.
func (p *programs) checkConfinement(in *installation) error {
	switch {
	case in.simulated:
	case !in.spec.Unconfined && p.sandbox.Kind == sandbox.None:
		return fmt.Errorf("this machine has no sandbox, so programs could read the worker's key: "+
			"turn on user namespaces or Landlock, or accept that with programs.%s.unconfined in the cluster file",
			in.name)
	case !in.spec.Unwatched && !p.sandbox.CanWatch:
		return fmt.Errorf("this machine forbids tracing, so a program's killed stage could go unnoticed: "+
			"allow ptrace, or accept that with programs.%s.unwatched in the cluster file", in.name)
	}
	return nil
}

// checkStrength fails if the sandbox is too weak for a program now. A node may start on this machine at any time.
func (p *programs) checkStrength(in *installation) error {
	if in.simulated || in.spec.Unconfined || in.spec.WeakSandbox {
		return nil
	}
	if weakness := p.sandbox.Weakness(); weakness != nil {
		return &handBack{
			work.LargeDir,
			fmt.Sprintf("%v, or accept that with programs.%s.weak_sandbox", weakness, in.name),
		}
	}
	return nil
}

// offered has the ID of each program's build, for those that this machine can run.
func (p *programs) offered() map[string]string { return *p.installed.Load() }

// look brings what is offered up to date with what is installed.
func (p *programs) look() {
	p.looking.Lock()
	defer p.looking.Unlock()
	before, installed := p.offered(), map[string]string{}
	for name, in := range p.allowed() {
		b, err := in.look()
		old, was := before[name]
		if err != nil {
			if was {
				p.log.Warn("program is not installed here", "program", name, "error", err)
			}
			continue
		}
		installed[name] = b.id
		if b.id != old {
			p.log.Info("found a build of a program", "program", name, "program_id", b.id)
		}
	}
	p.installed.Store(&installed)
}

// maintain keeps checking which builds are installed, and stops idle processes, until ctx ends.
func (p *programs) maintain(ctx context.Context) {
	for clock.Sleep(ctx, lookEvery) {
		p.look()
		p.retire(retireAfter)
		if p.standIn == nil {
			family.Sweep()
			p.scratch.noteFull()
			p.protectNeighbours()
		}
		p.trim()
	}
}

// runBuild is run, and also names the build that ran. If wanted is set, no other build will do.
// A program reads its files at moments that the worker cannot see, so whatever
// it made while they changed is thrown away.
func (p *programs) runBuild(ctx context.Context, name, wanted string, t *task) (output []byte, id string, err error) {
	in := p.installationFor(t, name)
	if in == nil {
		return nil, "", fmt.Errorf("%w: program %.80q is not in this worker's configuration", errEnvironment, name)
	}
	before, err := in.lookSince(t.given)
	if err != nil || before.id != p.offered()[name] {
		p.look() // so that the next heartbeat stops the keeper from asking again
	}
	if err != nil {
		return nil, "", fmt.Errorf("%w: program %q: %w", errEnvironment, name, err)
	}
	if wanted != "" && wanted != before.id {
		return nil, "", fmt.Errorf("%w: this worker has build %s, and the pass keeps to %s", errEnvironment, before.id, wanted)
	}
	if before.refusal != nil {
		return nil, "", &handBack{work.LargeDir, before.refusal.Error()}
	}
	if t.share, err = p.stock.take(ctx, in.spec, func() map[device]int { return p.holdersFor(in, t) }); err != nil {
		return nil, "", err
	}
	defer p.stock.release(t.share)
	output, err = p.runInTime(ctx, name, t)
	if after, _ := in.look(); after != before {
		return nil, "", fmt.Errorf("%w: the program's files changed while it ran%s", errEnvironment, before.blame())
	}
	return output, before.id, err
}

// run gives a task to a program, and returns its output.
func (p *programs) run(ctx context.Context, name string, t *task) ([]byte, error) {
	in := p.installationFor(t, name)
	if t.Parameters == nil {
		t.Parameters = map[string]string{} // so that programs see {}, not null
	}
	if p.standIn != nil {
		return p.standIn(ctx, name, t.Frame)
	}
	t.room = taskRoom{foundFull: p.scratch.foundFull.Load()}
	t.room.before, _ = p.scratch.measure() // if it fails now, it does so in noteRoom too
	if in.spec.Shared {
		defer t.takeUsage()
		return p.runShared(ctx, in, t)
	}
	if !in.spec.Resident {
		p.evictIdle(t.share)
		defer t.takeUsage()
		return p.runOnce(ctx, in, t)
	}
	return p.runResident(ctx, in, t)
}

// takeUsage is called when a task's process is done with it, and before that has another's to itself.
func (t *task) takeUsage() {
	if t.process != nil {
		t.used = t.used.Plus(work.UsageOf(t.process.family.TakeUsage()))
	}
}
