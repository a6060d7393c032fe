// Package gossip spreads the list of revoked credentials and the cluster's map to every node, keeps
// them on the nodes' disks, and serves `butterfly revoke`.
//
// The list only grows, and maps are in order, so spreading them needs no ledger: two nodes that talk end up with the
// union of their lists, and the newer map. Each keeper keeps a call open to every node but the workers, each worker to
// its site's keepers, and each buffer to all keepers. A node believes a keeper, and whatever two other machines
// that it has called agree on. So nobody ever believes a worker. A revocation needs an admin's signature besides.
package gossip

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/config/clustermap"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

const (
	// hold is how long an exchange stays unanswered while there is no news.
	hold = 30 * time.Second
	// answerWait is how long a node has to answer before it is passed over.
	answerWait = 2 * time.Second

	// A starting node asks every keeper, and a few nodes of each other role in each location.
	askedOfEachKind = 3
	// It goes on once it has two answers, because one may be the revoked node's own.
	enoughAnswers = 2
)

var exchange = wire.Method[request, answer]{
	Name:     "revocations",
	Unlisted: true,
	Callers:  []cluster.Role{cluster.Buffer, cluster.Store, cluster.Keeper, cluster.Ledger, cluster.Worker},
}

type request struct {
	// Known is the serials of the caller's orders. A keeper sends the Orders too.
	Known auth.Serials `cbor:"1,keyasint,omitempty"`
	// Wait holds the answer back until it would have news. Without it,
	// a keeper's list and map are on the node's disk by the time of the answer.
	Wait bool `cbor:"2,keyasint,omitempty"`
	// About asks a keeper for the newest serial that it knows under a name.
	About string `cbor:"3,keyasint,omitempty"`
	// MapSerial is that of the caller's map. A keeper sends the Map itself to a node that has said it has an older one.
	MapSerial int64           `cbor:"4,keyasint,omitempty"`
	Map       *clustermap.Map `cbor:"5,keyasint,omitempty"`
	// Confirmed says that the ledger's map is of the same founding as Map.
	Confirmed bool   `cbor:"6,keyasint,omitempty"`
	Orders    orders `cbor:"7,keyasint,omitempty"`
}

type answer struct {
	Newest int64 `cbor:"2,keyasint,omitempty"`
	// MapSerial is that of the node's map. The Map itself comes too if it is newer than the caller's.
	MapSerial int64           `cbor:"3,keyasint,omitempty"`
	Map       *clustermap.Map `cbor:"4,keyasint,omitempty"`
	Confirmed bool            `cbor:"5,keyasint,omitempty"` // as in a request
	News      orders          `cbor:"6,keyasint,omitempty"` // those that the caller lacks
	// Unsigned is the revocations of an earlier release that have no order yet. Only a keeper is told of them.
	Unsigned auth.Serials `cbor:"7,keyasint,omitempty"`
}

// A Service is one node's part in spreading revocations and maps.
type Service struct {
	config   *cluster.Live
	maps     *clustermap.Holder
	self     *cluster.Node
	identity *auth.Identity
	client   *wire.Client
	log      *slog.Logger
	complain rate.Sometimes

	mu          sync.Mutex
	files       []*file                           // one on each disk that is in service
	signed      orders                            // replaced, never changed
	heard       map[*cluster.Node]orders          // the last answer of each node that is no keeper
	heardMaps   map[*cluster.Node]*clustermap.Map // those that are not yet believed
	refusers    map[*cluster.Node]int64           // the serial of ours that each followed node last turned down
	unreached   map[*cluster.Node]bool            // the followed nodes whose last call failed
	refused     chan struct{}
	refusedOnce sync.Once

	// otherProtocol is the refusal that this node got at its start, until any node understands it.
	otherProtocol atomic.Pointer[error]
	membership    atomic.Pointer[func() bool] // see JudgeDisksBy
}

