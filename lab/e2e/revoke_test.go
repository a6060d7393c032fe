package e2e

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/statefile"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// A thief has a copy of a node's or a job's key, and runs none of our code.
type thief struct {
	user
	config *tls.Config
}

func (u user) steal(node string) thief {
	return u.thiefWith(must(os.ReadFile(filepath.Join(u.Config.Secrets, "nodes", node, "node.pem"))))
}

func (u user) thiefWith(pem []byte) thief {
	pair := must(tls.X509KeyPair(pem, pem))
	pair.Certificate = pair.Certificate[:min(len(pair.Certificate), 2)] // a job does not show the authority's
	return thief{u, &tls.Config{
		RootCAs:              must(auth.LoadCA(auth.CAPath(u.Config))),
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil },
	}}
}

// connect returns a connection on which the node has answered a request.
func (t thief) connect(addr string) (net.Conn, error) {
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: 10 * time.Second}, "tcp", addr, t.config)
	if err != nil {
		return nil, err
	}
	t.t.Cleanup(func() { conn.Close() })
	fmt.Fprint(conn, "GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n")
	_, err = conn.Read(make([]byte, 4096))
	return conn, err
}

// getsIn requires each address to admit the key, and returns the open connections.
func (t thief) getsIn(addrs ...string) (conns []net.Conn) {
	t.t.Helper()
	for _, addr := range addrs {
		conn, err := t.connect(addr)
		if err != nil {
			t.t.Fatalf("%s does not admit the key: %v", addr, err)
		}
		conns = append(conns, conn)
	}
	return conns
}

// staysOut waits for each address to listen, and requires its very first answer to be a refusal.
func (t thief) staysOut(addrs ...string) {
	t.t.Helper()
	for _, addr := range addrs {
		_, err := t.connect(addr)
		for began := time.Now(); errors.Is(err, syscall.ECONNREFUSED) && time.Since(began) < hangLimit; time.Sleep(time.Millisecond) {
			_, err = t.connect(addr)
		}
		if refusal, ok := errors.AsType[*net.OpError](err); !ok || refusal.Op != "remote error" {
			t.t.Fatalf("%s should refuse the key in the handshake, but: %v", addr, err)
		}
	}
}

func (t thief) isCutOff(conns []net.Conn) {
	t.t.Helper()
	for _, conn := range conns {
		_ = conn.SetReadDeadline(time.Now().Add(10 * time.Second)) // it may be closed already
		if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.t.Fatalf("the connection to %s is still open", conn.RemoteAddr())
		}
	}
}

// addresses are those of the nodes that have one, but for the named ones.
func addresses(nodes []*cluster.Node, except ...string) (addrs []string) {
	for _, n := range nodes {
		if n.Addr != "" && !slices.Contains(except, n.Name) {
			addrs = append(addrs, n.Addr)
		}
	}
	return addrs
}

