package rig

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

const testLeader = "corbel-ledger-1"

// TestMain lets the test binary stand in for butterfly, and for a drill.
func TestMain(m *testing.M) {
	switch {
	case len(os.Args) == 6 && os.Args[2] == "--cluster":
		exit(playNode(os.Args[3], os.Args[5]))
	case len(os.Args) == 3 && os.Args[1] == "doomed":
		exit(playDoomedDrill(os.Args[2]))
	}
	m.Run()
}

func exit(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

// playNode answers as a node does. A worker runs a program, and ignores its notice.
func playNode(clusterFile, name string) error {
	config, err := cluster.Load(clusterFile)
	if err != nil {
		return err
	}
	return node.Run(context.Background(), node.System, config, name, func(ctx context.Context, n *node.Node) error {
		if n.Self.Role == cluster.Worker {
			notice := make(chan os.Signal, 1)
			signal.Notify(notice, syscall.SIGTERM, spin)
			if err := exec.Command("sleep", "1000").Start(); err != nil {
				return err
			}
			for got := range notice {
				if got == spin {
					_ = exec.Command("sh", "-c", "while :; do :; done").Start()
				}
				n.Log.Info("noticed")
			}
		}
		go stopWhenTold(n.Self.DataDirs()[0])
		leads := prometheus.NewGauge(prometheus.GaugeOpts{Name: leaderMetric})
		if name == testLeader {
			leads.Set(1)
		}
		n.Metrics.MustRegister(leads)
		n.Server.Public(
			"POST /v1/cluster/create",
			auth.Admin,
			func(http.ResponseWriter, *http.Request) error { return nil },
		)
		return n.Serve(ctx, nil)
	})
}

const (
	giveUp           = syscall.SIGUSR1
	spin             = syscall.SIGUSR2 // a worker starts a program that uses all the processor time it can get
	patienceWithDisk = 200 * time.Millisecond
)

// stopWhenTold begins a write at the signal giveUp, and soon exits, as a node that has lost its disk.
func stopWhenTold(dir string) {
	told := make(chan os.Signal, 1)
	signal.Notify(told, giveUp)
	<-told
	go func() { _ = os.WriteFile(filepath.Join(dir, "last"), nil, 0o644) }()
	time.Sleep(patienceWithDisk)
	os.Exit(1)
}

var testFrames = Frames{
	Marker: []byte("test frame"),
	Identify: func(head []byte) (frame.Key, bool) {
		return frame.Key{Run: 1, Stream: "s000", N: binary.BigEndian.Uint32(head[10:])}, true
	},
	Content: func(key frame.Key) []byte {
		content := make([]byte, 300_000)
		_, _ = rand.NewChaCha8([32]byte{byte(key.N)}).Read(content)
		copy(content, binary.BigEndian.AppendUint32([]byte("test frame"), key.N))
		return content
	},
}

// options are for a cluster in which each of Corbel's stores has some disks.
func options(dir string, disks int, faults ...string) (Options, error) {
	s, err := scenario.Parse([]byte(`name: test
duration: 100s
settle: 30s
cluster:
  readout: {nodes: 1, buffer: 10s}
  sites:
    ridgeway: {stores: 1, workers: 1}
    corbel: {stores: 2, workers: 2, disks: ` + fmt.Sprint(disks) + `}
load: {streams: 1, period: 1s, rate: 3MB/s}
wan: {delay: 5ms}
faults: [` + strings.Join(faults, ", ") + "]"))
	binary, err2 := os.Executable()
	return Options{Scenario: s, Dir: dir, Binary: binary, Frames: testFrames}, errors.Join(err, err2)
}

// A testRig plays its scenario's faults when a test says so, whatever their times.
type testRig struct {
	*Rig
	t       *testing.T
	crashes chan string
}

func start(t *testing.T, faults ...string) testRig { return startWithDisks(t, 1, faults...) }

func startWithDisks(t *testing.T, disks int, faults ...string) testRig {
	t.Parallel()
	r := testRig{t: t, crashes: make(chan string, 100)}
	o, err := options(t.TempDir(), disks, faults...)
	r.check(err)
	o.Crashed = func(node string, _ error) { r.crashes <- node }
	r.Rig, err = Start(t.Context(), o)
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, exec.ErrNotFound) {
		t.Skip(err)
	}
	r.check(err)
	t.Cleanup(func() {
		r.check(r.Close())
		if len(r.crashes) > 0 {
			t.Errorf("%s was reported to have crashed", <-r.crashes)
		}
	})
	return r
}

func (r testRig) check(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r testRig) play(fault int) Effect {
	r.t.Helper()
	effect, err := r.Apply(r.t.Context(), r.scenario.Faults[fault])
	r.check(err)
	return effect
}

func (r testRig) machine(name string) *machine {
	return r.where(func(m *machine) bool { return m.Name == name })[0]
}

// path is a file on a node's disk.
func (r testRig) path(node, file string) string {
	return r.mounts.Path(filepath.Join(r.machine(node).Dir, file))
}

func (r testRig) has(node, file string) bool {
	_, err := os.Stat(r.path(node, file))
	return err == nil
}

func (r testRig) writeSynced(node, file string, data []byte) error {
	f, err := os.Create(r.path(node, file))
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return errors.Join(err, f.Sync(), f.Close())
}