// New adds its handlers to the node's server.
func New(
	maps *clustermap.Holder, self *cluster.Node, identity *auth.Identity,
	client *wire.Client, server *wire.Server, log *slog.Logger,
) *Service {
	s := &Service{
		config: identity.Cluster, maps: maps, self: self, identity: identity, client: client, log: log,
		complain: rate.Sometimes{Interval: hold}, heardMaps: map[*cluster.Node]*clustermap.Map{},
		signed: orders{}, heard: map[*cluster.Node]orders{},
		refusers: map[*cluster.Node]int64{}, unreached: map[*cluster.Node]bool{}, refused: make(chan struct{}),
	}
	exchange.Serve(server, s.answer)
	if self.Role == cluster.Keeper {
		server.Public("GET /v1/revocations", auth.Admin, s.list)
		server.Public("POST /v1/revocations", auth.Admin, s.revoke)
		server.Public("GET /v1/revoked", auth.Write, s.isRevoked)
		server.TellOfRevoked = s.tellOfRevoked
	}
	return s
}

// CatchUp learns what the node's disk may have missed. Call it before the node listens or
// calls anybody: then every node that answers has caught up itself. A node that is alone
// goes on with what it has, since data must be taken whoever else is down.
func (s *Service) CatchUp(ctx context.Context, network wire.Network) {
	// A client of its own, because most of these connections are not needed again.
	client := wire.NewClient(s.identity, network)
	defer client.Close()
	defer s.maps.Started()
	ctx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	var reports []report
	held, _ := s.maps.Current()
	for reply := range ask(ctx, client, s.sample(), request{MapSerial: held.Serial}) {
		if reply.err == nil {
			sender := auth.Credential{Name: reply.from.Name, Serial: s.identity.Revocations.Newest(reply.from.Name)}
			reports = append(reports, report{reply.from, sender, s.genuine(reply.News), reply.Map})
			s.otherProtocol.Store(nil)
		} else if wire.Status(reply.err) == http.StatusUpgradeRequired && len(reports) == 0 {
			s.otherProtocol.Store(&reply.err)
		}
		// Those that have answered without a map may be as new as this node.
		if undisputed(reports) >= enoughAnswers && s.hearAll(credible(reports)) && s.config.Now().Origin().Serial > 0 {
			return
		}
	}
	s.hearAll(credible(reports))
}

// Understood returns an error while this node has met only nodes that speak another protocol.
func (s *Service) Understood() error {
	if refusal := s.otherProtocol.Load(); refusal != nil {
		return fmt.Errorf("this build cannot run beside the cluster's, so follow its CHANGELOG.md: %w", *refusal)
	}
	return nil
}

// hearAll reports whether all that the reports say is now believed.
func (s *Service) hearAll(reports []report) bool {
	for _, r := range reports {
		s.hear(r.from, r.known)
		s.hearMap(r.from, r.newerMap, false)
	}
	known, _ := s.identity.Revocations.List()
	held, _ := s.maps.Current()
	return !slices.ContainsFunc(reports, func(r report) bool {
		return !known.Covers(r.known.serials()) || r.newerMap != nil && r.newerMap.Serial > held.Serial
	})
}

// hear takes in the genuine orders of a node's answer. Other nodes pass them on while keepers are down or have lost
// their disks. One of those alone is not believed, since an admin's token can still sign after it has been revoked.
func (s *Service) hear(from *cluster.Node, list orders) {
	if from.Role == cluster.Keeper {
		s.heed(list)
		return
	}
	agreed := orders{}
	s.mu.Lock()
	s.heard[from] = list
	for other, theirs := range s.heard {
		for name, lesser := range list {
			if theirs[name].Serial < lesser.Serial {
				lesser = theirs[name]
			}
			if other.Machine != from.Machine && lesser.Serial > agreed[name].Serial {
				agreed[name] = lesser
			}
		}
	}
	s.mu.Unlock()
	s.heed(agreed)
}

