package lab

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"github.com/fxamacker/cbor/v2"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/halcyon-daq/butterfly/lab/verification/api"
	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

// The members change last, since the other acts expect the nodes that the cluster began with.
var strangerActs = []act{
	{"the ledger gets a value of a later version", writeUnreadable},
	{"one store says that other nodes are revoked", revokeFalsely},
	{"the ledger is restored into new members", changeMembers},
}

// asNode is the TLS configuration of whoever has a node's key.
func (s *stage) asNode(name string) *tls.Config {
	pem := filepath.Join(s.out, "secrets/nodes", name, "node.pem")
	key, err := tls.LoadX509KeyPair(pem, pem)
	s.try(err)
	return &tls.Config{RootCAs: s.Client.Roots, Certificates: []tls.Certificate{key}}
}

// inLedger makes calls at the first member with a keeper's key, and says whether they succeeded.
func (s *stage) inLedger(do func(context.Context, clientv3.KV) error) bool {
	ctx, cancel := context.WithTimeout(s.ctx, recoveryLimit)
	defer cancel()
	_, address := s.etcdAddresses(s.all("ledger")[0])
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{address}, TLS: s.asNode(s.all("keeper")[0].Name), Logger: zap.NewNop()})
	if err == nil {
		defer client.Close()
		err = do(ctx, client)
	}
	s.try(err)
	return err == nil
}

// writeUnreadable adds a copy of an entry to a pass's log, which is void, and then one that differs only in its version.
// The first shows that nothing else about the second stops a keeper. Half of the keepers meet it again as they start.
func writeUnreadable(s *stage, _, _ string) {
	const check = "unreadable-value"
	s.newRun()
	s.open(check, `{"period":"1s"}`)
	s.requireOK(check, "prompt", s.send(check, 1000))
	var key string
	copyEntry := func(version byte) bool {
		return s.inLedger(func(ctx context.Context, ledger clientv3.KV) error {
			log, err := ledger.Get(ctx, fmt.Sprintf("%s/m/run/%d/prompt/log/", s.name, s.quiet.number), clientv3.WithPrefix())
			if err != nil || len(log.Kvs) == 0 {
				return cmp.Or(err, errors.New("the pass's log has no entry to copy"))
			}
			key = fmt.Sprintf("%s%d", log.Kvs[0].Key, version)
			_, err = ledger.Put(ctx, key, string(append([]byte{version}, log.Kvs[0].Value[1:]...)))
			return err
		})
	}
	if !copyEntry(2) {
		return
	}
	shown := s.awaitResults(check, "prompt", s.send(check, 1000))
	if !copyEntry(3) {
		return
	}
	later := s.send(check, 1000)
	s.awaitSaved(check, later)
	requireStopped := func() {
		s.throughout(check, 10, "no result changes, and none is added", func(keeper string) bool {
			results := s.results(keeper, "prompt")
			return results == nil || maps.Equal(results, shown)
		})
		s.everywhere(check, "the status says why", func(keeper string) bool {
			return bytes.Contains(s.Client.Get(s.ctx, keeper+"/v1/status").Body, []byte("the ledger holds what this keeper cannot read"))
		})
	}
	requireStopped()
	s.hold(0, s.kill([]*node{s.at(ridgeway, "keeper")[0], s.at(corbel, "keeper")[0]}))
	requireStopped()

	s.inLedger(func(ctx context.Context, ledger clientv3.KV) error { _, err := ledger.Delete(ctx, key); return err })
	s.requireOK(check, "prompt", later)
	s.everywhere(check, "the results are as they were", func(keeper string) bool { return includes(s.results(keeper, "prompt"), shown) })
	s.awaitReady()
}

// forgeRevocations restarts a node with a list of revocations that no keeper gave it.
func (s *stage) forgeRevocations(n *node, revoked map[string]int64) {
	line, err := json.Marshal(map[string]any{"version": 2, "revoked": revoked})
	s.try(err)
	line = append(line, '\n')
	s.hold(0, s.killThen("kill", []*node{n}, func(v volume) error {
		return os.WriteFile(filepath.Join(v.dir(), "revocations"), fmt.Appendf(line, "crc32 %08x\n", crc32.ChecksumIEEE(line)), 0o644)
	}))
}

