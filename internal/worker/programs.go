package worker

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/program"
)

const (
	// lookEvery is how often a worker checks which programs are installed.
	lookEvery = 5 * time.Second
	// retireAfter is how long a resident process is kept without a frame. It
	// outlasts the pause between runs, but a finished pass's memory comes back.
	retireAfter = 30 * time.Minute
)

// programs runs those that the worker's own configuration allows.
type programs struct {
	allowed   map[string]cluster.Program
	env       []string
	maxOutput int64
	log       *slog.Logger
	standIn   func(context.Context, string, program.Frame) ([]byte, error) // see node.Env
	// installed is in every heartbeat, which must not wait under mu for a program to start.
	installed atomic.Pointer[[]string]

	mu    sync.Mutex
	idle  map[string][]*resident // by program; the last used last
	hosts map[string]*host       // by program
}

func newPrograms(n *node.Node) *programs {
	p := &programs{
		allowed:   n.Config.Programs,
		env:       append(os.Environ(), "BUTTERFLY_SITE="+n.Self.Location, "BUTTERFLY_WORKER="+n.Self.Name),
		maxOutput: int64(n.Config.MaxFrame),
		log:       n.Log,
		standIn:   n.Env.RunProgram,
		idle:      map[string][]*resident{},
		hosts:     map[string]*host{},
	}
	p.installed.Store(new(slices.Sorted(maps.Keys(p.allowed))))
	p.look()
	return p
}

// offered names the programs that this machine can run.
func (p *programs) offered() []string { return *p.installed.Load() }

func (p *programs) look() {
	var installed []string
	for _, name := range slices.Sorted(maps.Keys(p.allowed)) {
		if _, err := exec.LookPath(p.allowed[name].Command[0]); err == nil {
			installed = append(installed, name)
		} else if slices.Contains(p.offered(), name) {
			p.log.Warn("program is not installed here", "program", name, "error", err)
		}
	}
	p.installed.Store(&installed)
}

func (p *programs) maintain(ctx context.Context) {
	for clock.Sleep(ctx, lookEvery) {
		p.look()
		p.retire(retireAfter)
	}
}

func (p *programs) close() { p.retire(0) }

// retire stops the resident and shared processes that have been idle for so long.
func (p *programs) retire(after time.Duration) {
	var stopping sync.WaitGroup
	defer stopping.Wait()
	p.mu.Lock()
	defer p.mu.Unlock()
	for name, h := range p.hosts {
		if h.frames == 0 && time.Since(h.answered) >= after {
			delete(p.hosts, name)
			stopping.Go(h.dismiss)
		}
	}
	for name, idle := range p.idle {
		p.idle[name] = slices.DeleteFunc(idle, func(r *resident) bool {
			if time.Since(r.idleSince) < after {
				return false
			}
			stopping.Go(r.dismiss)
			return true
		})
	}
}

// run gives a frame to a program, and returns its output.
func (p *programs) run(ctx context.Context, name string, f program.Frame) ([]byte, error) {
	spec, allowed := p.allowed[name]
	if !allowed {
		return nil, fmt.Errorf("%w: program %.80q is not in this worker's configuration", errSurroundings, name)
	}
	if f.Parameters == nil {
		f.Parameters = map[string]string{} // so that programs see {}, not null
	}
	if p.standIn != nil {
		return p.standIn(ctx, name, f)
	}
	if spec.Shared {
		return p.runShared(ctx, name, spec, f)
	}
	if !spec.Resident {
		return p.runOnce(ctx, spec, f)
	}

	r := p.takeIdle(name)
	if r == nil {
		var err error
		if r, err = startResident(spec, p.env); err != nil {
			return nil, err
		}
	}
	output, err := r.feed(ctx, f, p.maxOutput)
	p.mu.Lock()
	defer p.mu.Unlock()
	if r.alive() {
		r.idleSince, p.idle[name] = time.Now(), append(p.idle[name], r)
	}
	return output, err
}

// takeIdle returns nil if the program has no idle process. One that died while
// idle is passed over, so that its death is not held against a frame.
func (p *programs) takeIdle(name string) *resident {
	p.mu.Lock()
	defer p.mu.Unlock()
	for idle := p.idle[name]; len(idle) > 0; idle = p.idle[name] {
		r := idle[len(idle)-1]
		p.idle[name] = idle[:len(idle)-1]
		if r.alive() {
			return r
		}
		r.stop()
	}
	return nil
}

// runOnce starts a process for one frame. Its output ends when its standard output is closed.
func (p *programs) runOnce(ctx context.Context, spec cluster.Program, f program.Frame) ([]byte, error) {
	proc, err := start(spec, slices.Concat(p.env, environment(f)))
	if err != nil {
		return nil, err
	}
	defer proc.stop()
	defer context.AfterFunc(ctx, proc.stop)()
	go func() {
		_, _ = proc.stdin.Write(f.Data) // a program need not read all of its frame
		proc.stdin.Close()
	}()

	output, err := io.ReadAll(io.LimitReader(proc.stdout, p.maxOutput+1))
	if int64(len(output)) > p.maxOutput {
		return nil, fmt.Errorf("the output is larger than max_frame, %d bytes", p.maxOutput)
	}
	if failure := proc.wait(); failure != nil {
		return nil, failure
	}
	if err != nil {
		return nil, fmt.Errorf("%w: reading the output: %w", errSurroundings, err)
	}
	return output, nil
}

func environment(f program.Frame) []string {
	parameters, _ := json.Marshal(f.Parameters) // strings always encode
	env := []string{
		"BUTTERFLY_RUN=" + strconv.FormatUint(f.Run, 10),
		"BUTTERFLY_STREAM=" + f.Stream,
		"BUTTERFLY_FRAME=" + strconv.FormatUint(uint64(f.N), 10),
		"BUTTERFLY_PASS=" + f.Pass,
		"BUTTERFLY_ATTEMPT=" + f.Attempt,
		"BUTTERFLY_PARAMETERS=" + string(parameters),
	}
	for _, name := range slices.Sorted(maps.Keys(f.Parameters)) {
		env = append(env, "BUTTERFLY_PARAM_"+strings.Map(variableLetter, strings.ToUpper(name))+"="+f.Parameters[name])
	}
	return env
}

func variableLetter(r rune) rune {
	if 'A' <= r && r <= 'Z' || '0' <= r && r <= '9' {
		return r
	}
	return '_'
}
