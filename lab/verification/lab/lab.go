// Package lab runs a real cluster on one Linux machine, and breaks it. Each location has a network
// namespace, and each node a filesystem that can lose power. The clients sit at the router, outside every cut.
package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/api"
	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

// Each buffer holds some 20 s of the busier one's frames.
const Capacity, heavyCapacity = 24_000_000, 300_000_000

// Short enough to be waited out. No other act keeps a store from its site for as long as storeGrace.
const scrubPeriod, storeGrace = 40 * time.Second, 40 * time.Second

const readout, ridgeway, corbel = "readout", "ridgeway", "corbel"

var locations = []string{readout, ridgeway, corbel}

// A Lab is a running cluster.
type Lab struct {
	Part
	Client   *api.Client
	name     string // of the cluster
	binary   string
	out      string
	record   *record.Writer
	nodes    []*node
	laidOut  []*node // those too that were removed since
	quiet    quietRun
	lastRun  int64                   // the highest number in use
	visitors map[string]*node        // streams that the load does not know, and their buffers
	archives map[string]*siteArchive // by site, once an act has named them

	physicistQuota string // further keys of its limits
}

type node struct {
	record.Node
	number   int // which gives it its ports
	draining bool
	volume   volume
	disks    []volume // its volume, and for a store of a heavy part a second
	cluster  string   // the path of its own cluster file, if it has not the common one
	process  *os.Process
	exited   chan struct{}
	doomed   atomic.Bool
}

// Isolate makes a command that runs in namespaces of its own, which Start needs.
// However the command ends, its processes, mounts and network go with it.
func Isolate(argv ...string) *exec.Cmd {
	return exec.Command("unshare", append([]string{"--net", "--mount", "--pid", "--mount-proc", "--fork", "--kill-child"}, argv...)...)
}

// Start lays out a cluster below out, starts it, and waits until it is ready. The lab uses runs from the given one on for frames of its own.
func Start(ctx context.Context, part Part, binary, out string, run int64, w *record.Writer) (*Lab, error) {
	l := &Lab{Part: part, name: "verification", binary: binary, out: out, record: w, lastRun: run - 1, visitors: map[string]*node{}}
	l.layOut()
	if err := errors.Join(buildNetwork(), os.Mkdir(filepath.Join(out, "logs"), 0o755), l.writeClusterFile(), installBuild("first")); err != nil {
		return nil, err
	}
	if err := execute(binary, "init", "--cluster", l.ClusterFile()); err != nil {
		return nil, err
	}
	var err error
	if l.Client, err = api.Open(filepath.Join(out, "secrets/connect.json"), filepath.Join(out, "secrets/tokens/admin")); err != nil {
		return nil, err
	}
	if err := errors.Join(each(l.nodes, onDisks(volume.create)), each(l.nodes, l.start)); err != nil {
		return nil, err
	}
	if err := l.found(ctx); err != nil {
		return nil, err
	}
	for start := time.Now(); l.unready(ctx) != ""; {
		if !api.Sleep(ctx, 500*time.Millisecond) || time.Since(start) > 2*time.Minute {
			return nil, fmt.Errorf("the cluster did not start: %s", l.unready(ctx))
		}
	}
	s := l.stage(ctx, 0)
	s.newRun()
	s.open("contract", `{"period":"1s"}`)
	return l, nil
}

func (l *Lab) layOut() {
	l.add(readout, "buffer", 2)
	l.add(readout, "ledger", 3)
	for _, site := range []string{ridgeway, corbel} {
		l.add(site, "store", l.stores)
		l.add(site, "keeper", 2)
		l.add(site, "ledger", 3)
		l.add(site, "worker", 2)
	}
}

// add lays out more nodes, and numbers them after those of their kind that are there.
func (l *Lab) add(location, role string, count int) {
	unlike := func(n *node) bool { return n.Location != location || n.Role != role }
	first := len(slices.DeleteFunc(slices.Clone(l.laidOut), unlike))
	for i := range count {
		name := fmt.Sprintf("%s-%s-%d", location, role, first+i)
		addr := fmt.Sprintf("%s.2:%d", subnet(location), 7000+len(l.laidOut))
		n := &node{Node: record.Node{Name: name, Location: location, Role: role, Addr: addr}, volume: volume(filepath.Join(scratch, name))}
		n.number, n.disks = len(l.laidOut), []volume{n.volume}
		l.laidOut = append(l.laidOut, n)
		if l.Heavy && role == "store" {
			n.disks = append(n.disks, n.volume+"-second")
		}
		l.nodes = append(l.nodes, n)
	}
}

// ClusterFile is the path of the cluster's file.
func (l *Lab) ClusterFile() string { return filepath.Join(l.out, "cluster.yaml") }