// A report is one node's list. The node may be revoked itself, and leave itself out.
type report struct {
	from     *cluster.Node
	sender   auth.Credential
	known    orders
	newerMap *clustermap.Map
}

// accusers counts the other reports that list a report's sender as revoked.
func (r report) accusers(reports []report) (count int) {
	for _, other := range reports {
		if other.sender != r.sender && other.known[r.sender.Name].Serial >= r.sender.Serial {
			count++
		}
	}
	return count
}

func undisputed(reports []report) (count int) {
	for _, r := range reports {
		if r.accusers(reports) == 0 {
			count++
		}
	}
	return count
}

// credible leaves out the reports whose senders are revoked according to most of the others.
func credible(reports []report) []report {
	return slices.DeleteFunc(slices.Clone(reports), func(r report) bool {
		return 2*r.accusers(reports) > len(reports)-1
	})
}

// sample chooses the nodes that a starting node asks. A worker keeps to its own site.
func (s *Service) sample() (nodes []*cluster.Node) {
	for _, location := range s.config.Locations() {
		if s.self.Role == cluster.Worker && location != s.self.Location {
			continue
		}
		nodes = append(nodes, s.others(location, cluster.Keeper)...)
		for _, role := range []cluster.Role{cluster.Buffer, cluster.Store, cluster.Ledger} {
			kind := s.others(location, role)
			rand.Shuffle(len(kind), func(i, j int) { kind[i], kind[j] = kind[j], kind[i] })
			nodes = append(nodes, kind[:min(len(kind), askedOfEachKind)]...)
		}
	}
	return nodes
}

// others lists the nodes, but for this one, with some roles in a location or in all.
func (s *Service) others(location string, roles ...cluster.Role) (nodes []*cluster.Node) {
	for _, role := range roles {
		nodes = append(nodes, s.config.Select(location, role)...)
	}
	return slices.DeleteFunc(nodes, func(n *cluster.Node) bool { return n == s.self })
}

// followed lists the nodes to which this one keeps a call open.
func (s *Service) followed() []*cluster.Node {
	switch s.self.Role {
	case cluster.Keeper:
		return s.others("", cluster.Buffer, cluster.Store, cluster.Keeper, cluster.Ledger)
	case cluster.Buffer: // no keeper calls one that was given up while it was cut off, and it must stop taking frames
		return s.others("", cluster.Keeper)
	case cluster.Worker:
		return s.others(s.self.Location, cluster.Keeper)
	}
	return nil
}

// Run exchanges revocations and maps with other nodes, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var following sync.WaitGroup
	defer following.Wait()
	following.Go(func() {
		s.config.ForEach(ctx, func(*cluster.Config) []*cluster.Node { return s.followed() }, s.follow)
	})
	for ctx.Err() == nil {
		_, changed := s.identity.Revocations.List()
		if err := s.identity.Revoked(); err != nil {
			s.log.Error("this node is shut out", "error", err)
		}
		clock.SleepUntil(ctx, changed, hold)
	}
}

// follow keeps a call open to a node, and makes it anew whenever either side has news.
func (s *Service) follow(ctx context.Context, n *cluster.Node) {
	for lacksMap, failed := false, false; ctx.Err() == nil; {
		known, changed := s.orders()
		held, replaced := s.maps.Current()
		call, hangUp := context.WithCancel(ctx)
		go func() {
			defer hangUp()
			awaitNews(call, changed, replaced, nil)
		}()
		// After a failure, one call only finds out whether the node answers again.
		req := request{Known: known.serials(), Wait: !failed, MapSerial: held.Serial}
		if s.self.Role == cluster.Keeper && !failed {
			req.Orders = known
		}
		if lacksMap && s.self.Role == cluster.Keeper {
			req.Map, req.Confirmed = held, s.maps.Confirms(held)
		}
		serial := s.identity.Leaf().SerialNumber.Int64()
		reply, err := exchange.Call(call, s.client, n, req)
		if err == nil || call.Err() == nil { // or else this node has hung up
			failed = err != nil
			s.noteOutcome(n, serial, err)
		}
		s.hear(n, s.genuine(reply.News))
		s.hearMap(n, reply.Map, reply.Confirmed)
		// A node answers every call at once while either side does not believe what the other has.
		known, _ = s.orders()
		doubted := len(reply.News.beyond(known.serials())) > 0
		if err != nil || doubted || reply.Map != nil || lacksMap && reply.MapSerial < held.Serial {
			clock.Sleep(call, protocol.Redial)
		}
		lacksMap = err == nil && reply.MapSerial < held.Serial
		hangUp()
	}
}