func TestARevokedWorkerStaysOut(t *testing.T) {
	const name = "corbel-worker-0"
	u := newUser(t, leanShape())
	everywhere := addresses(u.Config.Nodes)
	older := u.steal(name)
	u.expect(0, "init --renew "+name+" --cluster "+u.ConfigPath())
	stolen := u.steal(name)
	open := append(stolen.getsIn(everywhere...), older.getsIn(everywhere...)...)

	u.expect(exitNotFound, "revoke corbel-wroker-0", "no node")
	u.expect(exitDenied, "revoke "+name+" --token "+must(auth.ReadToken(u.Config, auth.PhysicistToken)))
	u.expect(0, "revoke "+name+" --dry-run", "would")
	stolen.getsIn(everywhere...)

	u.expect(0, "revoke "+name, name+" is revoked")
	stolen.isCutOff(open)
	stolen.staysOut(everywhere...)
	older.staysOut(everywhere...)
	u.expect(0, "revoke "+name, "already revoked")
	u.expect(0, "revoke --list", name)
	u.steal("ridgeway-worker-0").getsIn(everywhere...)

	// With an empty disk and no keeper to tell it, a store must ask the others before it admits anybody.
	store := u.Config.Node("corbel-store-0")
	u.each("", cluster.Keeper, u.Kill)
	must(0, u.Kill(store.Name))
	must(0, os.RemoveAll(store.Dir))
	must(0, u.StartNode(store.Name))
	stolen.staysOut(store.Addr)

	// Alone, it has only its own disk to go by.
	until(t, func() error { _, err := os.Stat(filepath.Join(store.Dir, "revocations")); return err })
	for _, n := range u.Config.Nodes {
		_ = u.Kill(n.Name) // the keepers are dead already
	}
	must(0, u.StartNode(store.Name))
	stolen.staysOut(store.Addr)
	for _, n := range u.Config.Nodes {
		if n != store && n.Name != "ridgeway-worker-0" {
			must(0, u.StartNode(n.Name))
		}
	}
	stolen.staysOut(everywhere...)

	// The only worker that runs takes up a new certificate with no restart.
	u.expect(0, "init --renew "+name+" --cluster "+u.ConfigPath())
	u.eventually(0, "run start 1")
	u.send(1, "s000", 0, 2)
	u.eventually(0, "verify 1", "2 frames and 2 outputs")
	stolen.staysOut(everywhere...)
}

// Otherwise the result would come after `butterfly redo` had listed that worker's, and pass for whole.
func TestAnOutputIsNotCommittedOnceItsWorkerIsRevoked(t *testing.T) {
	const revoked, honest = "ridgeway-worker-0", "corbel-worker-0"
	shape, dir := leanShape(), t.TempDir()
	const line = "cd $0; echo >started; until [ -e gate ]; do sleep 0.05; done; cat; echo >ended"
	shape.Programs[client.Prompt] = cluster.Program{Command: []string{"sh", "-c", line, dir}}
	u := newUser(t, shape)
	await := func(name string) { until(t, func() error { _, err := os.Stat(filepath.Join(dir, name)); return err }) }
	must(0, u.Kill(honest))
	u.expect(0, "run start 1")
	u.send(1, "s000", 0, 1)
	await("started")
	u.each("", cluster.Ledger, u.Kill)
	must(0, os.WriteFile(filepath.Join(dir, "gate"), nil, 0o600))
	await("ended")
	time.Sleep(2 * time.Second) // for its keeper to hear of the output
	u.eventually(0, "revoke "+revoked)
	time.Sleep(15 * time.Second) // for a commit that was already on its way to be given up
	u.each("", cluster.Ledger, u.StartNode)
	time.Sleep(10 * time.Second) // so that the output has no rival at first
	must(0, u.StartNode(honest))
	results := decode[client.Result](t, u.eventually(0, "results --json 1", "s000"))
	if len(results) != 1 || results[0].Worker != honest {
		t.Errorf("the results are %+v", results)
	}
}

func TestARevocationNeedsNoLedgerAndReachesASiteThatWasAway(t *testing.T) {
	const name = "ridgeway-worker-0"
	u := newUser(t, leanShape())
	stolen := u.steal(name)
	corbel := append(u.Config.Select(local.Corbel, cluster.Store), u.Config.Select(local.Corbel, cluster.Keeper)...)
	open := stolen.getsIn(addresses(corbel)...)
	u.each("", cluster.Ledger, u.Kill)
	for _, n := range corbel {
		must(0, u.Signal(n.Name, syscall.SIGSTOP))
	}

	u.expect(0, "revoke "+name+" --site ridgeway", "is revoked", "corbel-store-0")
	stolen.staysOut(u.Config.Node("ridgeway-store-0").Addr, u.Config.Node("readout-buffer-0").Addr)

	// The keeper that took the command is gone when Corbel comes back.
	u.each(local.Ridgeway, cluster.Keeper, u.Kill)
	for _, n := range corbel {
		must(0, u.Signal(n.Name, syscall.SIGCONT))
	}
	stolen.isCutOff(open)
	stolen.staysOut(addresses(corbel)...)
}