func (l *Lab) writeClusterFile() error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	var b strings.Builder
	fmt.Fprintf(
		&b,
		"name: %s\nsites: [%s, %s]\nmount_check: false\nrehearsal: true\n%s\n",
		l.name,
		ridgeway,
		corbel,
		l.settings,
	)
	fmt.Fprintf(&b, "limits: {token:physicist: {requests: %d, bytes: %dB%s}}\n",
		physicistRequests, physicistBytes, l.physicistQuota)
	fmt.Fprintf(&b, "programs:\n  prompt: {command: [%q, program], resident: true}\n  once: {command: [%[1]q, once]}\n", self)
	fmt.Fprintf(&b, "  versioned: {command: [%q, once], build: [%q]}\n", self, filepath.Join(buildDir, "program"))
	fmt.Fprintf(&b, "  gather: {command: [%q, gather]}\n", self)
	fmt.Fprintf(&b, "  shared: {command: [%q, program], shared: true}\n%snodes:\n", self, l.programs)
	for i, n := range l.nodes {
		fmt.Fprintf(&b, "  - {name: %s, location: %s, role: %s, addr: %q", n.Name, n.Location, n.Role, n.Addr)
		if len(n.disks) > 1 {
			fmt.Fprintf(&b, ", disks: [%s, %s]", n.disks[0].dir(), n.disks[1].dir())
		} else {
			fmt.Fprintf(&b, ", dir: %s", n.volume.dir())
		}
		fmt.Fprintf(&b, ", machine: %s", n.Name) // a location's nodes share an address
		if n.draining {
			b.WriteString(", draining: true")
		}
		switch n.Role {
		case "buffer":
			streams := fmt.Sprintf("s00%d, s00%d, s00%d", i, i+2, i+4)
			for stream, buffer := range l.visitors {
				if buffer == n {
					streams += ", " + stream
				}
			}
			fmt.Fprintf(&b, ", capacity: %dMB, streams: [%s]", l.Capacity()/1_000_000, streams)
		case "ledger":
			peer, client := l.etcdAddresses(n)
			fmt.Fprintf(&b, ", etcd_peer: %q, etcd_client: %q", peer, client)
		case "worker":
			b.WriteString(", slots: 6, max_slots: 70") // the probes poll under a worker's name, with 64
		}
		b.WriteString("}\n")
	}
	return os.WriteFile(l.ClusterFile(), []byte(b.String()), 0o644)
}

func (l *Lab) etcdAddresses(member *node) (peer, client string) {
	host, i := subnet(member.Location)+".2", member.number
	return fmt.Sprintf("%s:%d", host, 7100+i), fmt.Sprintf("%s:%d", host, 7200+i)
}

// found founds the cluster, whose nodes have all started on empty disks.
func (l *Lab) found(ctx context.Context) error {
	output, err := (&stage{Lab: l, ctx: ctx}).command("cluster", "create", l.ClusterFile(), "--patience", "2m")
	if err != nil {
		return fmt.Errorf("butterfly cluster create: %w: %s", err, output)
	}
	return nil
}

// unready names a node that cannot do its job, and why.
func (l *Lab) unready(ctx context.Context) string {
	for _, n := range l.nodes {
		if a := l.Client.Do(ctx, http.MethodGet, n.URL()+"/readyz", nil); !a.OK() {
			return n.Name + ": " + a.String()
		}
	}
	return ""
}

func (l *Lab) start(n *node) error {
	log, err := os.OpenFile(filepath.Join(l.out, "logs", n.Name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command("nsenter", "--net=/run/netns/"+n.Location, l.binary, n.Role, "--cluster", cmp.Or(n.cluster, l.ClusterFile()), "--node", n.Name)
	cmd.Stdout, cmd.Stderr, cmd.Env = log, log, append(os.Environ(), "GOMAXPROCS=2")
	// In the caller's process group, a paused node would get SIGHUP if the caller's shell went away.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if l.slowLinks {
		cmd.SysProcAttr.Credential = &syscall.Credential{Gid: n.group()}
	}
	from := time.Now()
	if err := cmd.Start(); err != nil {
		return err
	}
	exited := make(chan struct{})
	n.process, n.exited = cmd.Process, exited
	n.doomed.Store(false)
	go func() {
		defer close(exited)
		err := cmd.Wait()
		l.probe(from, "no-crash", n.doomed.Load(), "%s ended: %v", n.Name, err)
	}()
	return nil
}

func (n *node) kill() error { return n.end(syscall.SIGKILL) }

func (n *node) end(s syscall.Signal) error {
	n.doomed.Store(true)
	err := n.signal(s)
	<-n.exited
	return err
}

// signal does not mind a node that has crashed, which is on record already.
func (n *node) signal(s syscall.Signal) error {
	if err := n.process.Signal(s); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

// Stop kills every node.
func (l *Lab) Stop() error { return each(l.nodes, (*node).kill) }

func (l *Lab) probe(from time.Time, check string, ok bool, format string, args ...any) {
	l.record.Add(record.Event{Span: record.Since(from), Probe: &record.Probe{Check: check, OK: ok, What: fmt.Sprintf(format, args...)}})
}

// probeInTime is a probe of how soon something came about.
func (l *Lab) probeInTime(from time.Time, check string, ok bool, format string, args ...any) {
	l.record.Add(record.Event{Span: record.Since(from), Probe: &record.Probe{Check: check, OK: ok, Timed: true, What: fmt.Sprintf(format, args...)}})
}

// onDisks does something to each of a node's disks.
func onDisks(do func(volume) error) func(*node) error {
	return func(n *node) (err error) {
		for _, disk := range n.disks {
			err = errors.Join(err, do(disk))
		}
		return err
	}
}

// each does something to all the nodes at once.
func each(nodes []*node, do func(*node) error) error {
	errs := make(chan error)
	for _, n := range nodes {
		go func() { errs <- do(n) }()
	}
	var err error
	for range nodes {
		err = errors.Join(err, <-errs)
	}
	return err
}

func execute(argv ...string) error {
	if output, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", strings.Join(argv, " "), err, output)
	}
	return nil
}

func shell(format string, args ...any) error {
	return execute("sh", "-ec", fmt.Sprintf(format, args...))
}