// revokeFalsely has a store tell its lie to every node, and give it to those that ask, a starting keeper among them.
// It spares the keepers, or it would not hear them ask. A second machine then agrees about a token, in vain.
// In the end an admin revokes that token.
func revokeFalsely(s *stage, a, b string) {
	const check, token = "false-revocation", "token:reader"
	liar, lie := s.oneEach(a, "store")[0], map[string]int64{token: math.MaxInt64}
	for _, n := range s.all("buffer") {
		lie[n.Name] = math.MaxInt64
	}
	secret, err := api.ReadToken(filepath.Join(s.out, "secrets/tokens/reader"))
	s.try(err)
	readerGets := func(node string) int { return s.Client.WithToken(secret).Get(s.ctx, node+"/metrics").Status }
	s.forgeRevocations(liar, lie)
	s.eventually(check, liar.Name+" believes its own file", func() bool { return readerGets(liar.URL()) == http.StatusUnauthorized })
	unsigned := map[string]map[int]int64{}
	for name, serial := range lie {
		unsigned[name] = map[int]int64{1: serial}
	}
	message, err := cbor.Marshal(map[int]any{1: lie, 7: unsigned})
	s.try(err)
	thief := &api.Client{HTTP: api.Over(s.asNode(liar.Name))}
	honest := slices.DeleteFunc(s.all("buffer", "store", "keeper", "ledger"), func(n *node) bool { return n == liar })
	for _, n := range honest {
		url := n.URL() + "/rpc/revocations"
		answer := thief.Do(s.ctx, http.MethodPost, url, message, "Butterfly-Version", api.NodeVersion)
		s.require(check, answer.OK(), "%s is told the lie: %v", n.Name, answer)
	}
	s.hold(0, s.kill(s.oneEach(a, "keeper")))
	s.awaitReady()
	s.wait(5)
	for _, n := range honest {
		s.require(check, readerGets(n.URL()) == http.StatusOK, "%s does not take the word of %s alone", n.Name, liar.Name)
	}
	s.forgeRevocations(liar, map[string]int64{token: math.MaxInt64})
	s.awaitReady()
	s.newRun()
	s.requireOK(check, "prompt", s.takeRun(check))

	s.forgeRevocations(s.oneEach(b, "store")[0], map[string]int64{token: math.MaxInt64})
	s.awaitReady()
	s.throughout(check, 5, "two machines are not believed", func(keeper string) bool {
		return readerGets(keeper) == http.StatusOK
	})
	s.revokeNewest(check, token, a)
	s.everywhere(check, "an admin is believed", func(keeper string) bool {
		return readerGets(keeper) == http.StatusUnauthorized
	})
}

// changeMembers follows docs/operations.md, and gives all members but the first new names and addresses.
// That one is stopped in the end, so the keepers must have come to know the others.
func changeMembers(s *stage, _, _ string) {
	const check = "new-members"
	s.newRun()
	s.open(check, `{"period":"1s"}`)
	frames := s.sendRows(check, 3, 1000)
	shown := s.awaitResults(check, "prompt", frames)
	sendMore := func() {
		frames = append(frames, s.send(check, 1000)...)
		s.awaitSaved(check, frames)
	}
	requireKept := func() {
		s.requireOK(check, "prompt", frames)
		s.everywhere(check, "the results are as they were", func(keeper string) bool { return includes(s.results(keeper, "prompt"), shown) })
		shown = s.awaitResults(check, "prompt", frames)
	}

	old := s.all("ledger")
	for _, n := range old[1:] {
		s.add(n.Location, "ledger", 1)
	}
	s.nodes = slices.DeleteFunc(s.nodes, func(n *node) bool { return slices.Contains(old[1:], n) })
	members := s.all("ledger")
	s.try(s.writeClusterFile())
	s.try(execute(s.binary, "init", "--cluster", s.ClusterFile()))
	s.try(each(members[1:], onDisks(volume.create)))
	stop, start := func() error { return each(old, (*node).kill) }, func() error { return each(members, s.start) }
	over := s.play(record.Fault{Kind: "kill"}, old, stop, start)
	s.try(shell(`v=%s; mv $v/node/etcd-v2 $v`, old[0].volume))
	sendMore()
	over()
	for _, n := range s.all("keeper") { // a keeper restores only into a ledger of which it knows most members
		s.hold(0, s.kill([]*node{n}))
		s.eventually(check, n.Name+" listens", func() bool { return s.Client.Get(s.ctx, n.URL()+"/healthz").OK() })
	}
	sendMore()
	s.requireCommand(check, "ledger", "recover")
	requireKept()
	for _, n := range s.all("keeper") {
		s.hold(0, s.kill([]*node{n}))
		s.eventually(check, n.Name+" is ready again", func() bool { return s.Client.Get(s.ctx, n.URL()+"/readyz").OK() })
	}
	s.awaitReady()
	defer s.kill(old[:1])()
	sendMore()
	requireKept()
}
