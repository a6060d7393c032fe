package e2e

import (
	"context"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// diskArchive serves the bundles of run 7, and has no tape. It calls onRead before it gives any bytes.
func (u user) diskArchive(onRead func()) cluster.Archive {
	files := map[string][]byte{}
	names := u.fetchBundles(7)
	for i, b := range decode[[]client.Bundle](u.t, u.eventually(0, "bundles 7 --json --site corbel"))[0] {
		files["/raw/"+b.ArchivePath] = must(os.ReadFile(filepath.Join(u.dir, names[i])))
	}
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		data, ok := files[r.URL.Path]
		if !ok {
			http.NotFound(w, r)
			return
		}
		if r.Method == http.MethodGet {
			onRead()
		}
		w.Header().Set("Content-Length", fmt.Sprint(len(data)))
		w.Header().Set("Digest", "adler32="+adlerOf(data))
		w.Write(data)
	}))
	u.t.Cleanup(server.Close)
	ca := filepath.Join(u.dir, "archive.pem")
	must(0, os.WriteFile(ca, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o644))
	return cluster.Archive{URL: server.URL + "/raw", CA: ca, DiskOnly: true}
}

func TestARunIsPurgedOnlyIfItMetWhatEveryKeeperDemands(t *testing.T) {
	shape := leanShape()
	shape.Sites[0].Keepers = 2
	u := newUser(t, shape)
	u.expect(0, "run start 7")
	u.send(7, "s000", 0, 1)
	u.send(7, "s001", 0, 1)
	u.expect(0, "run end 7 --frames 1")
	u.expect(0, "wait 7 --site corbel")
	var duringCheck atomic.Pointer[func()]
	disk := u.diskArchive(func() {
		if do := duringCheck.Swap(nil); do != nil {
			(*do)()
		}
	})
	tape := cluster.Archive{URL: disk.URL, CA: disk.CA}
	ridgeway, corbel := u.Config.Select(local.Ridgeway, cluster.Keeper), u.Config.Select(local.Corbel, cluster.Keeper)
	restart := func(keepers []*cluster.Node, archive *cluster.Archive, unlisted ...*cluster.Node) {
		file := *u.Config
		file.Archive, file.Nodes = archive, slices.DeleteFunc(slices.Clone(file.Nodes), func(n *cluster.Node) bool { return slices.Contains(unlisted, n) })
		must(0, os.WriteFile(u.ConfigPath(), must(yaml.Marshal(&file)), 0o600))
		ctx, cancel := context.WithTimeout(t.Context(), hangLimit)
		defer cancel()
		for _, k := range keepers {
			must(0, u.StopNode(k.Name))
			must(0, u.StartNode(k.Name))
		}
		for _, k := range keepers {
			must(0, u.WaitReady(ctx, k.Name))
		}
	}
	added := ridgeway[1:]

	// The run is in its grace when a file comes to demand tape.
	restart(corbel, &disk)
	u.eventually(0, "run delete 7 --site corbel", "checked at")
	restart(added, &tape)
	u.eventually(0, "run list --site corbel", "run 7: not checked")
	u.expect(exitRefused, "run delete 7 --now --site corbel", "delete it again")
	u.expect(exitRefused, "run delete 7 --site corbel", "names an archive on tape")
	u.expect(0, "run undelete 7 --site corbel")

	// It comes to demand tape during the check.
	restart(added, &disk)
	duringCheck.Store(new(func() {
		restart(added, &tape)
		u.expect(0, "run undelete 7 --site corbel") // a write, by which Corbel's keeper has seen the ledger's list
	}))
	until(t, func() error {
		u.expect(exitRefused, "run delete 7 --site corbel", "names an archive on tape")
		return check(duringCheck.Load() == nil, "the archive was not read")
	})

	// The only keeper that names tape is not in Corbel's file. It is heeded until the map is without it.
	restart(corbel, nil, added...)
	u.eventually(exitRefused, "run delete 7 --site corbel", "names an archive on tape", "butterfly cluster apply")
	must(0, u.StopNode(added[0].Name))
	u.expect(0, "cluster apply --site corbel "+u.ConfigPath(), "- archive.url")
	u.eventually(0, "run delete 7 --site corbel")
	u.expect(0, "run delete 7 --now --site corbel", "for good")
}
