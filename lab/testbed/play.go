package testbed

import (
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
	"github.com/halcyon-daq/butterfly/lab/drill/witness"
	"github.com/halcyon-daq/butterfly/lab/drill/workload"
)

const (
	historyFile = "history.jsonl.gz"
	logsFile    = "logs.txt.gz"
	// logsKept is how much of its nodes' logs a host keeps, so that hundreds of hosts' records stay small.
	logsKept = 1 << 20
)

// Options are one host's own.
type Options struct {
	Host  *Host
	Start history.Time
	// Out gets the host's records, in a directory with the host's name.
	Out string
	// Data gets the nodes' data in the same way. It is removed at the end, unless KeepData is set.
	Data     string
	KeepData bool
	Binary   string // the butterfly program that the nodes run
	Lab      string // the butterfly-lab program, which workers run on frames
	// Progress is told what the operator should know.
	Progress io.Writer
}

func (o Options) record(name string) string { return filepath.Join(o.Out, o.Host.Name, name) }

type player struct {
	Options
	*witness.Session
	plan      *Plan
	dir       string
	cluster   *local.Cluster
	processes map[string]*process
}

// Play is one host's whole part: it starts its nodes, plays its share from the start time,
// waits until the observers are done, stops its nodes and removes their data.
// An error means that the part was not played as written.
func (p *Plan) Play(ctx context.Context, o Options) (err error) {
	me := &player{Options: o, plan: p, processes: map[string]*process{}}
	me.Session = &witness.Session{Plan: workload.New(p.scenario, firstRun), Start: o.Start}
	if err := me.claimDir(); err != nil {
		return err
	}
	if !o.KeepData {
		defer func() { err = errors.Join(err, os.RemoveAll(me.dir)) }()
	}
	if err := os.MkdirAll(o.record(""), 0o755); err != nil {
		return err
	}
	record, err := history.Create(o.record(historyFile), history.Start{At: o.Start, FirstRun: firstRun, Scenario: p.scenario.Source})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, record.Close()) }()
	me.Recorder = record
	if me.cluster, err = local.Prepare(me.dir, local.Shape{}, o.Binary); err != nil {
		return err
	}
	me.Cluster = me.cluster.Info().Connection

	err = me.play(ctx)
	me.cluster.Stop()
	attempts := history.ReadFile(filepath.Join(me.dir, attemptsFile), func(e history.Event) error { record.Record(e); return nil })
	return errors.Join(err, attempts, me.keepLogs())
}

