package ledger

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/ledger/guard"
	"github.com/halcyon-daq/butterfly/internal/node"
)

const (
	eagerSurveyEvery = 100 * time.Millisecond // until the member is current
	surveyEvery      = time.Second
	idleSurveyEvery  = 5 * time.Second // while the lead is where it belongs
	// steadySurveys is how many in a row must name the same successor, so that a readout
	// that comes and goes does not take the lead with it each time.
	steadySurveys = 2
)

// running is etcd once it has started.
type running struct {
	server *etcdserver.EtcdServer
	raft   *guardedNode
}

// run returns when ctx ends or etcd fails.
func (m *member) run(ctx context.Context) error {
	if err := checkVersion(m.node.Self.Dir); err != nil {
		return err
	}
	if err := awaitRoom(ctx, m.node); err != nil {
		return err
	}
	if err := m.awaitOwnName(ctx); err != nil {
		return err
	}
	fatal := make(chan error, 1)
	e, err := m.open(ctx, fatal)
	switch {
	case err == nil:
	case errors.Is(err, io.ErrUnexpectedEOF): // a record is cut short, and it is not the last, which etcd repairs
		return etcdFailure{damaged(err)}
	case whySetAside(err) != "", isFull(err), isFull(probeRoom(m.node.Self.Dir)): // etcd keeps only the text of some errors
		return etcdFailure{err}
	default:
		return fmt.Errorf("etcd cannot start, and its data stays where it is: %w", err)
	}
	e.server.Start()
	m.etcd.Store(e)
	closePorts, err := m.openPorts(ctx, e.server)
	if err != nil {
		return err
	}
	defer closePorts()
	for _, watch := range []func(context.Context, *running) error{m.watch, m.watchDisk, m.deputize} {
		go func() {
			if err := watch(ctx, e); err != nil {
				fatal <- err
			}
		}()
	}
	select {
	case err := <-fatal:
		e.raft.Node.Stop() // or a leader that cannot write would go on sending heartbeats
		return etcdFailure{err}
	case <-e.server.StopNotify():
		return etcdFailure{errors.New("etcd stopped")}
	case <-ctx.Done():
		e.stop()
		return nil
	}
}

// open leaves the work to a goroutine that etcd's logger may stop for good.
func (m *member) open(ctx context.Context, fatal chan error) (*running, error) {
	opened := make(chan *running, 1)
	go func() {
		server, raft, err := openEtcd(ctx, m.node, etcdLogger(m.node.Log, fatal))
		if err != nil {
			fatal <- err
			return
		}
		opened <- &running{server, raft}
	}()
	select {
	case e := <-opened:
		return e, nil
	case err := <-fatal:
		return nil, err
	}
}

// openEtcd reads the member's data into a guarded server that has not started.
func openEtcd(ctx context.Context, n *node.Node, log *zap.Logger) (server *etcdserver.EtcdServer, raft *guardedNode, err error) {
	defer recoverAs(&err) // etcd panics at much that it finds wrong with its data
	databases, err := checkData(dataDir(n.Self))
	if err != nil {
		return nil, nil, err
	}
	for _, path := range databases {
		if err := shrink(path); err != nil {
			n.Log.Warn("cannot shrink the database, and will use it as it is", "error", err)
		}
		if err := removeChecksum(path); err != nil {
			return nil, nil, err
		}
	}
	if server, err = etcdserver.NewServer(etcdConfig(n, log)); err != nil {
		return nil, nil, err
	}
	if err := checkMembers(server); err != nil {
		if isReplaced(ctx, n, server) {
			return nil, nil, errReplaced
		}
		return nil, nil, fmt.Errorf("%w. If it has been restored since, start this member again once most of the others serve", err)
	}
	raft, err = patchEtcd(n, server)
	return server, raft, err
}

// checkMembers refuses a cluster file that lists other members than the data does.
// The guard counts by the file and raft by the data, so they must be the same.
func checkMembers(server *etcdserver.EtcdServer) error {
	stored, listed := server.Cluster().Members(), server.Cfg.InitialPeerURLsMap
	for _, member := range stored {
		if !slices.Equal(member.PeerURLs, listed[member.Name].StringSlice()) {
			return fmt.Errorf("the ledger was created with %s at %v: its members and their etcd_peer cannot change", member.Name, member.PeerURLs)
		}
	}
	// A member that crashed in its first moments has yet to store the list.
	if len(stored) != len(listed) && server.Cluster().Version() != nil {
		return fmt.Errorf("the ledger was created with %d members, and cannot have %d: docs/operations.md says how to grow it", len(stored), len(listed))
	}
	return nil
}

// isReplaced asks the listed members whether the data of a server that cannot be started is from before a restore.
func isReplaced(ctx context.Context, n *node.Node, server *etcdserver.EtcdServer) bool {
	state, last, err := stored(storageOf(server))
	if err != nil {
		return false
	}
	g := guard.New(nil, state, last, time.Now())
	for range 3 { // on a busy machine, one survey can miss most members
		if g.Replaced(forGuard(survey(ctx, n.Client, n.Config.Select("", cluster.Ledger), question{}, func(report) bool { return false }))) {
			return true
		}
	}
	return false
}