func TestAnyRoleCanBeRevokedAndComeBack(t *testing.T) {
	u := newUser(t, shiftShape())
	u.expect(0, "run start 1")
	const buffer = "readout-buffer-0"
	names := []string{"corbel-ledger-0", "corbel-store-0", "ridgeway-keeper-0"}
	everywhere := addresses(u.Config.Nodes, names...)
	member := u.Config.Node("readout-ledger-0")
	for _, name := range names {
		stolen, ports := u.steal(name), everywhere
		if u.Config.Node(name).Role == cluster.Ledger {
			ports = append(slices.Clip(ports), member.EtcdPeer)
		}
		open := stolen.getsIn(ports...)
		u.expect(0, "revoke "+name+" --site ridgeway", "is revoked")
		stolen.isCutOff(open)
		stolen.staysOut(ports...)
	}
	u.steal("ridgeway-keeper-0").staysOut(member.EtcdClient)
	u.eventually(0, "status --json --site ridgeway", `"site":"corbel"`, `"name":"corbel-store-0","location":"corbel","role":"store","up":false`)
	u.send(1, "s000", 0, 4)
	u.eventually(0, "results 1 --json --site corbel", `"frame":3`, `"frame":2`, `"frame":1`, `"frame":0`)

	// A buffer gets its new certificate first, so that data taking goes on.
	u.expect(0, "revoke "+buffer+" --dry-run", "data taking")
	stolen := u.steal(buffer)
	u.expect(0, "init --renew --cluster "+u.ConfigPath())
	u.expect(exitUsage, "revoke "+buffer+" --keep "+filepath.Join(u.Config.Secrets, "nodes/corbel-store-1/node.pem"), "corbel-store-1")
	u.expect(0, "revoke "+buffer+" --keep "+filepath.Join(u.Config.Secrets, "nodes", buffer, "node.pem"))
	stolen.staysOut(addresses(u.Config.Nodes, append(names, buffer)...)...)

	u.send(1, "s000", 4, 2)
	u.eventually(0, "verify 1", "6 frames and 6 outputs")

	// If it is revoked outright, it keeps what it is sent until it has another.
	u.expect(0, "revoke "+buffer, "data taking")
	data := noise(2 * frameSize)
	until(t, func() error { // on a busy machine the keepers may answer too late for the sender
		if o := u.sendToRevoked(data, 6); o.code == 0 {
			return errors.New("send takes a revoked key's word")
		}
		return nil
	})
	if status, answer := u.outsider().ask(http.MethodGet, u.Info().Streams["s000"]+"/readyz", nil); !strings.Contains(string(answer), "init --renew") {
		t.Errorf("a revoked buffer's /readyz says %d %s", status, answer)
	}
	u.expect(0, "init --renew "+buffer+" --cluster "+u.ConfigPath())
	u.eventually(0, "verify 1", "8 frames and 8 outputs")
	ctx, cancel := context.WithTimeout(t.Context(), hangLimit)
	defer cancel()
	must(0, u.WaitReady(ctx))
}

// sendToRevoked sends frames of run 1, and allows no failure but the one that says that the buffer's key is revoked.
func (u user) sendToRevoked(data []byte, first int) outcome {
	u.t.Helper()
	o := u.pipe(data, fmt.Sprintf("send 1 s000 --first %d --frame-size %dB", first, frameSize))
	if o.code != 0 && (o.code != 1 || !strings.Contains(fmt.Sprint(o), client.ErrRevoked.Error())) {
		u.t.Fatal(o)
	}
	return o
}

func TestTheLastKeeperCannotBeRevoked(t *testing.T) {
	u := newUser(t, leanShape())
	u.expect(0, "revoke corbel-keeper-0")
	u.expect(exitRefused, "revoke ridgeway-keeper-0", "last keeper")
}