// claimDir gives the host a fresh copy of the plan, in place of whatever a play that was killed has left.
func (p *player) claimDir() (err error) {
	if p.dir, err = filepath.Abs(filepath.Join(p.Data, "butterfly-testbed-"+p.Host.Name)); err != nil {
		return err
	}
	if old, err := os.Open(p.dir); err == nil {
		defer old.Close()
		if syscall.Flock(int(old.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil {
			return fmt.Errorf("another play is using %s", p.dir)
		}
	}
	return errors.Join(
		os.RemoveAll(p.dir),
		os.MkdirAll(p.dir, 0o700), // the copies of the keys do not keep their modes
		os.CopyFS(p.dir, os.DirFS(p.plan.dir)),
		os.WriteFile(filepath.Join(p.dir, attemptsFile), nil, 0o644))
}

func (p *player) play(ctx context.Context) error {
	if err := p.startNodes(); err != nil {
		return err
	}
	metering, stopMetering := context.WithCancel(ctx)
	var meter, parts errgroup.Group
	meter.Go(func() error { return p.recordLoad(metering) })
	if p.Host.has(p.cluster.Config.Select("", cluster.Keeper)[0].Name) {
		// It does not hold up the end of a play in which some host never starts.
		meter.Go(func() error { return p.cluster.FoundIfNew(metering, nil) })
	}
	parts.Go(func() error { p.warnIfLate(ctx); return nil })
	if p.Host.runs(cluster.Buffer) {
		parts.Go(func() error { return p.Detect(ctx, new(net.Dialer).DialContext, p.plan.share(p.Host, cluster.Buffer)) })
	}
	if p.Host.runs(observer) {
		parts.Go(func() error { return p.observe(ctx) })
	}
	for i, f := range p.plan.scenario.Faults {
		for _, n := range draw(f, p.cluster.Config) {
			if f.Is(ofProcesses...) && p.Host.has(n.Name) {
				parts.Go(func() error { return p.playFault(ctx, i, f, p.processes[n.Name]) })
			}
		}
	}
	err := errors.Join(parts.Wait(), p.awaitObservers(ctx))
	stopMetering()
	return errors.Join(err, meter.Wait())
}

func (p *player) startNodes() error {
	for _, n := range p.Host.Nodes {
		p.processes[n.Name] = &process{Node: p.cluster.Config.Node(n.Name), cluster: p.cluster}
	}
	// The cluster file names the program and its scenario without their directories, and leaves out its log.
	p.cluster.Wrap = func(_ *cluster.Node, cmd *exec.Cmd) {
		cmd.Dir = p.dir
		cmd.Env = append(os.Environ(), "PATH="+filepath.Dir(p.Lab)+":"+os.Getenv("PATH"),
			witness.LogVariable+"="+filepath.Join(p.dir, attemptsFile))
	}
	p.cluster.Exited = func(name string, state *os.ProcessState) {
		if !p.processes[name].takenDown() {
			p.Record(history.Event{Crash: &history.Crash{Node: name, At: history.Now(), Error: state.String()}})
			fmt.Fprintf(p.Progress, "%s ended by itself (%v):\n%s\n", name, state, p.cluster.LogTail(name))
		}
	}
	for _, n := range p.Host.Nodes {
		if err := p.cluster.StartNode(n.Name); err != nil {
			return err
		}
	}
	return nil
}

// warnIfLate names the nodes that were not ready at the start. The play goes on, since all the other hosts do.
func (p *player) warnIfLate(ctx context.Context) {
	ctx, cancel := context.WithDeadline(ctx, time.UnixMicro(int64(p.Options.Start)))
	defer cancel()
	for _, n := range p.Host.Nodes {
		if err := p.cluster.WaitReady(ctx, n.Name); err != nil {
			fmt.Fprintln(p.Progress, "at the start:", err)
			return
		}
	}
}

// observe keeps the host's port open for as long as its observer needs the cluster. Nothing is said on it.
func (p *player) observe(ctx context.Context) error {
	listener, err := net.Listen("tcp", p.Host.Addr)
	if err != nil {
		return err
	}
	defer listener.Close()
	go accept(listener, func(conn net.Conn) { _ = conn.Close() })
	return p.Observe(ctx, p.Host.Location, p.plan.share(p.Host, observer), p.plan.AuditOneIn)
}

// awaitObservers returns once every observer's host refuses connections. One that cannot
// be reached may only be slow, and is given up after the scenario's time to settle.
func (p *player) awaitObservers(ctx context.Context) error {
	s := p.plan.scenario
	p.SleepUntil(ctx, s.Calm())
	dialer := net.Dialer{Timeout: 2 * time.Second}
	for _, h := range p.plan.running("", observer) {
		for heard := time.Now(); clock.Sleep(ctx, time.Second); {
			conn, err := dialer.DialContext(ctx, "tcp", h.Addr)
			if err == nil {
				_, heard = conn.Close(), time.Now()
			} else if errors.Is(err, syscall.ECONNREFUSED) {
				break
			} else if time.Since(heard) > s.Settle {
				fmt.Fprintf(p.Progress, "no longer waiting for the observer on %s: %v\n", h.Name, err)
				break
			}
		}
	}
	return ctx.Err()
}

func accept(listener net.Listener, serve func(net.Conn)) {
	for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
		go serve(conn)
	}
}

// keepLogs puts the nodes' logs among the records. Of a long one it keeps the two ends.
func (p *player) keepLogs() error {
	return writeZipped(p.record(logsFile), func(w io.Writer) error {
		for _, n := range p.Host.Nodes {
			text, err := os.ReadFile(p.cluster.LogPath(n.Name))
			if err != nil {
				return err
			}
			if half := logsKept / len(p.Host.Nodes) / 2; len(text) > 2*half {
				text = fmt.Appendf(nil, "%s\n[%d bytes are left out]\n%s", text[:half], len(text)-2*half, text[len(text)-half:])
			}
			if _, err := fmt.Fprintf(w, "== %s\n%s", n.Name, text); err != nil {
				return err
			}
		}
		return nil
	})
}

func writeZipped(path string, write func(io.Writer) error) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	zip := gzip.NewWriter(file)
	return errors.Join(write(zip), zip.Close(), file.Close())
}
