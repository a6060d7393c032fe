package e2e

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

func TestAnotherBuildWorksBesideThisOneAndShowsInItsMetrics(t *testing.T) {
	u := newUser(t, leanShape())
	next := filepath.Join(u.dir, "butterfly-next")
	const module = "github.com/halcyon-daq/butterfly"
	build := exec.Command("go", "build", "-buildvcs=false",
		"-ldflags=-X "+module+"/internal/base/version.release=v9.9.9", "-o", next, module+"/cmd/butterfly")
	if o := finish(t, build); o.code != 0 {
		t.Fatal(o)
	}
	if o := finish(t, exec.Command(next, "version")); !o.says("butterfly v9.9.9 (protocol 6") {
		t.Fatal(o)
	}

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
	u.expect(0, "run start 1")
	u.send(1, "s000", 0, 2)
	u.send(1, "s001", 0, 2)
	u.expect(0, "run end 1 --frames 2")
	u.expect(0, "wait 1")
	u.eventually(0, "verify 1")
	if _, metrics := u.outsider().ask(http.MethodGet, "https://"+store.Addr+"/metrics", nil); !strings.Contains(string(metrics), `butterfly_build_info{build="v9.9.9"} 1`) {
		t.Errorf("%s does not name its build in its metrics", store.Name)
	}
}

func TestEveryRoleRefusesADirectoryOfTheFirstFormat(t *testing.T) {
	u := newUser(t, leanShape())
	u.Stop()
	const firstFormat = "cluster c\nnode a\ncrc32 e5b8bc13\n"
	for _, n := range u.Info().Nodes {
		if n.Role == cluster.Worker {
			continue // it keeps nothing
		}
		owner := filepath.Join(n.Dir, "owner")
		if err := os.WriteFile(owner, []byte(firstFormat), 0o644); err != nil {
			t.Fatal(err)
		}
		const listing = "find . -printf '%p %s %T@\\n' | sort"
		list := exec.Command("sh", "-c", "cd "+n.Dir+" && "+listing)
		before := finish(t, list).out
		if o := finish(t, exec.Command(n.Argv[0], n.Argv[1:]...)); o.code == 0 || !o.says("it is in format 1", "nothing in it was changed") {
			t.Errorf("%s: %s", n.Name, o)
		}
		if after := finish(t, exec.Command(list.Path, list.Args[1:]...)).out; after != before {
			t.Errorf("%s changed its directory from\n%s\nto\n%s", n.Name, before, after)
		}
	}
}