// awaitNews returns when there are more revocations or a newer map, at a timeout if there is one, or when ctx ends.
func awaitNews(ctx context.Context, revoked, replaced <-chan struct{}, timeout <-chan time.Time) {
	select {
	case <-revoked:
	case <-replaced:
	case <-timeout:
	case <-ctx.Done():
	}
}

func (s *Service) answer(ctx context.Context, from wire.Peer, req request) (reply answer, err error) {
	s.otherProtocol.Store(nil)
	believed := from.Role == cluster.Keeper && s.identity.Listed(from) == nil
	if believed {
		s.hearKeeper(req)
	}
	known, changed := s.orders()
	held, replaced := s.maps.Current()
	// A keeper with a newer map is answered at once, so that it sends that map.
	mapsDiffer := req.MapSerial < held.Serial || believed && req.MapSerial > held.Serial
	switch {
	case req.Wait && req.Known.Covers(known.serials()) && !mapsDiffer:
		err = s.holdBack(ctx, changed, replaced)
	case !req.Wait && believed:
		reply.Newest, err = s.obey(ctx, req)
		reply.Unsigned = s.unsigned()
	case !mapsDiffer && req.Known.Covers(known.serials()):
		err = s.identity.Revoked() // see holdBack
	}
	known, _ = s.orders()
	reply.News = known.beyond(req.Known)
	held, _ = s.maps.Current()
	if reply.MapSerial = held.Serial; held.Serial > req.MapSerial {
		reply.Map, reply.Confirmed = held, s.maps.Confirms(held)
	}
	return reply, err
}

// holdBack waits for news. A node that is shut out gets none, and fails instead: its caller would take an answer for
// a sign that the cluster accepts the caller's certificate.
func (s *Service) holdBack(ctx context.Context, revoked, replaced <-chan struct{}) error {
	if err := s.identity.Revoked(); err != nil {
		return err
	}
	awaitNews(ctx, revoked, replaced, time.After(hold))
	return ctx.Err() // or a node that is stopping would be called again and again
}

func (s *Service) hearKeeper(req request) {
	s.heed(s.genuine(req.Orders))
	s.takeMap(req.Map, req.Confirmed)
	if req.MapSerial == 0 && req.Wait { // a keeper that is only starting does not wait, and may yet learn of a map
		s.maps.HearKeeperWithoutMap()
	}
}

// obey does what a keeper's call asks for: it finds the newest serial under a name, or saves what the call has brought.
func (s *Service) obey(ctx context.Context, req request) (newest int64, err error) {
	if req.About != "" {
		return s.newestHere(req.About), nil
	}
	if len(req.Orders) > 0 || req.Map != nil {
		err = s.save(ctx)
	}
	return 0, err
}

type reply struct {
	answer
	from *cluster.Node
	err  error
}

// ask calls some nodes at once. The channel is closed after the last reply, and need not be read.
func ask(ctx context.Context, client *wire.Client, nodes []*cluster.Node, req request) <-chan reply {
	replies := make(chan reply, len(nodes))
	var calls sync.WaitGroup
	for _, n := range nodes {
		calls.Go(func() {
			got, err := exchange.Call(ctx, client, n, req)
			replies <- reply{got, n, err}
		})
	}
	go func() {
		calls.Wait()
		close(replies)
	}()
	return replies
}
