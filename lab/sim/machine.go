package sim

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/halcyon-daq/butterfly/internal/buffer"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/config/clustermap"
	"github.com/halcyon-daq/butterfly/internal/keeper"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/storage"
	"github.com/halcyon-daq/butterfly/internal/store"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/worker"
	"github.com/halcyon-daq/butterfly/lab/sim/lockstep"
)

// Locations are numbered: the two sites, and then the readout.
const readout = 2

func locationName(location int) string {
	if location == readout {
		return cluster.Readout
	}
	return Sites[location]
}

// A machine is a node, with what outlives its process.
type machine struct {
	*cluster.Node
	world           *world
	location, index int
	disks           disks           // of a buffer or a store
	life            *process        // nil while it is down
	savedMap        *clustermap.Map // stands for the file on its disks
	filledUnder     uint64          // the last epoch that has the machine, and under which its disks were empty

	// Faults may overlap, so each of these counts the ones in force.
	down, dark, paused, isolated, full, slow int
	estranged                                [2]int      // by circle
	failed, hung                             map[int]int // by disk

	// These decide its speed. See uneven.go.
	noise     float64 // the logarithm of a factor on it
	stalled   bool
	slowLinks []float64 // the To of each such fault in force
	limit     bottleneck
	figures   MachineFigures

	drops map[*protocol.DropRequest]time.Duration // see noteDrop
	// hampered is when its process was last not running, or its disk full or slow.
	hampered time.Duration
	// resumed is when a pause last ended.
	resumed time.Duration
	// ableSince is since when each site alone, and then the two together, could have taken all of a buffer's frames.
	ableSince [3]time.Duration
}

func (m *machine) running() bool { return m.life != nil && m.paused == 0 }

// unwell reports whether a disk of the machine is full, slow, failed or hung.
func (m *machine) unwell() bool {
	return m.full+m.slow > 0 || slices.ContainsFunc(m.disks, func(v *volume) bool { return m.failed[v.slot]+m.hung[v.slot] > 0 })
}

// fill is the share of a buffer that frames take.
func (m *machine) fill() (share float64) {
	for _, h := range m.disks[0].holdings {
		share += float64(h.Bytes) / float64(m.Capacity)
	}
	return share
}

// A process is one life of a node.
type process struct {
	*machine
	lockstep.Process
	node      *node.Node
	terminate context.CancelFunc // SIGTERM
	listener  *listener
	conns     map[*conn]bool

	// client asks the node from its own machine, so that no fault of the network hides it. alive ends with the process.
	client *http.Client
	alive  context.Context
	died   context.CancelFunc

	// turnedAway counts the frames that a buffer has not taken, and watched says that checkSeen is at work.
	turnedAway int
	watched    bool

	started  time.Duration
	enlisted bool         // a keeper has told the store how far the backups have come
	db       *resultdb.DB // a keeper's

	// What a keeper has answered.
	shown     []shown // for each stream
	settled   bool
	noCatalog error // why it last gave none
}

// mustAnswer reports whether the process was listening when it was asked something, and has neither died nor been paused since.
func (p *process) mustAnswer(asked time.Duration) bool {
	return p.listener != nil && p.listener.since < asked && p.alive.Err() == nil && p.resumed < asked
}

// start runs the machine's role, as the butterfly command would.
func (m *machine) start() {
	p := &process{machine: m, conns: map[*conn]bool{}, started: m.world.now()}
	p.client = p.newClient()
	p.alive, p.died = context.WithCancel(context.Background())
	m.life, m.hampered = p, m.world.now()
	if m.Dir != "" {
		must(os.MkdirAll(m.Dir, 0o755))
	}
	ctx, terminate := context.WithCancel(context.Background())
	p.terminate = terminate
	exited := make(chan error, 1)
	p.Process = lockstep.Start(func() { exited <- p.main(ctx) })
	if m.paused > 0 {
		p.Pause()
	}
	go p.supervise(exited)
	if m.Role == cluster.Keeper {
		p.observe()
	}
}

func (p *process) main(ctx context.Context) error {
	env := node.Env{Network: p, OpenDisk: p.openDisk, RunProgram: p.runProgram}
	logs := slog.NewTextHandler(p, nil) // even if nobody reads them, so that a replay with logs runs the same code
	n := value(node.New(env, p.world.config, p.Name, slog.New(logs)))
	n.Server.Observe = func(req any) func(error) {
		if _, is := req.(protocol.Enlistment); is {
			return func(err error) { p.enlisted = p.enlisted || err == nil }
		}
		return p.noteDrop(req)
	}
	// These two measure the real machine, which no seed decides.
	n.Metrics.Unregister(collectors.NewGoCollector())
	n.Metrics.Unregister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	p.node = n
	must(n.Maps.Take(p.savedMap))
	go n.Gossip.Run(ctx)
	if p.Dir != "" {
		go n.Config.Follow(ctx, func(*cluster.Config) { p.savedMap, _ = n.Maps.Current() })
	}
	if p.world.Archives > 0 && p.location != readout {
		ctx = bundle.WithTransport(ctx, p.world.archives[p.location])
	}
	p.stampFirstDisks(ctx, env)
	switch p.Role {
	case cluster.Buffer:
		return buffer.Run(ctx, n)
	case cluster.Store:
		return store.Run(ctx, n)
	case cluster.Keeper:
		return keeper.RunWith(ctx, n, p.openResultDB)
	}
	if p.machine == p.world.liar {
		return p.lie(ctx, n)
	}
	return worker.Run(ctx, n)
}

// stampFirstDisks leaves a machine's first disks as `butterfly cluster create` does.
func (p *process) stampFirstDisks(ctx context.Context, env node.Env) {
	if p.world.now() > 0 || p.disks == nil || p.world.Unstamped {
		return
	}
	if h, err := storage.Open(
		ctx,
		value(node.New(env, p.world.config, p.Name, slog.New(slog.DiscardHandler))),
	); err == nil {
		_ = h.Found(incarnation) // a disk that has already failed is stamped by a keeper later
		h.Disk.Close()
	}
}

// Write traces a line of the node's log, without its time.
func (p *process) Write(line []byte) (int, error) {
	_, text, _ := strings.Cut(strings.TrimSpace(string(line)), " ")
	p.world.trace(p.machine, text)
	if strings.Contains(text, "panic serving") { // net/http recovers from a handler's panic, and only logs it
		p.world.broken(0, "a handler of %s has panicked: %.2000s", p.Name, text)
	}
	return len(line), nil
}

// supervise is systemd. Only a node that cannot start on a bad disk may exit unasked.
func (p *process) supervise(exited <-chan error) {
	select {
	case <-p.alive.Done():
	case err := <-exited:
		p.kill()
		if p.life != p {
			return // it was told to
		}
		if !p.unwell() {
			p.world.broken(0, "%s has exited: %v", p.Name, err)
		}
		p.life = nil
		time.Sleep(time.Second)
		if p.life == nil && p.down == 0 {
			p.start()
		}
	}
}

// kill ends the process where it is. Its peers are told, unless the machine has lost power.
func (p *process) kill() {
	p.Kill()
	p.died()
	for c := range p.conns {
		if p.dark > 0 {
			c.closed, c.unsent = true, nil
		} else {
			c.Close()
		}
	}
}