func TestANodeThatLeftTheClusterFileIsRefused(t *testing.T) {
	s := newShift(t, leanShape())
	gone, store := s.Config.Node("corbel-worker-0"), s.Config.Node("corbel-store-0")
	stolen := s.steal(gone.Name)
	s.kill(gone, store)
	s.edit(func(c *cluster.Config) {
		c.Nodes = slices.DeleteFunc(c.Nodes, func(n *cluster.Node) bool { return n == gone })
	})
	s.start(store)
	stolen.staysOut(store.Addr)
}

func TestATokenIsReplacedWithNoRestart(t *testing.T) {
	u := newUser(t, leanShape())
	file := func(name string) string { return filepath.Join(u.Config.Secrets, "tokens", name) }
	as := func(name string) string { return " --token " + must(auth.ReadToken(u.Config, name)) }
	u.expect(0, "run start 1")
	u.send(1, "s000", 0, 1)

	// A leaked token is in use for a listing that never ends by itself.
	leaked := as(auth.ReaderToken)
	conn := u.Info().Connection
	conn.Token = must(auth.ReadToken(u.Config, auth.ReaderToken))
	reader := must(client.New(conn, ""))
	defer reader.Close()
	ctx, cancel := context.WithTimeout(t.Context(), hangLimit)
	defer cancel()
	for _, err := range reader.Follow(ctx, 1, client.Prompt, "") {
		if err == nil {
			u.expect(0, "revoke token:reader", "is revoked")
		} else if client.StatusOf(err) != http.StatusUnauthorized {
			t.Fatalf("the listing should end with 401, but: %v", err)
		}
	}
	u.expect(exitDenied, "status --site ridgeway"+leaked, "revoked")
	u.expect(0, "init --renew token:reader --cluster "+u.ConfigPath())
	u.expect(0, "status"+as(auth.ReaderToken))

	for _, name := range []string{auth.DetectorToken, auth.AdminToken} {
		old := as(name)
		u.expect(exitRefused, "revoke token:"+name, "--keep")
		u.expect(0, "init --renew token:"+name+" --cluster "+u.ConfigPath())
		u.expect(0, "run start 2"+old)
		u.expect(0, "revoke token:"+name+" --keep "+file(name))
		u.expect(exitDenied, "run start 2"+old, "revoked")
		if o := u.redirect(noise(10), "send 2 s000"+old); o.code != exitDenied {
			t.Errorf("the buffer takes the old token: %s", o)
		}
		u.expect(0, "run start 2"+as(name))
	}
}

// Bug 3165.
func TestAKeepersKeyRevokesNobody(t *testing.T) {
	const culprit = "ridgeway-keeper-0"
	u := newUser(t, leanShape())
	u.expect(0, "run start 1")
	u.send(1, "s000", 0, 2)
	u.eventually(0, "verify 1", "2 frames and 2 outputs")

	stolen, everybody, orders := u.steal(culprit), auth.Serials{}, map[string]map[int]int64{}
	for _, n := range u.Config.Nodes {
		if n.Name != culprit {
			everybody[n.Name], orders[n.Name] = math.MaxInt64, map[int]int64{1: math.MaxInt64}
		}
	}
	forger := must(node.New(node.System, u.Config, culprit, slog.New(slog.DiscardHandler)))
	defer forger.Client.Close()
	tell := wire.Method[map[int]any, struct{}]{Name: "revocations"}
	for _, n := range u.Config.Nodes {
		if n.Addr != "" {
			must(tell.Call(t.Context(), forger.Client, n, map[int]any{1: everybody, 7: orders}))
		}
	}
	u.steal("corbel-keeper-0").getsIn(addresses(u.Config.Nodes)...)
	u.send(1, "s000", 2, 2)

	u.eventually(0, "verify 1", "4 frames and 4 outputs")
	u.expect(0, "revoke "+culprit+" --site corbel")
	stolen.staysOut(addresses(u.Config.Nodes, culprit)...)
}

