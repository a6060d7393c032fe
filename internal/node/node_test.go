package node

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

func TestWhatEveryNodeServes(t *testing.T) {
	c, err := local.Prepare(t.TempDir(), local.DefaultShape(), "unused")
	if err != nil {
		t.Fatal(err)
	}
	defer c.Stop()
	self := c.Config.Nodes[0]
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan error)
	go func() {
		done <- Run(ctx, System, c.Config, self.Name, func(ctx context.Context, n *Node) error {
			return errors.Join(n.Serve(ctx, func() error { return errors.New("catching up") }), ctx.Err())
		})
	}()

	roots, _ := auth.LoadCA(auth.CAPath(c.Config))
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
	for _, want := range []struct {
		path, token string
		status      int
		text        string
	}{
		{"/healthz", "", 200, "ok"},
		{"/readyz", "", 503, "catching up"},
		{"/metrics", "", 401, ""},
		{"/metrics", auth.ReaderToken, 200, "butterfly_certificate_expiry_timestamp_seconds"},
		{"/debug/pprof/heap", auth.ReaderToken, 403, ""},
		{"/debug/pprof/goroutine?debug=1", auth.AdminToken, 200, "goroutine profile"},
	} {
		req, _ := http.NewRequest("GET", "https://"+self.Addr+want.path, nil)
		if token, err := auth.ReadToken(c.Config, want.token); err == nil {
			req.Header.Set("Authorization", "Bearer "+token)
		}
		resp, err := client.Do(req)
		for ; err != nil; resp, err = client.Do(req) {
			select {
			case err := <-done:
				t.Fatalf("the node ended: %v", err)
			case <-time.After(10 * time.Millisecond):
			}
		}
		text, _ := io.ReadAll(resp.Body)
		resp.Body.Close()
		if resp.StatusCode != want.status || !strings.Contains(string(text), want.text) {
			t.Errorf("%s as %q: %s %.200s", want.path, want.token, resp.Status, text)
		}
	}
	stop()
	if err := <-done; err != nil {
		t.Errorf("being told to stop is no failure: %v", err)
	}
}

func TestALedgerMemberDoesNotBeginWhereItsDiskShouldBe(t *testing.T) {
	c, err := local.Prepare(t.TempDir(), local.DefaultShape(), "unused")
	if err != nil {
		t.Fatal(err)
	}
	defer c.Stop()
	member := c.Config.Select("", cluster.Ledger)[0]
	member.Dir, c.Config.MountCheck = "/"+filepath.Base(filepath.Dir(t.TempDir())), true
	defer os.RemoveAll(member.Dir)
	err = Run(t.Context(), System, c.Config, member.Name, func(context.Context, *Node) error { return nil })
	if _, made := os.Stat(member.Dir); !errors.Is(err, disk.ErrNotMounted) || made == nil {
		t.Errorf("got %v, and made its directory: %t", err, made == nil)
	}
	if err := checkOffRoot("/dev/ledger/not-yet-made"); err != nil {
		t.Errorf("inside a mount point: %v", err)
	}
}
