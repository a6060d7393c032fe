package clustermap

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/halcyon-daq/butterfly/internal/auth"
	"github.com/halcyon-daq/butterfly/internal/cluster"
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

	taking sync.Mutex
	state  atomic.Pointer[state]
}

type state struct {
	*Map
	edited   bool
	replaced chan struct{}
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
	shared, err := h.Own.ParseBeside(m.File)
	if err != nil {
		return fmt.Errorf("the map of epoch %d cannot be read: %w", m.Epoch, err)
	}
	next := &state{Map: m, edited: h.isEdited(m), replaced: make(chan struct{})}
	origin := cluster.Origin{Serial: m.Serial, EverTook: m.EverTook, Takes: h.streams(m, shared)}
	config := h.Own.Under(shared, origin, h.self)
	if next.edited {
		config.TakeEdits(h.Own)
	}
	if h.self.Role == cluster.Worker {
		config.Programs = h.programs(next, shared)
	}
	h.identity.Cluster.Set(config)
	h.state.Store(next)
	close(old.replaced)
	h.announce(next, shared)
	return nil
}

func (h *Holder) isEdited(m *Map) bool {
	overruled := m.Applied > 0 && h.Own.Written().UnixMicro() <= m.Applied
	return !overruled && !slices.Contains(m.Digests, h.OwnDigest())
}

// programs are those that a worker runs: the last that the authority signed, unless its own file's are newer.
func (h *Holder) programs(s *state, shared *cluster.Config) map[string]cluster.Program {
	if s.Signature == nil || s.edited || h.OwnSettings().SamePrograms(shared.Settings()) {
		return h.Own.Programs
	}
	signed, err := h.Own.ParseBeside(s.Signed())
	if err == nil {
		err = h.identity.CheckFile(s.Signed(), s.Signature)
	}
	if err != nil || signed.Name != h.Own.Name {
		h.log.Error("the map's programs are not signed for this cluster; running those of this worker's own file",
			"error", err)
		return h.Own.Programs
	}
	return signed.Programs
}

func (h *Holder) announce(s *state, shared *cluster.Config) {
	const cure = "run `butterfly cluster apply` with its file"
	switch {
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
