// Package leasing is the part of a keeper that gets frames processed. Package dispatch makes
// the decisions, and a Dispatcher does the I/O for them.
//
// The Dispatcher tells its dispatch.Table which frames the stores have, what the ledger
// holds, and what workers report. Every few milliseconds it asks the table what to do. It
// then answers workers' polls with leases (poll.go) and permits (permits.go), claims frames
// in the ledger (ledger.go), has outputs stored on two machines, and commits them (commit.go).
package leasing

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/dispatch"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/task"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/permit"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// stepGap is the least time between Steps. Under load it gathers events into batches.
const stepGap = 5 * time.Millisecond

// A Site is what the keeper knows of its stores. The methods without a context answer from memory.
type Site interface {
	// Readable is the raw frames that a live store of this site has now.
	Readable(s frame.Series) frame.Set
	// Coming is the raw frames in transit that this site expects to have before the other does.
	Coming(s frame.Series) frame.Set
	// Group is the state of a series of tasks that gather inputs.
	Group(outputs frame.Series) task.Group
	// Inputs says where a worker finds each input of such a task.
	Inputs(ctx context.Context, plan task.Plan, lease work.Lease) []protocol.Input
	// Served is the tasks of a pass whose rolling files this site has.
	Served(run uint64, pass string) frame.Set
	// Output says where a worker finds a committed output.
	Output(ctx context.Context, key frame.Key) protocol.Input
	// Holders is the live stores of this site that have a raw frame.
	Holders(key frame.Key) []*cluster.Node
	// Machines is the hosts of those Holders.
	Machines(key frame.Key) []string
	// Homes is the live stores of this site that would take an output, the best first.
	Homes(key frame.Key) []*cluster.Node
	// CopyOutput has a second machine take the output with this key and sum, and returns that machine's description of it.
	CopyOutput(ctx context.Context, output frame.Copy, at *cluster.Node) (frame.Copy, error)
	// Deposit stores small outputs of one pass. It calls safe with the places of those that two machines have taken.
	Deposit(ctx context.Context, outputs []protocol.Small, safe func(places []int))
	// PutOutput has one store of this site keep a small output, and names that store.
	PutOutput(ctx context.Context, output protocol.Small) (*cluster.Node, error)
	// Closed asks when each raw frame closed, or the last frame of each committed task, in Unix milliseconds. That is 0
	// without a prompt answer.
	Closed(ctx context.Context, keys []frame.Key) []int64
	// MissedStores is how many of this site's stores another keeper would be better placed to reach.
	MissedStores() int
	// Keepers is this site's live keepers, this one included, in the file's order.
	Keepers() []*cluster.Node
	// Streams is a run's streams, which may not be those of today's cluster file.
	Streams(run uint64) []string
	// Chain is the prompt pass that a run was opened with, and then those that begin with it. A run may never be opened.
	// It is empty if the pass cannot begin.
	Chain(run uint64) (_ []results.Pass, opened bool)
	// Urgent is the runs that dispatch.Urgent picks.
	Urgent() []uint64
	// Live is the newest run unless it has ended, or else 0.
	Live() uint64
	// Votes has the commonest build of each program, among the workers of all keepers.
	Votes() map[string]dispatch.Vote
	// Reports are the latest of the other keepers that answer.
	Reports() []dispatch.Report
	// Halts says why a run's state keeps one of its passes from being processed, or is empty.
	Halts(run uint64, pass string) string
	// OwnersPart is as in a permit.
	OwnersPart(run uint64, pass string) float32
}

// A DB is what a Dispatcher needs of a resultdb.DB.
type DB interface {
	Loaded() bool
	Problem() error
	Passes(run uint64) []results.Pass
	Pass(run uint64, name string) (_ results.Pass, begun bool)
	Rolling(p results.Pass) map[string]task.Rolling
	Control(run uint64, pass string) results.Control
	Begin(ctx context.Context, p results.Pass, followers ...results.Pass) (results.Pass, bool, error)
	Done(s frame.Series) (done, failed frame.Set)
	Suspects(s frame.Series) results.Suspects
	Claims(s frame.Series) (mine, others frame.Set)
	Claim(ctx context.Context, keys []frame.Key) (won []frame.Key, err error)
	Unclaim(keys []frame.Key)
	CommitAll(ctx context.Context, all []results.Result) (won []bool, errs []error)
}