// program is the process that a worker runs.
func (r testRig) program(worker string) int { return r.child(worker, "sleep") }

func (r testRig) child(worker, command string) (pid int) {
	eventually(r.t, worker+" runs "+command, func() bool {
		for _, child := range children(r.machine(worker).process.pid) {
			if name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", child)); string(name) == command+"\n" {
				pid = child
			}
		}
		return pid != 0
	})
	return pid
}

// answers reports whether a node can be reached through a dialer.
func (r testRig) answers(dial dialer, node string, patience time.Duration) bool {
	client := http.Client{Timeout: patience, Transport: &http.Transport{DialContext: dial, TLSClientConfig: r.tls, DisableKeepAlives: true}}
	response, err := client.Get("https://" + r.machine(node).Addr + "/healthz")
	if err != nil {
		return false
	}
	_, _ = io.Copy(io.Discard, response.Body)
	return response.Body.Close() == nil
}

// state is a process's letter in ps, or 0 if it has gone.
func state(pid int) byte {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return 0
	}
	return stat[bytes.LastIndexByte(stat, ')')+2]
}

func eventually(t *testing.T, what string, ok func() bool) {
	t.Helper()
	for start := time.Now(); !ok(); time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatalf("waited a minute until %s", what)
		}
	}
}

func TestCrashIsReportedAndNotMended(t *testing.T) {
	r := start(t, "{at: 1s, do: pause, target: ridgeway/store}")
	r.check(syscall.Kill(r.machine("ridgeway-store-0").process.pid, syscall.SIGKILL))
	if node := <-r.crashes; node != "ridgeway-store-0" {
		t.Errorf("%s was reported", node)
	}
	r.check(r.play(0).Undo())
	if r.up("ridgeway-store-0") {
		t.Error("the end of a pause restarted it")
	}
}

func TestSagOfAnUncappedLinkIsUnplayable(t *testing.T) {
	o, err := options(t.TempDir(), 1, "{at: 1s, do: sag, target: corbel, to: 40%}")
	if err != nil {
		t.Fatal(err)
	}
	_, err = Start(t.Context(), o)
	if _, ok := errors.AsType[*Unplayable](err); !ok || !strings.Contains(err.Error(), "line 11, sag corbel: corbel's link is uncapped") {
		t.Errorf("got %v", err)
	}
}

// playDoomedDrill gets into the state that is hardest to clean up, says which
// processes it has, and waits to be killed.
func playDoomedDrill(dir string) error {
	o, err := options(dir, 1, "{at: 1s, do: pause, target: corbel}", "{at: 2s, do: hang_disk, target: ridgeway/store}",
		"{at: 9s, do: rollback, target: corbel/store, age: 20s}")
	if err != nil {
		return err
	}
	r, err := Start(context.Background(), o)
	if err != nil {
		return err
	}
	r.Begin()
	for _, f := range o.Scenario.Faults[:2] {
		if _, err := r.Apply(context.Background(), f); err != nil {
			return err
		}
	}
	// Both a node and the drill itself wait for the hung disk, where no signal reaches them.
	hung := testRig{Rig: r}.machine("ridgeway-store-0")
	hung.process.signalAll(giveUp)
	go func() { _ = os.WriteFile(r.mounts.Path(hung.Dir+"/file"), nil, 0o644) }()
	time.Sleep(2 * patienceWithDisk)
	for _, m := range r.machines {
		for _, pid := range append(children(m.process.pid), m.process.pid) {
			fmt.Println(pid)
		}
	}
	_ = os.Stdout.Close()
	time.Sleep(time.Hour)
	return nil
}

func TestKilledDrillLeavesNothingBehind(t *testing.T) {
	r := start(t, "{at: 9s, do: rollback, target: corbel/store, age: 20s}") // skips if the machine cannot do this
	r.check(r.Close())
	dir := t.TempDir()
	drill := exec.Command(os.Args[0], "doomed", dir)
	drill.Stderr = os.Stderr
	out, err := drill.StdoutPipe()
	r.check(errors.Join(err, drill.Start()))
	pids, _ := io.ReadAll(out)
	loopDevices := func() (n int) {
		files, _ := filepath.Glob("/sys/block/loop*/loop/backing_file")
		for _, file := range files {
			if image, _ := os.ReadFile(file); bytes.Contains(image, []byte(dir)) {
				n++
			}
		}
		return n
	}
	before := loopDevices()
	_, _ = drill.Process.Kill(), drill.Wait()
	if before != 4 || len(pids) == 0 {
		t.Fatalf("the drill had %d loop devices and the processes %q", before, pids)
	}
	for line := range strings.Lines(string(pids)) {
		var pid int
		_, _ = fmt.Sscan(line, &pid)
		eventually(t, "its processes are gone", func() bool { return state(pid) == 0 || state(pid) == 'Z' })
	}
	// The pool's device can go only after the volumes that are in it.
	eventually(t, "its loop devices are gone", func() bool { return loopDevices() == 0 })
}

// up reports whether a node is running and not paused.
func (r *Rig) up(node string) bool {
	return slices.ContainsFunc(r.machines, func(m *machine) bool { return m.Name == node && m.up() })
}