func (m *member) openPorts(ctx context.Context, server *etcdserver.EtcdServer) (closePorts func(), err error) {
	peerPort, err := listen(ctx, m.node, m.node.Self.EtcdPeer, "http/1.1", cluster.Ledger)
	if err != nil {
		return nil, err
	}
	clientPort, err := listen(ctx, m.node, m.node.Self.EtcdClient, "h2", cluster.Ledger, cluster.Keeper)
	if err != nil {
		peerPort.Close()
		return nil, err
	}
	peers := &http.Server{
		Handler:           etcdhttp.NewPeerHandler(server.Logger(), server),
		ReadHeaderTimeout: handshakeTimeout,
		ErrorLog:          log.New(io.Discard, "", 0),
	}
	clients := v3rpc.Server(server, nil, nil, grpc.StaticStreamWindowSize(window), grpc.StaticConnWindowSize(window))
	go peers.Serve(peerPort)     //nolint:errcheck // ends when closed
	go clients.Serve(clientPort) //nolint:errcheck // likewise
	return func() {
		peers.Close()
		clients.Stop()
	}, nil
}

// stop hands over the lead if that is quick. Everything is durable already, so it need not wait for more.
func (e *running) stop() {
	within := func(limit time.Duration, f func()) {
		ctx, done := context.WithTimeout(context.Background(), limit)
		go func() {
			defer done()
			f()
		}()
		<-ctx.Done()
	}
	within(500*time.Millisecond, func() { _ = e.server.TryTransferLeadershipOnShutdown() })
	within(2*time.Second, e.server.HardStop)
}

// watch surveys the members for as long as this one lives: first for the guard,
// then to keep the lead at the readout and to notice if its own data has rotted.
func (m *member) watch(ctx context.Context, e *running) error {
	var (
		fence             uint64
		successor, steady int
		said              string
	)
	for pause := guard.Quiet; clock.Sleep(ctx, pause); {
		began := time.Now()
		reports := survey(ctx, m.node.Client, m.members, question{Fence: fence}, func(report) bool { return false })
		if own := reports[m.self]; own != nil && own.Life != m.life {
			return errNamesake
		}
		if mostlyChecked(reports) {
			m.checked.Store(true)
		}
		var replaced bool
		if fence, replaced = e.raft.learn(forGuard(reports), began); replaced {
			return errReplaced
		}
		m.noteSilent(reports)
		m.majorityLost.Store(forGuard(reports).MajorityLost())
		if outvoted(reports, m.self) {
			return fmt.Errorf("%w: its keys differ from the majority's", errDamaged)
		}

		if next := chooseSuccessor(m.members, reports, m.self); next != successor {
			successor, steady = next, 0
		}
		steady++
		if successor != nobody && steady%steadySurveys == 0 {
			m.handOver(ctx, e, m.members[successor])
		}

		r := m.report()
		if state := fmt.Sprint(r.Current, r.Serving, r.Leads, r.MajorityLost, *m.silent.Load()); state != said && ctx.Err() == nil {
			said = state
			m.node.Log.Info("ledger member", "current", r.Current, "serving", r.Serving, "leads", r.Leads, "term", guard.Elections(r.Term), "problem", r.problem(), "silent", *m.silent.Load())
		}
		switch {
		case !r.Current:
			pause = eagerSurveyEvery
		case r.Serving && readoutLeads(m.members, reports):
			pause = idleSurveyEvery
		default:
			pause = surveyEvery
		}
	}
	return nil
}

// watchDisk tries the disk whenever the log has stood still for a while. Otherwise an
// idle member with a dead disk would pass for sound, and could lead, until the next commit.
func (m *member) watchDisk(ctx context.Context, e *running) error {
	var last guard.Position
	for clock.Sleep(ctx, surveyEvery) {
		if now := e.raft.report().Last; now != last {
			last = now
			continue
		}
		if err := e.raft.probe(m.node.Self.Dir); err != nil && !isFull(err) {
			return fmt.Errorf("the disk has failed: %w", err)
		}
	}
	return nil
}

func (m *member) noteSilent(reports []*report) {
	var silent []string
	for i, r := range reports {
		if r == nil {
			silent = append(silent, m.members[i].Name)
		}
	}
	m.silent.Store(&silent)
}

func (m *member) handOver(ctx context.Context, e *running, successor *cluster.Node) {
	for _, member := range e.server.Cluster().Members() {
		if member.Name == successor.Name {
			m.node.Log.Info("handing the lead to the readout", "to", successor.Name)
			e.raft.TransferLeadership(ctx, uint64(e.server.MemberID()), uint64(member.ID))
		}
	}
}
