package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/version"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// buildWithNextProtocol builds today's source, but for the version of its messages.
func buildWithNextProtocol(t *testing.T) string {
	dir, source := t.TempDir(), must(filepath.Abs("../../internal/base/version/version.go"))
	edited, overlay, binary := dir+"/version.go", dir+"/overlay.json", dir+"/butterfly"
	text := strings.Replace(string(must(os.ReadFile(source))),
		fmt.Sprint("Protocol = ", version.Protocol), fmt.Sprint("Protocol = ", version.Protocol+1), 1)
	for path, content := range map[string][]byte{
		edited:  []byte(text),
		overlay: must(json.Marshal(map[string]any{"Replace": map[string]string{source: edited}})),
	} {
		if err := os.WriteFile(path, content, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	build := exec.Command("go", "build", "-buildvcs=false", "-overlay", overlay, "-o", binary, "../../cmd/butterfly")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return binary
}

// Bug 1388: an operator who upgrades one node at a time waits for /readyz before the next.
func TestANodeThatNobodyUnderstandsIsNotReady(t *testing.T) {
	u := newUser(t, leanShape())
	next := buildWithNextProtocol(t)
	u.each("corbel", cluster.Store, u.Kill)
	store := u.Config.Select("corbel", cluster.Store)[0]
	for _, n := range u.Info().Nodes {
		if n.Name == store.Name {
			upgraded := exec.CommandContext(t.Context(), next, n.Argv[1:]...)
			if err := upgraded.Start(); err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { upgraded.Wait() })
		}
	}
	o, url := u.outsider(), "https://"+store.Addr
	for end := time.Now().Add(2 * time.Minute); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if answer, err := o.http.Get(url + "/healthz"); err == nil {
			answer.Body.Close()
			break
		}
	}
	status, answer := o.ask(http.MethodGet, url+"/readyz", nil)
	if status != http.StatusServiceUnavailable || !strings.Contains(string(answer), "CHANGELOG.md") {
		t.Errorf("/readyz says %d %s", status, answer)
	}
}
