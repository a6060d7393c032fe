package guard

import (
	"fmt"
	"io"
	"log"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const step = 100 * time.Millisecond

// A world is real raft nodes behind real guards, on simulated disks and links, in simulated time.
type world struct {
	rng       *rand.Rand
	lots      *rand.Rand // for foundings
	spareLots *rand.Rand // for those of any member but the first
	restores  int
	now       time.Time
	guarded   bool
	locations []string
	members   []*member
	links     [][]link // from, to

	leaders   map[uint64]*life // by term
	committed []*raftpb.Entry  // by index
	proposed  int
}

// A link that is held delivers everything later, however late that is.
type link struct {
	held, cut bool
	queue     []func()
}

type disk struct {
	state    *raftpb.HardState
	entries  []*raftpb.Entry
	restores int // how many there had been when it was new
}

type member struct {
	*life // nil while down
	id    int
	disk  disk
	past  []disk
	// forgetful is true from the loss of its disk until it is current again.
	forgetful bool
}

type life struct {
	raft    *raft.RawNode
	storage *raft.MemoryStorage
	guard   *Guard
	survey  Survey // in progress
	began   time.Time
}

// A violation ends a run. So does any panic of raft's own.
type violation string

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func newWorld(seed uint64, perLocation int, guarded bool) *world {
	w := &world{
		rng: rand.New(rand.NewPCG(seed, 0)), lots: rand.New(rand.NewPCG(seed, 1)), now: time.Unix(0, 0), guarded: guarded,
		spareLots: rand.New(rand.NewPCG(seed, 2)),
		leaders:   map[uint64]*life{}, committed: make([]*raftpb.Entry, 2),
	}
	for _, location := range []string{"readout", "ridgeway", "corbel"} {
		for range perLocation {
			w.locations = append(w.locations, location)
			w.members = append(w.members, &member{id: len(w.members)})
			w.links = append(w.links, make([]link, 3*perLocation))
		}
	}
	for _, m := range w.members {
		w.start(m)
	}
	return w
}

func (w *world) start(m *member) {
	if m.life != nil {
		return
	}
	var voters []uint64
	for i := range w.members {
		voters = append(voters, uint64(i+1))
	}
	one := uint64(1)
	storage := raft.NewMemoryStorage()
	must(storage.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Term: &one, Index: &one, ConfState: &raftpb.ConfState{Voters: voters}}}))
	if m.disk.state == nil {
		m.disk.state, m.disk.restores = &raftpb.HardState{Term: &one, Commit: &one}, w.restores
	}
	must(storage.SetHardState(m.disk.state))
	must(storage.Append(m.disk.entries))
	node, err := raft.NewRawNode(&raft.Config{
		ID: uint64(m.id + 1), Storage: storage, PreVote: true, MaxSizePerMsg: 200, MaxInflightMsgs: 8,
		// Raft draws its timeouts from a global source, so the world decides who campaigns.
		// Without CheckQuorum, old leaders linger and anybody may be voted for at any time.
		HeartbeatTick: 1, ElectionTick: math.MaxInt32,
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	must(err)
	last := Position{1, 1}
	if n := len(m.disk.entries); n > 0 {
		last = Position{m.disk.entries[n-1].GetTerm(), m.disk.entries[n-1].GetIndex()}
	}
	m.life = &life{raft: node, storage: storage, guard: New(w.locations, m.disk.state, last, w.now)}
	lots := w.lots
	if m.id > 0 {
		lots = w.spareLots
	}
	m.guard.MayFound(m.id, lots.Uint32())
}

// restore is the operator, who stops every member and takes its disk away. Those disks may come back.
func (w *world) restore() {
	for _, m := range w.members {
		m.life, m.past, m.disk, m.forgetful = nil, append(m.past, m.disk), disk{}, false
	}
	w.eachLink(w.members, w.members, func(l *link) { l.queue = nil })
	w.restores++
	w.leaders, w.committed = map[uint64]*life{}, make([]*raftpb.Entry, 2)
}

// forget gives a member an old disk or an empty one, unless another location is still forgetful.
func (w *world) forget(m *member) {
	for _, other := range w.members {
		if other.forgetful && w.locations[other.id] != w.locations[m.id] {
			return
		}
	}
	m.life, m.disk, m.forgetful = nil, disk{}, true
	if len(m.past) > 0 && w.rng.IntN(3) > 0 {
		m.disk = m.past[max(0, len(m.past)-1-w.rng.IntN(8))]
	}
}

func (w *world) send(from, to *member, deliver func()) {
	if l := &w.links[from.id][to.id]; !l.cut {
		l.queue = append(l.queue, func() {
			if to.life != nil {
				deliver()
				w.drain(to)
			}
		})
	}
}

// receive is what guardedNode.Step does.
func (w *world) receive(m *member, msg *raftpb.Message) {
	switch {
	case w.guarded && !m.guard.Admit(msg, w.now):
	case Forgotten(msg, m.raft.Status):
		for _, change := range Reset(msg.GetFrom()) {
			m.raft.ApplyConfChange(change)
		}
	default:
		_ = m.raft.Step(msg) // a proposal may be dropped
	}
}

// drain stores and sends what raft has ready, and judges it.
func (w *world) drain(m *member) {
	for m.raft.HasReady() {
		rd := m.raft.Ready()
		m.guard.Observe(rd, w.now)
		if !raft.IsEmptyHardState(rd.HardState) {
			m.disk.state = rd.HardState
		}
		if len(rd.Entries) > 0 {
			must(m.storage.Append(rd.Entries))
			m.disk.entries = slices.Concat(m.disk.entries[:rd.Entries[0].GetIndex()-2], rd.Entries)
		}
		w.judge(m, rd)
		for _, msg := range rd.Messages {
			to := w.members[msg.GetTo()-1]
			w.send(m, to, func() { w.receive(to, msg) })
		}
		m.raft.Advance(rd)
	}
	if m.guard.Report().Current {
		m.forgetful = false
	}
}

func (w *world) judge(m *member, rd raft.Ready) {
	if m.disk.restores < w.restores && !m.guard.vouched {
		return // it reads its own old log again, and nobody hears of that
	}
	if r := m.guard.Report(); r.Leads {
		if first := w.leaders[r.Term]; first != nil && first != m.life {
			panic(violation(fmt.Sprintf("two leaders in term %d", r.Term)))
		}
		w.leaders[r.Term] = m.life
	}
	for _, e := range rd.CommittedEntries {
		if e.GetIndex() == uint64(len(w.committed)) {
			w.committed = append(w.committed, e)
		}
		if first := w.committed[e.GetIndex()]; first.GetTerm() != e.GetTerm() || string(first.GetData()) != string(e.GetData()) {
			panic(violation(fmt.Sprintf("entry %d was committed twice, differently", e.GetIndex())))
		}
	}
}

// poll ends a member's survey when all have answered or its time is up, and begins the next.
func (w *world) poll(m *member) {
	if m.survey != nil {
		if slices.Contains(m.survey, nil) && w.now.Sub(m.began) < 5*step {
			return
		}
		m.guard.Learn(m.survey, m.began, w.now)
		if m.guard.Replaced(m.survey) {
			m.life, m.disk = nil, disk{}
			w.start(m)
			return
		}
		m.survey = nil
	}
	if m.guard.Report().Current && m.guard.Report().HasLeader {
		return
	}
	survey, fence := make(Survey, len(w.members)), m.guard.Fence()
	m.survey, m.began = survey, w.now
	for _, other := range w.members {
		w.send(m, other, func() {
			if raise := other.guard.Raise(fence); raise != nil {
				must(other.raft.Step(raise))
				w.drain(other)
			}
			report := other.guard.Report()
			w.send(other, m, func() { survey[other.id] = &report })
		})
	}
}

func (w *world) tick() {
	w.now = w.now.Add(step)
	for _, m := range w.members {
		if m.life == nil {
			continue
		}
		m.raft.Tick()
		if m.guard.Report().Leads && w.rng.IntN(3) == 0 {
			w.proposed++
			_ = m.raft.Propose(fmt.Append(nil, w.proposed)) // refused during a transfer
		}
		w.poll(m)
		w.drain(m)
	}
	for _, i := range w.rng.Perm(len(w.links) * len(w.links)) {
		if l := &w.links[i/len(w.links)][i%len(w.links)]; !l.held {
			queue := l.queue
			l.queue = nil
			for _, deliver := range queue {
				deliver()
			}
		}
	}
}