// A keeper's key and an admin's token shut out every node, and every certificate that it may ever get.
// The cure is that of docs/security.md.
func TestAFalseRevocationIsCured(t *testing.T) {
	const culprit = "ridgeway-keeper-0"
	u := newUser(t, leanShape())
	u.expect(0, "run start 1")
	u.send(1, "s000", 0, 2)
	u.eventually(0, "verify 1", "2 frames and 2 outputs")

	stolen, sign, orders := u.steal(culprit), must(auth.SignerOf(u.Info().Token)), map[string]map[int]any{}
	for _, n := range u.Config.Nodes {
		if forever := int64(math.MaxInt64); n.Name != culprit {
			text := fmt.Appendf(nil, "Butterfly revocation, version 1: %q %q %d", u.Config.Name, n.Name, forever)
			orders[n.Name] = map[int]any{1: forever, 2: sign(text)}
		}
	}
	forger := must(node.New(node.System, u.Config, culprit, slog.New(slog.DiscardHandler)))
	defer forger.Client.Close()
	tell := wire.Method[map[int]any, struct{}]{Name: "revocations"}
	for _, n := range u.Config.Nodes {
		if n.Addr != "" && n.Role != cluster.Keeper {
			until(t, func() error {
				_, _ = tell.Call(t.Context(), forger.Client, n, map[int]any{7: orders}) // it may have heard already
				saved, err := os.ReadFile(filepath.Join(n.Dir, "revocations"))
				if err == nil && !strings.Contains(string(saved), n.Name) {
					return fmt.Errorf("%s has not saved the lie", n.Name)
				}
				return err
			})
		}
	}
	u.expect(0, "init --renew --cluster "+u.ConfigPath())
	u.steal("corbel-keeper-0").staysOut(u.Config.Node("corbel-store-0").Addr)
	u.sendToRevoked(noise(2*frameSize), 2) // the buffer keeps these

	for _, n := range u.Config.Nodes {
		_ = u.Kill(n.Name) // a worker may have stopped by itself
	}
	for _, n := range u.Config.Nodes {
		if n.Dir != "" {
			must(0, os.RemoveAll(filepath.Join(n.Dir, "revocations")))
			must(0, os.RemoveAll(filepath.Join(n.Dir, "cluster-map")))
		}
	}
	for _, n := range u.Config.Nodes {
		must(0, u.StartNode(n.Name))
	}
	ctx, cancel := context.WithTimeout(t.Context(), hangLimit)
	defer cancel()
	must(0, u.WaitReady(ctx))
	renewed := filepath.Join(u.Config.Secrets, "nodes", culprit, "node.pem")
	u.eventually(0, "revoke "+culprit+" --site corbel --keep "+renewed)
	u.send(1, "s000", 4, 2)
	u.eventually(0, "verify 1", "6 frames and 6 outputs")
	stolen.staysOut(addresses(u.Config.Nodes)...)
}

// Earlier releases saved revocations with no signature. The upgrade's `cluster apply` signs them.
func TestARevocationFromBeforeTheUpgradeReachesAnEmptyDisk(t *testing.T) {
	const name = "corbel-worker-0"
	u := newUser(t, leanShape())
	saved := statefile.WithChecksum(fmt.Sprintf(`{"version":2,"revoked":{%q:%d}}`+"\n", name, time.Now().UnixMicro()))
	keepers := u.Config.Select("", cluster.Keeper)
	for _, keeper := range keepers {
		must(0, u.Kill(keeper.Name))
		must(0, os.WriteFile(filepath.Join(keeper.Dir, "revocations"), []byte(saved), 0o600))
		must(0, u.StartNode(keeper.Name))
	}
	u.steal(name).staysOut(addresses(keepers)...)
	u.eventually(0, "cluster apply "+u.ConfigPath())
	u.steal(name).staysOut(addresses(u.Config.Nodes)...)
}
