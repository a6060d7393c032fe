package gossip

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// Bug 3748.
func TestOnlyAnotherLocationConfirmsAKeepersList(t *testing.T) {
	list := func(keeper *Service) (body, doubt string) {
		w := httptest.NewRecorder()
		must(0, keeper.list(w, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)))
		return w.Body.String(), w.Header().Get(client.BehindHeader)
	}
	away := map[string]string{"keeper-1": "ridgeway"}
	if _, doubt := list(newServicesAt(t, away, "store-0", "store-1")["keeper"]); doubt == "" {
		t.Error("a keeper that hears only its own site has no doubt")
	}

	services := newServicesAt(t, away, "keeper-1")
	other := services["keeper-1"]
	other.heed(other.ordered(auth.Serials{"token:reader": 7}))
	body, doubt := list(services["keeper"])
	for try := 0; doubt != "" && try < 30; try++ { // a busy machine can be too slow to answer
		body, doubt = list(services["keeper"])
	}
	if doubt != "" || !strings.Contains(body, "token:reader") {
		t.Errorf("a keeper that has missed a revocation lists %s, with the doubt %q", body, doubt)
	}
}
