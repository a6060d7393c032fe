package gossip

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/config/clustermap"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var quiet = slog.New(slog.DiscardHandler)

// newServices makes two keepers, three stores and a worker. Only those in serving listen.
func newServices(t *testing.T, serving ...string) map[string]*Service {
	return newServicesAt(t, nil, serving...)
}

// newServicesAt is newServices, with the locations of those that are not at Corbel.
func newServicesAt(t *testing.T, locations map[string]string, serving ...string) map[string]*Service {
	config := &cluster.Config{Name: "test", Secrets: t.TempDir(), Sites: [2]string{"corbel", "ridgeway"}}
	for _, name := range []string{"keeper", "keeper-1", "store-0", "store-1", "store-2", "worker"} {
		role, _, _ := strings.Cut(name, "-")
		config.Nodes = append(config.Nodes, &cluster.Node{Name: name, Location: "corbel", Role: cluster.Role(role), Addr: "127.0.0.1:1", Machine: name})
	}
	for name, location := range locations {
		config.Node(name).Location = location
	}
	listeners := map[string]net.Listener{}
	for _, name := range serving {
		listeners[name] = must(wire.Listen(t.Context(), "127.0.0.1:0"))
		config.Node(name).Addr = listeners[name].Addr().String()
	}
	must(auth.Init(config, false))
	services := map[string]*Service{}
	for _, n := range config.Nodes {
		id := must(auth.LoadIdentity(config, n))
		client, server := wire.NewClient(id, wire.TCP{}), wire.NewServer(id, must(auth.NewTokens(id)), quiet)
		t.Cleanup(client.Close)
		self := id.Cluster.Node(n.Name)
		services[n.Name] = New(clustermap.NewHolder(config, self, id, quiet), self, id, client, server, quiet)
		if l := listeners[n.Name]; l != nil {
			go server.Serve(t.Context(), l)
		}
	}
	return services
}

func (s *Service) known() auth.Serials {
	known, _ := s.identity.Revocations.List()
	return known
}

func TestOnlyAKeeperCanBringRevocationsToANode(t *testing.T) {
	services := newServices(t, "store-0")
	store := services["store-0"]
	for _, caller := range []string{"worker", "store-1", "keeper"} {
		told := request{Orders: store.ordered(auth.Serials{"named by " + caller: 7})}
		// The answer may be that the store has no disk.
		_, _ = exchange.Call(context.Background(), services[caller].client, store.self, told)
	}
	if got := store.known(); !maps.Equal(got, auth.Serials{"named by keeper": 7}) {
		t.Errorf("the store has %v", got)
	}
}

func TestAStartingNodeDoesNotBelieveARevokedOne(t *testing.T) {
	services := newServices(t, "keeper", "store-0", "store-1")
	truth := auth.Serials{"store-0": services["store-0"].identity.Leaf().SerialNumber.Int64()}
	ordered := services["keeper"].ordered
	services["keeper"].heed(ordered(truth))
	services["store-1"].heed(ordered(truth))
	services["store-0"].heed(ordered(auth.Serials{"keeper": forever, "store-1": forever}))

	starting := services["store-2"]
	starting.CatchUp(t.Context(), wire.TCP{})
	if got := starting.known(); !maps.Equal(got, truth) {
		t.Errorf("it learned %v, not %v", got, truth)
	}
}

func TestOneStoreCannotPoisonTheList(t *testing.T) {
	services := newServices(t, "store-0", "store-1", "store-2")
	truth := auth.Serials{"worker/job": auth.JobSerial}
	ordered := services["keeper"].ordered // the liar has a token that was an admin's
	services["store-0"].heed(ordered(auth.Serials{"worker": forever, "worker/job": auth.JobSerial}))
	services["store-1"].heed(ordered(truth))

	// The keeper needs the liar's answer to learn the truth, so it has also heard the lie by then.
	keeper := services["keeper"]
	_, changed := keeper.identity.Revocations.List()
	go keeper.Run(t.Context())
	<-changed
	for range 100 {
		time.Sleep(time.Millisecond) // time for an answer that should change nothing
		if got := keeper.known(); !maps.Equal(got, truth) {
			t.Fatalf("a running keeper learned %v, not %v", got, truth)
		}
	}

	// The liar turns the worker away, so the second witness is the store that has the truth from the keeper.
	for witness := services["store-2"]; len(witness.known()) == 0; {
		time.Sleep(time.Millisecond)
	}
	starting := services["worker"]
	starting.CatchUp(t.Context(), wire.TCP{})
	if got := starting.known(); !maps.Equal(got, truth) {
		t.Errorf("a starting node learned %v, not %v", got, truth)
	}
}