// A Dispatcher leases frames to one keeper's workers, and commits their results.
type Dispatcher struct {
	drainUntil atomic.Pointer[time.Time] // see Drain

	// Heeds, if set, says whether the offers of a worker that goes by some map count.
	Heeds func(heard int64) bool

	node     *node.Node
	site     Site
	resultDB DB
	base     dispatch.Config // what no map changes
	permits  *permit.Issuer
	kick     chan struct{}
	dueNews  chan struct{}  // there are commits in due
	calls    sync.WaitGroup // those to the ledger and the stores that are under way
	summary  atomic.Pointer[summary]
	metrics  *metrics
	// repairing is as in dispatch.KeeperState.
	repairing atomic.Bool
	// batchBegan and putFailed are when each last happened, or nil; see mayCarry.
	batchBegan, putFailed atomic.Pointer[time.Time]

	changedMu sync.Mutex
	changed   map[frame.Series]struct{}

	// mu is held while the table asks the Site and the DB for facts.
	mu         sync.Mutex
	table      *dispatch.Table
	configured *cluster.Config                     // what the table was last told
	redefined  map[string]int64                    // see dispatch.Config
	polls      map[dispatch.WorkerID]chan struct{} // closed to answer a waiting worker
	stepped    chan struct{}                       // closed and replaced by each step
	due        []dispatch.Commit                   // for the next batch
	lacking    map[uint64]bool                     // runs with a pass that waits for a file to reach this site
	beginning  map[uint64]bool                     // runs whose prompt pass is being begun
}

// A summary is the last Step's, for those who must not wait for mu.
type summary struct {
	counts       dispatch.Counts
	stalled      map[dispatch.PassID]string
	ledger       bool
	missedStores int
	load         uint64 // see runToLoad
}

// New registers a dispatcher's calls on the node's server.
func New(n *node.Node, site Site, resultDB DB) (*Dispatcher, error) {
	key, err := auth.LoadLeaseKey(n.Config.Now(), n.Self)
	if err != nil {
		return nil, err
	}
	d := &Dispatcher{
		node: n, site: site, resultDB: resultDB,
		permits:   permit.NewIssuer(time.Now()),
		stepped:   make(chan struct{}),
		kick:      make(chan struct{}, 1),
		dueNews:   make(chan struct{}, 1),
		changed:   map[frame.Series]struct{}{},
		polls:     map[dispatch.WorkerID]chan struct{}{},
		lacking:   map[uint64]bool{},
		beginning: map[uint64]bool{},
	}
	d.base = dispatch.Config{Name: strings.ToLower(rand.Text()[:6]), LeaseKey: key, Facts: d.facts}
	d.base.Machines = site.Machines
	d.base.Calibrates = func(id dispatch.PassID) bool {
		next := n.Config.Now().Passes[frame.Prompt].Fill(client.PassSpec{})
		return task.Calibrates(resultDB.Passes(id.Run), next, id.Name)
	}
	d.table = dispatch.New(d.base)
	d.configure()
	d.summary.Store(&summary{})
	d.metrics = newMetrics(n.Metrics, d.summary.Load)
	protocol.Poll.Serve(n.Server, d.poll)
	protocol.Weigh.Serve(n.Server, d.weigh)
	return d, nil
}

// Changed says that a raw series' Readable or Coming frames, or a pass's results or claims,
// have changed. An empty Stream stands for every stream. It never blocks for long.
func (d *Dispatcher) Changed(s frame.Series) {
	d.changedMu.Lock()
	d.changed[s] = struct{}{}
	d.changedMu.Unlock()
	d.stepSoon()
}

// SetRepairing says whether this keeper's repair of exposed frames needs all that the site's stores can spare.
func (d *Dispatcher) SetRepairing(repairing bool) { d.repairing.Store(repairing) }

func (d *Dispatcher) stepSoon() { clock.Wake(d.kick) }

