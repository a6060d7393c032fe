package gossip

import (
	"context"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

const forever = 1 << 62

func (s *Service) adminsRequest(body string) *http.Request {
	r := must(http.NewRequestWithContext(context.Background(), http.MethodPost, "/", strings.NewReader(body)))
	r.Header.Set("Authorization", "Bearer "+must(auth.ReadToken(s.config.Now(), auth.AdminToken)))
	return r
}

func (s *Service) admin() auth.AdminSigner { return must(wire.Signer(s.adminsRequest(""))) }

// ordered is what an admin's token makes of some revocations.
func (s *Service) ordered(revoked auth.Serials) orders { return s.sign(s.admin(), revoked) }

// Bug 3165.
func TestNoNodesKeyRevokesAnything(t *testing.T) {
	services := newServices(t, "keeper", "store-0", "store-1", "store-2")
	keeper, victim := services["keeper"], services["store-2"]
	old := keeper.ordered(auth.Serials{"worker": 7})["worker"]
	for name, forged := range map[string]orders{
		"no signature":      {"worker": {Serial: forever}},
		"a higher serial":   {"worker": {forever, old.Signature}},
		"another name":      {"store-0": old},
		"another authority": newServices(t)["keeper"].ordered(auth.Serials{"worker": forever}),
	} {
		for _, liar := range []string{"keeper", "store-0", "store-1"} {
			services[liar].mu.Lock()
			services[liar].signed = forged
			services[liar].mu.Unlock()
		}
		told := request{Known: forged.serials(), Orders: forged}
		_, _ = exchange.Call(t.Context(), keeper.client, victim.self, told) // the store has no disk
		if victim.CatchUp(t.Context(), wire.TCP{}); len(victim.known()) > 0 {
			t.Fatalf("an order with %s has revoked %v", name, victim.known())
		}
	}
}

// Bug 3165. A keeper asks the others for the newest serial under a name.
func TestAKeepersKeyCannotHaveAnAdminRevokeANameForGood(t *testing.T) {
	services := newServices(t, "keeper-1")
	must(services["keeper-1"].identity.Revocations.Admit(func() {}, auth.Credential{Name: "worker", Serial: forever}))
	keeper, answer := services["keeper"], httptest.NewRecorder()
	must(0, keeper.revoke(answer, keeper.adminsRequest(`{"name":"worker"}`)))
	issued := services["worker"].identity.Leaf().SerialNumber.Int64()
	if got := keeper.known()["worker"]; got != issued || !strings.Contains(answer.Body.String(), "in the future") {
		t.Errorf("%d is revoked, where %d was issued: %s", got, issued, answer.Body)
	}
}

func TestAnEarlierReleasesRevocationsStandAndSpreadOnceEndorsed(t *testing.T) {
	services, dir := newServices(t, "keeper", "keeper-1"), t.TempDir()
	truth := auth.Serials{"token:reader": 7}
	const inherited = `{"version":2,"revoked":{"token:reader":7}}`
	must(0, os.WriteFile(filepath.Join(dir, fileName), []byte(withChecksum(inherited)), 0o600))
	startOn := func(s *Service) io.Closer {
		return must(s.OnDisk(func(root *os.Root) (io.Closer, error) { return root, nil })(must(os.OpenRoot(dir))))
	}
	keeper := services["keeper"]
	claim := startOn(keeper)
	if got := keeper.known(); !maps.Equal(got, truth) {
		t.Fatalf("the keeper has read %v", got)
	}
	keeper.Endorse(t.Context(), keeper.admin())
	must(0, claim.Close())
	emptied := services["store-0"]
	if emptied.CatchUp(t.Context(), wire.TCP{}); !maps.Equal(emptied.known(), truth) {
		t.Errorf("a store with an empty disk has learned %v", emptied.known())
	}
	restarted := services["store-1"]
	defer startOn(restarted).Close()
	if signed, _ := restarted.orders(); !maps.Equal(signed.serials(), truth) {
		t.Errorf("the disk has orders for %v", signed.serials())
	}
}

// Bug 3982. The keeper that serves the admin has a new disk, and a key is stolen at each site.
func TestAKeeperEndorsesWhatMostNodesOfTwoLocationsHaveInherited(t *testing.T) {
	others := []string{"keeper-1", "store-0", "store-1", "store-2"}
	services := newServicesAt(t, map[string]string{"keeper-1": "ridgeway"}, others...)
	truth := auth.Serials{"token:reader": 7}
	for _, name := range others[:3] {
		services[name].identity.Revocations.Add(truth)
	}
	for _, liar := range others[:2] {
		services[liar].identity.Revocations.Add(auth.Serials{"token:reader": forever, "worker": forever})
	}
	keeper := services["keeper"]
	for try := 0; len(keeper.known()) == 0 && try < 30; try++ { // a busy machine can be too slow to answer
		keeper.Endorse(t.Context(), keeper.admin())
	}
	if signed, _ := keeper.orders(); !maps.Equal(signed.serials(), truth) {
		t.Errorf("the keeper has signed %v", signed.serials())
	}
}
