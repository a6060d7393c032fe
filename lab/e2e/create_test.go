package e2e

import (
	"crypto/tls"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// readiness is a node's status for /readyz, once it answers.
func (u user) readiness(n *cluster.Node) (status int) {
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: must(auth.LoadCA(auth.CAPath(u.Config)))}}
	defer transport.CloseIdleConnections()
	until(u.t, func() error {
		resp, err := (&http.Client{Transport: transport}).Get("https://" + n.Addr + "/readyz")
		if err != nil {
			return err
		}
		status = resp.StatusCode
		return resp.Body.Close()
	})
	return status
}

// reuseSecrets is the step by which an operator founds a cluster again under its old name.
func (u user) reuseSecrets() {
	must(0, os.WriteFile(filepath.Join(u.Config.Secrets, "unused"), nil, 0o600))
}

// Bugs 4125, 4126 and 5016. One member of the ledger never starts, and frames come before the founding.
func TestOnlyAnOperatorFoundsACluster(t *testing.T) {
	u := newOperator(t, leanShape())
	u.destroy(u.Config.Nodes...)
	u.reuseSecrets()
	u.startAllBut(u.Config.Select(local.Corbel, cluster.Ledger)...)
	early := u.send(1, "s000", 0, 2)
	u.atBothSites(0, "status", "butterfly cluster create")
	for _, role := range []cluster.Role{cluster.Keeper, cluster.Store, cluster.Buffer} {
		for _, n := range u.Config.Select("", role) {
			if u.readiness(n) == http.StatusOK {
				t.Errorf("%s is ready before the founding", n.Name)
			}
		}
	}

	text, other := string(must(os.ReadFile(u.ConfigPath()))), u.ConfigPath()+".other"
	must(0, os.WriteFile(other, []byte(strings.Replace(text, "rehearsal: true\n", "", 1)), 0o600))
	u.expect(
		cli.ExitUsage,
		"cluster create "+other,
		"fewer than 3 stores",
		"fewer than 3 ledger members",
		"one computer",
	)
	must(0, os.WriteFile(other, []byte(strings.Replace(text, "name: local-", "name: other-", 1)), 0o600))
	u.expect(exitRefused, "cluster create "+other, "another cluster file")

	u.expect(0, "cluster create "+u.ConfigPath()+" --patience 1m", "is founded")
	for _, keeper := range u.Config.Select("", cluster.Keeper) {
		until(t, func() error {
			if o := u.pipe(nil, "status --site "+keeper.Location); o.says("wipe") || o.says("backwards") {
				t.Fatalf("a new cluster says: %s", o)
			}
			return check(u.readiness(keeper) == http.StatusOK, keeper.Name+" is not ready")
		})
	}
	u.expect(0, "run start 1")
	if u.eventually(0, "get 1 s000 0-1 --pass prompt") != string(early) {
		t.Error("the frames from before the founding have other outputs")
	}
	u.expect(exitRefused, "cluster create "+u.ConfigPath(), "founded already")
	u.reuseSecrets()
	u.expect(exitRefused, "cluster create "+u.ConfigPath(), "founded already", "Nothing was changed")
}

func TestNewDisksTakeFramesWithNoLedgerAndNoKeeper(t *testing.T) {
	u := newOperator(t, leanShape())
	fresh := []*cluster.Node{u.Config.Node("readout-buffer-0"), u.Config.Node("corbel-store-0")}
	keepers := u.Config.Select("", cluster.Keeper)
	u.kill(keepers...)
	u.kill(u.Config.Select("", cluster.Ledger)...)
	u.destroy(fresh...)
	u.start(fresh...)
	data := u.send(1, "s000", 0, 2)
	for _, site := range u.Config.Sites {
		until(t, func() error { return check(u.onDisksOf(site, data[len(data)-32:]), site+" lacks a frame") })
	}
	for _, keeper := range keepers {
		must(0, u.StartNode(keeper.Name))
	}
	u.atBothSites(0, "run list", "1 never opened 2 2")
}

// The first process was killed after the founding, before it had noted that.
func TestAnInterruptedUpIsResumed(t *testing.T) {
	u := newOperator(t, leanShape())
	data := u.take(1, 2)
	u.atBothSites(0, "get 1 s000 0-1 --local")
	u.kill(u.Config.Nodes...)
	note := filepath.Join(filepath.Dir(u.ConfigPath()), "unfounded")
	must(0, os.WriteFile(note, nil, 0o600))
	must(0, u.Start(t.Context()))
	if _, err := os.Stat(note); err == nil || u.eventually(0, "get 1 s000 0-1") != string(data) {
		t.Error("the directory still passes for new, or has lost its frames")
	}
}
