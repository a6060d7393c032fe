package clustermap

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// A Holder has the newest map that one node has heard of, and keeps the node's cluster.Live in step with it.
// Until it has a map, the node goes by its own file.
type Holder struct {
	// Own is the node's own file, as it was when the node started.
	Own *cluster.Config
	// OwnSettings are those of Own.
	OwnSettings func() cluster.Settings
	// OwnDigest is their digest.
	OwnDigest func() string

	self     *cluster.Node
	identity *auth.Identity
	log      *slog.Logger

	takesAlone     []string // see alone.go
	clusterHasNone atomic.Bool
	started        atomic.Bool
	inLedger       atomic.Pointer[Map]

	taking   sync.Mutex
	restored bool // a saved Memory has been taken up
	state    atomic.Pointer[state]
}

type state struct {
	*Map
	Memory
	shared      *cluster.Config // the map's file
	unwarranted string
	missigned   bool
	edited      bool
	replaced    chan struct{}
}

// NewHolder makes the Holder of the node self.
func NewHolder(own *cluster.Config, self *cluster.Node, identity *auth.Identity, log *slog.Logger) *Holder {
	h := &Holder{Own: own, OwnSettings: sync.OnceValue(own.Settings), self: self, identity: identity, log: log}
	h.OwnDigest = sync.OnceValue(func() string { return h.OwnSettings().Digest() })
	if self.Role == cluster.Buffer {
		h.takesAlone = identity.Streams()
	}
	h.state.Store(&state{Map: &Map{}, edited: true, replaced: make(chan struct{})})
	return h
}

// Current returns the map, and a channel that is closed once there is a newer one. The first is the zero Map.
func (h *Holder) Current() (*Map, <-chan struct{}) {
	s := h.state.Load()
	return s.Map, s.replaced
}

// Memory returns the map, and what the node must save with it.
func (h *Holder) Memory() (*Map, Memory) {
	s := h.state.Load()
	return s.Map, s.Memory
}

// Started notes that the node has asked for the maps that it had missed. Any further `apply` is later than its file.
func (h *Holder) Started() { h.started.Store(true) }

// SeenInLedger notes the map that a keeper's ledger has.
func (h *Holder) SeenInLedger(m *Map) { h.inLedger.Store(m) }

// Confirms reports whether a map is of the same founding as the ledger's.
func (h *Holder) Confirms(m *Map) bool {
	seen := h.inLedger.Load()
	return seen != nil && seen.Epoch > 0 && seen.Founded == m.Founded
}

// Edited reports whether the node's own file has changes that no map has had, and no later `apply` has overruled.
func (h *Holder) Edited() bool { return h.state.Load().edited }

// streams lists those that the node, if it is a buffer, takes under a map. Until it stops or is removed, it goes on
// taking a stream that has been moved away, so that a sender which knows nothing of the move is refused no frame.
// But one that was restarted for the move takes only what its own file says.
func (h *Holder) streams(m *Map, shared *cluster.Config) []string {
	if h.self.Role != cluster.Buffer || !shared.Lists(h.self) {
		return nil
	}
	streams := shared.Takers().StreamsOf(h.self.Name)
	if m.Applied == m.Serial || !m.Has(h.OwnDigest()) {
		streams = append(streams, h.identity.Cluster.Now().Origin().Takes...)
	}
	return slices.Compact(slices.Sorted(slices.Values(streams)))
}

// Take makes a map the node's own, unless the node has a newer one. The caller must know that keepers made the map.
func (h *Holder) Take(m *Map) error {
	h.taking.Lock()
	defer h.taking.Unlock()
	old := h.state.Load()
	if m == nil || m.Serial <= old.Serial {
		return nil
	}
	if err := h.Check(m); err != nil {
		return err
	}
	memory := old.Memory
	if h.started.Load() && old.Serial > 0 && m.Epoch > old.Epoch && m.Applied > old.Applied {
		memory.Spent = h.OwnDigest()
	}
	return h.goBy(m, memory)
}