// Run works until ctx ends.
func (d *Dispatcher) Run(ctx context.Context) error {
	defer d.calls.Wait()
	d.calls.Go(func() { d.commitInBatches(ctx) })
	for stepped := time.Now(); clock.SleepUntil(ctx, d.kick, clock.UntilTick(dispatch.Tick)); stepped = time.Now() {
		if clock.Pace(ctx, stepped, stepGap) && d.resultDB.Loaded() {
			clock.Signalled(d.kick) // this step answers it
			d.step(ctx)
		}
	}
	return nil
}

// step gives the table all that has changed, and starts the I/O that it asks for.
func (d *Dispatcher) step(ctx context.Context) {
	d.changedMu.Lock()
	changed := d.changed
	d.changed = map[frame.Series]struct{}{}
	d.changedMu.Unlock()
	keeperState := d.keeperState()

	d.mu.Lock()
	defer d.mu.Unlock()
	d.configure()
	now := time.Now() // only ever subtracted, so the monotonic clock decides
	for s := range changed {
		d.refresh(ctx, now, s)
	}
	actions := d.table.Step(now, keeperState)
	close(d.stepped)
	d.stepped = make(chan struct{})
	for _, id := range actions.Wake {
		d.answer(id)
	}
	if len(actions.Unclaim) > 0 {
		d.resultDB.Unclaim(actions.Unclaim)
	}
	if len(actions.Claim) > 0 {
		d.calls.Go(func() { d.claim(ctx, actions.Claim) })
	}
	if len(actions.Commit) > 0 {
		d.due = append(d.due, actions.Commit...)
		clock.Wake(d.dueNews)
	}
	d.publish(
		&summary{d.table.Counts(), d.table.Stalled(), keeperState.Ledger, d.site.MissedStores(), keeperState.Load},
	)
}

func (d *Dispatcher) keeperState() dispatch.KeeperState {
	self, keepers := d.node.Self, d.site.Keepers()
	return dispatch.KeeperState{
		Site:    d.node.Config.Now().SiteNumber(self.Location),
		Keeper:  slices.IndexFunc(keepers, func(k *cluster.Node) bool { return k.Name == self.Name }),
		Keepers: len(keepers),
		Urgent:  d.site.Urgent(),
		Load:    d.runToLoad(),
		Votes:   d.site.Votes(),
		Reports: d.site.Reports(),
		Ledger:  d.resultDB.Problem() == nil,

		Repairing: d.repairing.Load(),
	}
}

// refresh tells the table of every series of outputs that a change bears on.
func (d *Dispatcher) refresh(ctx context.Context, now time.Time, s frame.Series) {
	switch {
	case s.File():
		for _, run := range slices.Sorted(maps.Keys(d.lacking)) {
			delete(d.lacking, run)
			d.refresh(ctx, now, frame.Series{Run: run})
		}
	case s.Stream == "":
		streams := d.site.Streams(s.Run)
		for _, s.Stream = range streams {
			d.refresh(ctx, now, s)
		}
		for _, p := range d.resultDB.Passes(s.Run) {
			if p.Gathers() && (s.Raw() || s.Pass == p.Name) {
				for _, s.Stream = range d.plan(p.Run, p.Name).GroupNames(streams) {
					d.outputsChanged(now, s.InPass(p.Name))
				}
			}
		}
	case s.Raw():
		passes := d.resultDB.Passes(s.Run)
		for _, p := range passes {
			if !p.Gathers() { // the keeper says when the tasks of those change
				d.table.Changed(now, s.InPass(p.Name))
			}
		}
		if !slices.ContainsFunc(passes, isPrompt) && !d.beginning[s.Run] && !d.site.Readable(s).Empty() {
			d.beginning[s.Run] = true
			d.calls.Go(func() { d.beginPrompt(ctx, s.Run) })
		}
	case s.Stream != frame.PackStream:
		d.outputsChanged(now, s)
	}
}

// outputsChanged tells the table of a series of outputs, and of those whose suspect failures it may take up.
func (d *Dispatcher) outputsChanged(now time.Time, s frame.Series) {
	for ; s.Pass != ""; s.Pass = d.pass(s.Run, s.Pass).Redoes {
		d.table.Changed(now, s)
	}
}

func isPrompt(p results.Pass) bool { return p.Name == frame.Prompt }

func (d *Dispatcher) pass(run uint64, name string) results.Pass {
	p, _ := d.resultDB.Pass(run, name)
	return p
}

