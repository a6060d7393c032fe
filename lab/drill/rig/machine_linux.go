package rig

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/lab/drill/rig/volume"
	"github.com/halcyon-daq/butterfly/lab/drill/rig/wan"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

// A machine is what one node runs on. Faults come and go, and settle brings it
// into the condition that they add up to.
type machine struct {
	*cluster.Node
	rig  *Rig
	host *wan.Host
	// grownBy is the fault that brings this worker, if it is not there from the start.
	grownBy *scenario.Fault

	mu        sync.Mutex
	volumes   []*volume.Volume              // one for each disk, or none if it uses the host's
	snapshots map[uint64][]*volume.Snapshot // of each volume, by their rollback's seed
	faults    []scenario.Fault
	condition condition
	process   *process // nil while it should be down; kept if it crashes
	spent     Usage    // by earlier processes
	closed    bool
}

// file names one of the files through which a fault reaches into the node.
func (m *machine) file(kind string) string {
	return filepath.Join(m.rig.dir, "faults", m.Name+"."+kind)
}

// locked runs fn on a machine that nothing else is changing.
func (m *machine) locked(fn func() error) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.closed {
		return errors.New("the rig is closed")
	}
	if err := fn(); err != nil {
		return fmt.Errorf("%s: %w", m.Name, err)
	}
	return nil
}

// add begins a fault. One that takes the node down keeps it from starting, and
// leaves it to the caller to end the process.
func (m *machine) add(f scenario.Fault) error {
	m.faults = append(m.faults, f)
	return m.settle()
}

// remove ends a fault. A grown worker goes away, and the repair of a failed disk restarts its node.
func (m *machine) remove(f scenario.Fault) error {
	if f.Is(scenario.Grow, scenario.FailDisk) {
		if err := m.kill(); err != nil {
			return err
		}
	}
	if f.Do == scenario.HangDisk && m.process != nil {
		go m.awaitWindDown(m.process)
	}
	m.faults = slices.DeleteFunc(m.faults, func(other scenario.Fault) bool { return other.Seed == f.Seed })
	return m.settle()
}

func (m *machine) settle() error {
	was, now := m.condition, conditionOf(m.faults, m.grownBy != nil)
	m.condition = now
	var errs []error
	if now.clockOffset != was.clockOffset {
		errs = append(errs, replaceFile(m.file("clock"), now.clockOffset.String()))
	}
	if now.blackHole && !was.blackHole {
		errs = append(errs, os.WriteFile(m.file("black-hole"), nil, 0o644))
	} else if was.blackHole && !now.blackHole {
		errs = append(errs, os.Remove(m.file("black-hole")))
	}
	if now.network != was.network {
		errs = append(errs, m.host.Cap(now.network))
	}
	errs = append(errs, m.settleDisks())
	if m.process == nil && !now.down {
		errs = append(errs, m.start())
		was.starvedBy = 0
	}
	if m.process != nil && now.starvedBy != was.starvedBy {
		errs = append(errs, cmp.Or(m.rig.cpuGroups[now.starvedBy], m.rig.homeGroup).take(m.process))
	}
	if m.process != nil && now.paused {
		m.process.signalAll(unix.SIGSTOP)
	} else if m.process != nil && was.paused {
		m.process.signalAll(unix.SIGCONT)
	}
	return errors.Join(errs...)
}

// replaceFile never lets a reader see half of the text.
func replaceFile(path, text string) error {
	if err := os.WriteFile(path+".new", []byte(text), 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

func (m *machine) start() error {
	logPath := m.rig.Cluster.LogPath(m.Name)
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	fmt.Fprintf(log, "--- started at %s\n", time.Now().Format(time.RFC3339Nano))
	argv := m.rig.Cluster.Argv(m.Node)
	if m.Role == cluster.Worker { // it follows its programs in /proc, which must be that of its PID namespace
		argv = append([]string{"unshare", "--mount-proc", "--propagation=slave"}, argv...)
	}
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, isolated()
	// Each node would take the whole machine for its own, and a hundred Go
	// schedulers looking for work on every core cost more than the work.
	cmd.Env = append([]string{"GOMAXPROCS=2"}, os.Environ()...)
	cmd.Env = append(cmd.Env, clock.OffsetFileEnv+"="+m.file("clock"), blackHoleVariable+"="+m.file("black-hole"))
	if err := m.rig.mounts.Do(func() error { return m.host.Do(cmd.Start) }); err != nil {
		return err
	}
	m.process = watch(cmd, func(err error) { m.rig.crashed(m.Name, fmt.Errorf("%w; see %s", err, logPath)) })
	return nil
}

// kill returns once the node and all that it started are gone.
func (m *machine) kill() error {
	if m.process == nil {
		return nil
	}
	m.process.end(unix.SIGKILL)
	err := m.unblockDisks() // a process cannot die while it waits for a disk
	<-m.process.ended
	m.spent = m.spent.plus(m.process.measure())
	m.process = nil
	return errors.Join(err, m.settleDisks())
}

// restartIfStopped starts the node again if it has ended by itself since a moment.
func (m *machine) restartIfStopped(since time.Time) error {
	if m.process == nil || !m.process.stoppedSince(since) {
		return nil
	}
	return errors.Join(m.kill(), m.settle())
}

// awaitWindDown restarts a process that could not end until its disk recovered.
func (m *machine) awaitWindDown(p *process) {
	select {
	case <-p.ended:
		err := m.locked(func() error { return m.restartIfStopped(time.Time{}) })
		if err != nil && m.rig.ctx.Err() == nil {
			slog.Error("a node that stopped itself could not be started again", "err", err)
		}
	case <-time.After(scenario.WindDown):
	}
}

// up reports whether the node is running and not paused.
func (m *machine) up() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.process != nil && m.process.running() && !m.condition.paused
}

// joined is false for a worker that a grow fault has not brought yet, or has taken back.
func (m *machine) joined() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.condition.joined
}

func (m *machine) usage() Usage {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.process == nil {
		return m.spent
	}
	return m.spent.plus(m.process.measure())
}

func (m *machine) close() error {
	m.closed = true
	err := m.kill()
	for seed := range m.snapshots {
		err = errors.Join(err, m.dropSnapshots(seed))
	}
	return errors.Join(err, m.eachVolume(func(_ int, v *volume.Volume) error { return v.Close() }))
}

func (u Usage) plus(other Usage) Usage {
	return Usage{CPU: u.CPU + other.CPU, PeakRSS: max(u.PeakRSS, other.PeakRSS)}
}

// each runs fn on all the machines at once, each one locked.
func each(machines []*machine, fn func(*machine) error) error {
	errs := make([]error, len(machines))
	var wg sync.WaitGroup
	for i, m := range machines {
		wg.Go(func() { errs[i] = m.locked(func() error { return fn(m) }) })
	}
	wg.Wait()
	return errors.Join(errs...)
}