// Restore is Take for what the node has saved. An earlier release saved no Memory, and trusted its map.
func (h *Holder) Restore(m *Map, memory *Memory) error {
	h.taking.Lock()
	defer h.taking.Unlock()
	if saved, err := h.Own.ParseBeside(m.File); err == nil && saved.Name != h.Own.Name {
		return fmt.Errorf("the saved map is that of a cluster named %s", saved.Name)
	}
	if memory == nil {
		memory = &Memory{Trusted: m.File}
	}
	first := !h.restored
	h.restored = true
	switch old := h.state.Load(); {
	case old.Serial > 0 && m.Founded != old.Founded && !first:
		return errors.New("the saved map is from another founding of the cluster")
	case m.Serial > old.Serial, m.Founded != old.Founded: // a keeper whose ledger confirms the other sends it again
		return h.goBy(m, *memory)
	// A store or a buffer asks others before it opens its disks, and so has judged their map with no memory.
	case old.edited && memory.Spent == h.OwnDigest(), memory.Number > old.Number,
		memory.Number == old.Number && (first || old.unwarranted != ""):
		return h.goBy(old.Map, *memory)
	}
	return nil
}

func (h *Holder) goBy(m *Map, memory Memory) error {
	shared, err := h.Own.ParseBeside(m.File)
	if err != nil {
		return fmt.Errorf("the map of epoch %d cannot be read: %w", m.Epoch, err)
	}
	next := &state{Map: m, Memory: memory, shared: shared, replaced: make(chan struct{})}
	origin := cluster.Origin{Serial: m.Serial, Epoch: m.Epoch, EverTook: m.EverTook, BufferLeft: m.BufferLeft}
	origin.Takes, origin.Held = h.streams(m, shared), m.heldOf(shared)
	origin.Vouched = h.vouchedKeepers(m, shared)
	var safeguards *cluster.Config
	if h.self.Role == cluster.Keeper || h.self.Role == cluster.Store {
		safeguards = h.judge(next)
	}
	origin.Unwarranted = next.unwarranted != ""
	config := h.Own.Under(shared, origin, h.self)
	if safeguards != nil {
		config.TakeSafeguards(safeguards)
	}
	if _, err := h.signedFile(m); m.Signature != nil {
		next.missigned = err != nil
	}
	if slices.Contains(m.Digests, h.OwnDigest()) {
		next.Spent = h.OwnDigest()
	}
	// A file that looks older than the last `apply` is reported all the same, since a clock may have been wrong.
	if next.edited = next.Spent != h.OwnDigest(); next.edited && !h.Own.WrittenBefore(m.Applied) {
		config.TakeEdits(h.Own)
	}
	if h.self.Role == cluster.Worker {
		config.Programs = h.programs(next)
	}
	h.identity.Cluster.Set(config)
	close(h.state.Swap(next).replaced)
	h.announce(next, shared)
	return nil
}

// programs are those that a worker runs: the last that the authority signed, unless the map has those of its own file.
func (h *Holder) programs(s *state) map[string]cluster.Program {
	if s.Signature == nil || h.OwnSettings().SamePrograms(s.shared.Settings()) {
		return h.Own.Programs
	}
	signed, err := h.signedFile(s.Map)
	if err != nil {
		h.log.Error("the map's programs are not signed for this cluster; running only those that this worker's own "+
			"file has too", "error", err)
		agreed, settings := maps.Clone(h.Own.Programs), s.shared.Settings()
		maps.DeleteFunc(agreed, func(name string, _ cluster.Program) bool {
			return !h.OwnSettings().SameProgram(settings, name)
		})
		return agreed
	}
	return signed.Programs
}

func (h *Holder) announce(s *state, shared *cluster.Config) {
	const cure = "run `butterfly cluster apply` with its file"
	switch {
	case s.unwarranted != "":
		h.log.Error("the cluster's map could destroy data, and no admin has vouched for it; keeping the safeguards",
			"epoch", s.Epoch, "it", s.unwarranted)
	case h.self.Role != cluster.Ledger && !shared.Lists(h.self):
		h.log.Warn("the cluster's map does not list this node, so it is given nothing; to add it, "+cure,
			"epoch", s.Epoch)
	case s.edited:
		h.log.Warn("this node's file has changes that the cluster's map lacks; to make them, "+cure,
			"epoch", s.Epoch, "changes", shared.Settings().Changes(h.OwnSettings()))
	default:
		h.log.Info("going by the cluster's map", "epoch", s.Epoch, "own_file_is_older", !s.Has(h.OwnDigest()))
	}
}