func (d *Dispatcher) plan(run uint64, name string) task.Plan {
	return task.NewPlan(d.pass(run, name), func(input string) results.Pass { return d.pass(run, input) })
}

// facts gathers what the stores and the ledger say of a series of outputs.
func (d *Dispatcher) facts(s frame.Series) (f dispatch.Facts) {
	p := d.plan(s.Run, s.Pass)
	if p.Name == "" {
		return f
	}
	f.Program, f.Owner = p.Program, p.Owner
	switch {
	case p.Gathers():
		group := d.site.Group(s)
		f.Due, f.Scope = group.Ready, group.Scope
	case len(p.Frames) > 0 && d.site.Halts(s.Run, s.Pass) != "": // perhaps because they are too many to go through
	default:
		if isPrompt(p.Pass) { // before Due: a frame that arrives meanwhile must not be seen as neither
			f.Coming = d.site.Coming(s.InPass(""))
		}
		f.Due = p.Select(s.Stream, d.site.Readable(s.InPass("")))
	}
	d.keepToFiles(p.Pass, &f)
	control := d.resultDB.Control(s.Run, s.Pass)
	f.ProgramID, f.AcceptFailures, f.Halted = control.ProgramID, control.AcceptFailures, d.site.Halts(s.Run, s.Pass)
	if err := control.Halted(); err != nil {
		f.Halted = err.Error()
	}
	if p.Retry {
		f.Retries, f.AcceptFailures = p.Redoes, f.AcceptFailures || d.resultDB.Control(s.Run, p.Redoes).AcceptFailures
	}
	if f.Halted == "" {
		f.Suspect = d.resultDB.Suspects(s).Idle.Intersect(f.Due)
	}
	// Claims first: a commit ends a claim, and a frame must not be seen with neither.
	f.Mine, f.Others = d.resultDB.Claims(s)
	f.Done, f.Failed = d.resultDB.Done(s)
	return f
}

// publish replaces the summary, and logs how it differs from the last.
func (d *Dispatcher) publish(next *summary) {
	last := d.summary.Swap(next)
	for id, why := range next.stalled {
		if last.stalled[id] == "" {
			d.node.Log.Error("pass stalled", "run", id.Run, "pass", id.Name, "why", why)
		}
	}
	for id := range last.stalled {
		if next.stalled[id] == "" {
			d.node.Log.Info("pass no longer stalled", "run", id.Run, "pass", id.Name)
		}
	}
	if next.counts.Refused > 0 && last.counts.Refused == 0 {
		d.node.Log.Info("a worker offers more slots than the cluster file leaves it", "worker", next.counts.LastRefused.String())
	}
	if next.counts.Quarantined > last.counts.Quarantined {
		d.node.Log.Warn("worker quarantined: it failed on a frame that others process", "quarantined", next.counts.Quarantined)
	}
}

// Workers counts the workers that talk to this keeper.
func (d *Dispatcher) Workers() client.Workers {
	c := d.summary.Load().counts
	return client.Workers{Workers: c.Workers, Quarantined: c.Quarantined, Slots: c.Slots, Busy: c.Busy}
}

// Census counts this keeper's workers by the builds that they offer.
func (d *Dispatcher) Census() dispatch.Census {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.table.Census()
}

// Report is what this keeper tells the others of failures.
func (d *Dispatcher) Report() dispatch.Report {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.table.Report()
}

// Mended lists the passes whose suspect failures are worth a retry.
func (d *Dispatcher) Mended() []dispatch.PassID {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.table.Mended()
}

// Conduct says how this keeper's workers have lately treated their leases.
func (d *Dispatcher) Conduct() dispatch.Conduct {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.table.Conduct()
}

// Stalled says why a pass cannot go on, or is empty. A keeper without workers cannot tell.
func (d *Dispatcher) Stalled(run uint64, pass string) string {
	return d.summary.Load().stalled[dispatch.PassID{Run: run, Name: pass}]
}

// Attempts lists the attempts at a frame that this keeper remembers, and says
// what its result is waiting for. Unlike the dispatcher's other methods, it calls the Site.
func (d *Dispatcher) Attempts(key frame.Key) (attempts []client.Attempt, waiting string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.table.Story(key)
}
