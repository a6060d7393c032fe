// Package ledger is the role through which the two sites agree on results. It is etcd, with members
// in all three locations, so that any two locations make a majority.
//
// Run is one member. It checks its files before etcd opens them (damage.go), and changes etcd in
// three ways (patch.go). Package guard makes it safe for a member to come back with an empty or old
// disk. Checksums find damage to the database (checksum.go, rot.go). Connections between members
// notice a cut quickly (peers.go). Members survey one another, and keep the leader at the readout.
//
// Dial is how a keeper reaches the members. It keeps one connection, to the best of them.
// docs/ledger.md has the reasoning.
package ledger

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/ledger/guard"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

var errStarting = errors.New("etcd has not started: it is reading its data, or waiting for room on the disk")

// Run is the ledger role. etcd cannot go on after a failed write or be opened
// twice in one process, so when it fails, Run replaces the process with a new
// copy of itself, under the same process ID.
func Run(ctx context.Context, n *node.Node) error {
	members := n.Config.Select("", cluster.Ledger)
	m := &member{node: n, members: members, self: slices.Index(members, n.Self), life: rand.Uint64()}
	m.expose()

	ctx, cancel := context.WithCancel(ctx)
	served := make(chan error, 1)
	go func() {
		served <- n.Serve(ctx, m.problem)
		cancel()
	}()
	err := m.run(ctx)
	stopping := ctx.Err() != nil
	cancel()
	if serveErr := <-served; stopping {
		return serveErr
	}
	if _, ok := errors.AsType[etcdFailure](err); !ok {
		return err
	}
	return restart(n, err)
}

// An etcdFailure is cured by starting again, unlike, say, a port that is taken.
type etcdFailure struct{ error }

func (f etcdFailure) Unwrap() error { return f.error }

func restart(n *node.Node, cause error) error {
	n.Log.Error("etcd failed; starting again", "error", cause)
	time.Sleep(time.Second) // a failure that repeats must not spin
	if why := whySetAside(cause); why != "" {
		aside, err := setAside(dataDir(n.Self), why)
		if err != nil {
			return fmt.Errorf("%w, and cannot be set aside: %w", cause, err)
		}
		n.Log.Error("the "+why+" data was set aside; this member starts blank", "path", aside)
	}
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(binary, os.Args, os.Environ())
}

// A member is one life of a ledger node.
type member struct {
	node    *node.Node
	members []*cluster.Node
	self    int
	life    uint64

	etcd         atomic.Pointer[running]  // nil until etcd has started
	silent       atomic.Pointer[[]string] // who did not answer the last survey
	majorityLost atomic.Bool              // by that survey
	checked      atomic.Bool              // see checked.go
}

func (m *member) expose() {
	m.silent.Store(new([]string))
	askMember.Serve(m.node.Server, m.answer)
	gauge := func(name, help string, value func(report) float64) {
		opts := prometheus.GaugeOpts{Name: "butterfly_ledger_" + name, Help: help}
		m.node.Metrics.MustRegister(prometheus.NewGaugeFunc(opts, func() float64 { return value(m.report()) }))
	}
	one := map[bool]float64{true: 1}
	gauge("is_leader", "1 if this member leads.", func(r report) float64 { return one[r.Leads] })
	gauge("is_current", "1 once this member is known to have forgotten nothing.", func(r report) float64 { return one[r.Current] })
	gauge("is_serving", "1 if this member is current and in touch with a leader.", func(r report) float64 { return one[r.Serving] })
	gauge("term", "This member's raft term, counted from the ledger's founding.", func(r report) float64 { return float64(guard.Elections(r.Term)) })
	gauge("members_heard", "Members that answered this one's last survey, itself included.", func(r report) float64 { return float64(r.Reach) })
	gauge("size_bytes", "The size of this member's database file.", func(report) float64 {
		if e := m.etcd.Load(); e != nil {
			return float64(e.server.Backend().Size())
		}
		return 0
	})
}

func (m *member) answer(ctx context.Context, from wire.Peer, q question) (report, error) {
	e := m.etcd.Load()
	if e == nil {
		return report{}, wire.Errorf(http.StatusServiceUnavailable, "%w", errStarting)
	}
	if from.Role != cluster.Ledger {
		if q.ClusterIsNew {
			e.raft.hearClusterIsNew()
		}
		m.hearChecked(q.Checked)
		return m.report(), nil // at once: when all disks are slow, a keeper should keep its member
	}
	r, err := e.raft.answer(ctx, q.Fence)
	return m.complete(e, r), err
}

func (m *member) report() report {
	e := m.etcd.Load()
	if e == nil {
		return report{}
	}
	return m.complete(e, e.raft.report())
}

// complete adds to a report what raft does not know.
func (m *member) complete(e *running, r report) report {
	r.Life, r.Applied = m.life, e.server.AppliedIndex()
	r.MajorityLost, r.Checked = m.majorityLost.Load(), r.Current && m.checked.Load()
	r.Reach = len(m.members) - len(*m.silent.Load())
	if hashes := e.server.KV().HashStorage().Hashes(); len(hashes) > 0 {
		h := hashes[len(hashes)-1]
		r.Digest = digest{From: h.CompactRevision, To: h.Revision, Sum: h.Hash}
	}
	return r
}

// problem is nil once the member is current and has a leader.
func (m *member) problem() error {
	if m.etcd.Load() == nil {
		return errStarting
	}
	if why := m.report().problem(); why != "" {
		return fmt.Errorf("this member %s; silent members: %v", why, *m.silent.Load())
	}
	return nil
}