func TestTheFileIsCheckedBeforeItIsBelieved(t *testing.T) {
	dir, saved := t.TempDir(), content{Version: fileVersion, Revoked: auth.Serials{"store": 1234}}
	path := filepath.Join(dir, fileName)
	load := func() (content, error) { return (&file{dir: must(os.OpenRoot(dir))}).load(quiet) }
	must(0, (&file{dir: must(os.OpenRoot(dir))}).save(saved, newServices(t)["keeper"].maps))
	if got := must(load()); !maps.Equal(got.Revoked, saved.Revoked) {
		t.Errorf("read back %v", got)
	}

	must(0, os.WriteFile(path, []byte(strings.Replace(string(must(os.ReadFile(path))), "1234", "9234", 1)), 0o600))
	if got := must(load()); len(got.Revoked) > 0 {
		t.Errorf("a damaged file gave %v", got)
	}

	must(0, os.WriteFile(path, []byte(withChecksum(fmt.Sprintf(`{"version":%d}`, fileVersion+1))), 0o600))
	if _, err := load(); err == nil {
		t.Error("a later version was taken")
	}
}

// Bug 860.
func TestALateRevocationSparesTheSuccessor(t *testing.T) {
	keeper := newServices(t)["keeper"]
	post := func(version string) (string, error) {
		w, r := httptest.NewRecorder(), keeper.adminsRequest(`{"name":"worker"}`)
		r.Header.Set(client.VersionHeader, version)
		err := keeper.revoke(w, r)
		return w.Header().Get(client.VersionHeader), err
	}
	version, err := post(client.AskVersion)
	if err == nil || version == "" || len(keeper.known()) > 0 {
		t.Fatalf("asking gives %q and %v, and revokes %v", version, err, keeper.known())
	}
	for _, again := range []string{version, version, client.AskVersion} {
		if _, err := post(again); err != nil || fmt.Sprint(keeper.known()["worker"]) != version {
			t.Fatalf("with %s, the answer is %v, and %v is revoked", again, err, keeper.known())
		}
	}
	must(auth.Init(keeper.config.Now(), true, "worker"))
	for _, late := range []string{version, client.AskVersion} {
		if next, err := post(late); err == nil || next == version || fmt.Sprint(keeper.known()["worker"]) != version {
			t.Errorf("a late request with %s gets %q and %v, and %v is revoked", late, next, err, keeper.known())
		}
	}
}

// Bug 835.
func TestALateRevocationWithoutAVersionSparesTheSuccessor(t *testing.T) {
	keeper := newServices(t)["keeper"]
	post := func() error {
		return keeper.revoke(httptest.NewRecorder(), keeper.adminsRequest(`{"name":"worker"}`))
	}
	must(0, post())
	must(0, post())
	first := keeper.known()["worker"]
	must(auth.Init(keeper.config.Now(), true, "worker"))
	if err := post(); wire.Status(err) != http.StatusPreconditionRequired || keeper.known()["worker"] != first {
		t.Errorf("the late request gets %v, and %v is revoked, where %d was", err, keeper.known(), first)
	}
}

func TestAMapIsBelievedOnlyFromAKeeperOrTwoMachines(t *testing.T) {
	services := newServices(t, "store-0")
	store, unreadable := services["store-0"], &clustermap.Map{Epoch: 1, Serial: 1}
	var complaints strings.Builder // only a map that is believed gets as far as being read
	store.log = slog.New(slog.NewTextHandler(&complaints, nil))
	for _, caller := range []string{"worker", "store-1"} {
		must(exchange.Call(t.Context(), services[caller].client, store.self, request{Map: unreadable}))
	}
	if store.hearMap(store.config.Node("store-1"), unreadable, false); complaints.Len() > 0 {
		t.Error("one machine was believed")
	}
	if store.hearMap(store.config.Node("store-2"), unreadable, false); complaints.Len() == 0 {
		t.Error("two machines were not believed")
	}
}
