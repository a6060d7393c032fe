package node

import (
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/base/statefile"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

func claim(dir, clusterName, name string) (io.Closer, error) {
	n := &Node{
		Config: cluster.NewLive(&cluster.Config{Name: clusterName}),
		Self:   &cluster.Node{Name: name, Location: "ridgeway", Dir: dir}, Log: slog.New(slog.DiscardHandler),
	}
	return n.claimDir(assert.Must(statefile.OpenDir(dir)))
}

// expect claims a directory and lets it go. An empty refusal expects success.
func expect(t *testing.T, dir, clusterName, name, refusal string) {
	t.Helper()
	lock, err := claim(dir, clusterName, name)
	if err == nil {
		lock.Close()
	}
	if (err == nil) != (refusal == "") || err != nil && !strings.Contains(err.Error(), refusal) {
		t.Fatalf("%s of %s: got %v, want %q", name, clusterName, err, refusal)
	}
}

func TestADirectoryHasOneProcess(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new")
	lock, err := claim(dir, "c", "a")
	if err != nil {
		t.Fatal(err)
	}
	expect(t, dir, "c", "a", "in use by another process")
	lock.Close()
	expect(t, dir, "c", "a", "")
}

func TestADirectoryHasOneOwner(t *testing.T) {
	dir := t.TempDir()
	expect(t, dir, "c", "a", "")
	expect(t, dir, "c", "b", "belongs to node a of cluster c")
	expect(t, dir, "d", "a", "belongs to node a of cluster c")
	if err := os.Remove(filepath.Join(dir, ownerFile)); err != nil {
		t.Fatal(err)
	}
	expect(t, dir, "c", "b", "")
}

// A store's copies would count as the other site's, and frames that one site has twice would be called saved.
func TestAStoreDoesNotChangeSiteByATypo(t *testing.T) {
	self := &cluster.Node{Name: "a", Role: cluster.Store, Location: "ridgeway", Dir: t.TempDir()}
	n := &Node{Config: cluster.NewLive(&cluster.Config{Name: "c"}), Self: self, Log: slog.New(slog.DiscardHandler)}
	lock, err := n.claimDir(assert.Must(os.OpenRoot(self.Dir)))
	if err != nil {
		t.Fatal(err)
	}
	lock.Close()
	self.Location = "corbel"
	if _, err := n.claimDir(assert.Must(os.OpenRoot(self.Dir))); err == nil || !strings.Contains(err.Error(), "written at ridgeway") {
		t.Errorf("got %v", err)
	}
}

func TestADamagedOwnerFileIsMended(t *testing.T) {
	dir := t.TempDir()
	good := owner{dirFormat, "c", "a", "ridgeway"}.String()
	for i := range good {
		damaged := []byte(good)
		damaged[i] ^= 1 << (i % 8)
		if err := os.WriteFile(filepath.Join(dir, ownerFile), damaged, 0o644); err != nil {
			t.Fatal(err)
		}
		expect(t, dir, "c", "a", "")
		expect(t, dir, "c", "b", "belongs to node a")
	}
}

func TestAnotherFormatIsRefusedAndLeftAlone(t *testing.T) {
	for lines, refusal := range map[string]string{
		"cluster c\nnode a\n":             "it is in format 1",
		"format 3\nsomething quite new\n": "it is in format 3",
	} {
		path := filepath.Join(t.TempDir(), ownerFile)
		if err := os.WriteFile(path, []byte(statefile.WithChecksum(lines)), 0o644); err != nil {
			t.Fatal(err)
		}
		expect(t, filepath.Dir(path), "c", "a", refusal)
		if text, _ := os.ReadFile(path); string(text) != statefile.WithChecksum(lines) {
			t.Errorf("the owner file became %q", text)
		}
	}
}

func FuzzParseOwner(f *testing.F) {
	f.Add(owner{dirFormat, "c", "a", "ridgeway"}.String())
	f.Fuzz(func(t *testing.T, text string) {
		if o, ok := parseOwner(text); ok && o.format == dirFormat && (o.cluster == "" || o.node == "") {
			t.Errorf("%q names nobody", text)
		}
	})
}
