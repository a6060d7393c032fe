package auth

import (
	"crypto/x509"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newConfig(t testing.TB) *cluster.Config {
	c := &cluster.Config{Name: "halcyon", Secrets: t.TempDir(), Nodes: []*cluster.Node{
		{Name: "store", Location: "corbel", Role: cluster.Store, Addr: "st.corbel.example:7000"},
		{Name: "worker", Location: "corbel", Role: cluster.Worker},
	}}
	must(Init(c, false))
	return c
}

func tokensOf(c *cluster.Config) *Tokens { return must(NewTokens(must(LoadIdentity(c, c.Nodes[0])))) }

func TestInitWritesOnlyWhatIsNeeded(t *testing.T) {
	c := newConfig(t)
	expect := func(why string, renew bool, want ...string) {
		t.Helper()
		var got []string
		for _, path := range must(Init(c, renew)) {
			got = append(got, must(filepath.Rel(c.Secrets, path)))
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s: wrote %v, want %v", why, got, want)
		}
	}
	expect("again", false)
	c.Nodes = append(c.Nodes, &cluster.Node{Name: "new", Location: "corbel", Role: cluster.Store, Addr: "10.0.0.1:7000"})
	expect("a node added", false,
		"nodes/new/ca.pem", "nodes/new/issued.json", "nodes/new/node.pem", "issued.json")
	c.Nodes[0].Addr = "elsewhere.example:7000"
	expect("a node moved", false, "nodes/store/issued.json", "nodes/store/node.pem", "issued.json")
	expect("renewal", true, "nodes/store/issued.json", "nodes/store/node.pem", "nodes/worker/node.pem",
		"nodes/new/issued.json", "nodes/new/node.pem", "issued.json")

	must(0, os.Remove(tokenPath(c, ReaderToken)))
	expect("a token deleted", false, "tokens/reader", "issued.json")
	if _, err := Init(c, true, "stoer"); err == nil {
		t.Error("a misspelt name was taken")
	}
}

func TestSerialsRiseThoughTheClockGoesBack(t *testing.T) {
	c := newConfig(t)
	tomorrow := time.Now().Add(day).UnixMicro()
	must(
		0,
		os.WriteFile(
			filepath.Join(c.Secrets, issuedFile),
			must(json.Marshal(issuedList{issuedVersion, Serials{"store": tomorrow}, nil})),
			0o600,
		),
	)
	must(Init(c, true, "store"))
	if serial := must(LoadIdentity(c, c.Nodes[0])).Leaf().SerialNumber.Int64(); serial <= tomorrow {
		t.Errorf("serial %d follows %d", serial, tomorrow)
	}
}

func TestAMachineNeedsOnlyItsOwnSecrets(t *testing.T) {
	c := newConfig(t)
	machine := *c
	machine.Secrets = t.TempDir()
	own := os.DirFS(nodeDir(c, "store"))
	must(0, os.CopyFS(nodeDir(&machine, "store"), own))
	must(LoadIdentity(&machine, c.Nodes[0]))
	token := must(ReadToken(c, AdminToken))
	if _, err := tokensOf(&machine).Check(t.Context(), token, Admin, "/"); err != nil {
		t.Error(err)
	}

	_, key, _ := strings.Cut(string(must(os.ReadFile(filepath.Join(c.Secrets, authorityFile)))), "BEGIN PRIVATE KEY")
	for _, name := range must(fs.Glob(own, "*")) {
		if text := string(must(fs.ReadFile(own, name))); strings.Contains(text, token) || strings.Contains(text, key) {
			t.Errorf("%s gives away a token or the authority's key", name)
		}
	}
	if _, err := Init(&machine, false); err == nil {
		t.Error("Init made a second authority on a machine that has only a node's secrets")
	}
}

func TestOnlyOneSitesKeepersShareALeaseKey(t *testing.T) {
	c := newConfig(t)
	key := func(name, site string) string {
		n := &cluster.Node{Name: name, Location: site, Role: cluster.Keeper, Addr: "10.0.0.1:7000"}
		c.Nodes = append(c.Nodes, n)
		must(Init(c, true))
		return string(must(LoadLeaseKey(c, n)))
	}
	if first := key("first", "corbel"); key("later", "corbel") != first || key("far", "ridgeway") == first {
		t.Error("keys do not go by site")
	}
	if _, err := LoadLeaseKey(c, c.Node("worker")); err == nil {
		t.Error("a worker has a key")
	}
}

func TestSecretsArePrivate(t *testing.T) {
	c := newConfig(t)
	for _, name := range []string{authorityFile, "tokens/admin", "nodes/store/node.pem"} {
		if mode := must(os.Stat(filepath.Join(c.Secrets, name))).Mode(); mode&0o077 != 0 {
			t.Errorf("%s has mode %v", name, mode)
		}
	}
}

func TestANodeRefusesACertificateThatIsNotItsOwn(t *testing.T) {
	for name, change := range map[string]func(*cluster.Config){
		"role":     func(c *cluster.Config) { c.Nodes[1].Role = cluster.Keeper },
		"location": func(c *cluster.Config) { c.Nodes[1].Location = "ridgeway" },
		"cluster":  func(c *cluster.Config) { c.Name = "other" },
		"host":     func(c *cluster.Config) { c.Nodes[1].Addr = "10.0.0.9:1" },
	} {
		c := newConfig(t)
		change(c)
		if _, err := LoadIdentity(c, c.Nodes[1]); err == nil {
			t.Errorf("another %s was accepted", name)
		}
	}
}

func TestANodeRefusesACallerFromBeforeTheClusterWasRenamed(t *testing.T) {
	c := newConfig(t)
	old := must(LoadIdentity(c, c.Nodes[1])).Leaf()
	c.Name = "halcyon-2"
	must(Init(c, false))
	store, today := must(LoadIdentity(c, c.Nodes[0])), must(LoadIdentity(c, c.Nodes[1])).Leaf()
	if err := store.checkCaller([]*x509.Certificate{today}, nil); err != nil {
		t.Error(err)
	}
	if store.checkCaller([]*x509.Certificate{old}, nil) == nil {
		t.Error("a node of the old cluster is let in")
	}
}

func TestRenewalIsPickedUpAndDamageIsNot(t *testing.T) {
	c := newConfig(t)
	id := must(LoadIdentity(c, c.Nodes[0]))
	first := id.Leaf()
	must(Init(c, true))
	second := id.Leaf()
	if second.Equal(first) {
		t.Fatal("the old certificate is still in use")
	}
	path := filepath.Join(id.dir, pairFile)
	must(0, os.Remove(path))
	must(0, os.WriteFile(path, []byte("-----BEGIN CERT"), 0o600))
	if !id.Leaf().Equal(second) {
		t.Error("a half-copied file displaced the certificate")
	}
}

func TestAWrongCertificateDoesNotDisplaceTheRightOne(t *testing.T) {
	c, other := newConfig(t), newConfig(t)
	id := must(LoadIdentity(c, c.Nodes[0]))
	right := id.Leaf()
	path := filepath.Join(id.dir, pairFile)
	for whose, dir := range map[string]string{"another node's": nodeDir(c, c.Nodes[1].Name), "another authority's": nodeDir(other, c.Nodes[0].Name)} {
		must(0, os.Remove(path))
		must(0, os.Link(filepath.Join(dir, pairFile), path))
		if !id.Leaf().Equal(right) {
			t.Errorf("the node took up %s certificate", whose)
		}
	}
}

func TestRenewingNeverMakesAnAuthority(t *testing.T) {
	c := newConfig(t)
	c.Secrets = filepath.Join(t.TempDir(), "mistyped")
	if written, err := Init(c, true); err == nil || len(written) > 0 {
		t.Errorf("it wrote %v, and gave %v", written, err)
	}
}

func TestStaticTokens(t *testing.T) {
	c := newConfig(t)
	tokens := tokensOf(c)
	for name, allowed := range map[string][]Scope{
		AdminToken: {Read, Write, Control, Process, Admin}, PhysicistToken: {Read, Process}, ReaderToken: {Read}, DetectorToken: {Write, Control},
	} {
		for _, scope := range []Scope{Read, Write, Control, Process, Admin} {
			want := ErrOutOfScope
			if slices.Contains(allowed, scope) {
				want = nil
			}
			if _, err := tokens.Check(t.Context(), must(ReadToken(c, name)), scope, "/v1/runs"); !errors.Is(err, want) {
				t.Errorf("%s for %s: %v, want %v", name, scope, err, want)
			}
		}
	}
	reader := strings.SplitN(must(ReadToken(c, ReaderToken)), "-", 3)
	promoted, renewed := "admin-"+reader[1]+"-"+reader[2], "reader-"+reader[1]+"0-"+reader[2]
	for _, token := range []string{"", "a.b.c", promoted, renewed, must(ReadToken(newConfig(t), AdminToken))} {
		if _, err := tokens.Check(t.Context(), token, Read, "/"); err == nil || errors.Is(err, ErrOutOfScope) {
			t.Errorf("%q passed for genuine: %v", token, err)
		}
	}
}
