package ledger

import (
	"bytes"
	"context"
	"encoding/pem"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
)

// etcd cannot parse such a file. That once passed for damage, at every member at once.
func TestARevocationListAmongTheAuthoritiesErasesNothing(t *testing.T) {
	b := newBench(t, "guarded", 1)
	b.write(10)
	b.kill(b.at("")...)
	b.each(b.at(""), func(name string) error {
		path := tlsFiles(b.node(name)).TrustedCAFile
		ca, err := os.ReadFile(path)
		check(t, err)
		return os.WriteFile(path, append(ca, pem.EncodeToMemory(&pem.Block{Type: "X509 CRL", Bytes: []byte("a list")})...), 0o600)
	})
	b.start(b.at("")...)
	b.verify()
	b.expectNoDamage()
}

func TestAMemberThatCannotStartKeepsItsData(t *testing.T) {
	const victim = "corbel-ledger-0"
	b := newBench(t, "guarded", 1)
	b.write(10)
	b.verify()
	b.kill(victim)
	dir := b.Config.Node(victim).Dir

	for _, other := range []string{"etcd", "etcd-v3"} {
		check(t, os.Rename(b.data(victim), filepath.Join(dir, other)))
		before := filesIn(t, dir)
		b.failsToStart(victim, "this build reads only version 2")
		if !maps.EqualFunc(before, filesIn(t, dir), bytes.Equal) {
			t.Errorf("the member changed a directory that holds %s", other)
		}
		check(t, os.Rename(filepath.Join(dir, other), b.data(victim)))
	}

	// An error with no errno, that says nothing about the data.
	logs, err := filepath.Glob(filepath.Join(datadir.ToWALDir(b.data(victim)), "*.wal"))
	check(t, err)
	lock, err := fileutil.TryLockFile(logs[0], os.O_RDWR, 0o600)
	check(t, err)
	b.failsToStart(victim, "file already locked")
	check(t, lock.Close())

	b.start(victim)
	b.verify()
	b.expectNoDamage()
}

func TestWhatWasSetAsideStays(t *testing.T) {
	dir := filepath.Join(t.TempDir(), dataName)
	for _, content := range []string{"first", "second", "third"} {
		check(t, os.Mkdir(dir, 0o700))
		check(t, os.WriteFile(filepath.Join(dir, "db"), []byte(content), 0o600))
		_, err := setAside(dir, "damaged")
		check(t, err)
	}
	if kept := filesIn(t, filepath.Dir(dir)); len(kept) != 3 {
		t.Errorf("three directories were set aside, and there is %q", kept)
	}
	check(t, checkVersion(filepath.Dir(dir)))
}

// failsToStart demands that a member stops by itself, and says why.
func (b *bench) failsToStart(name, why string) {
	b.t.Helper()
	ended := make(chan struct{})
	b.mayEnd.Store(name, ended)
	b.start(name)
	b.awaitEnd(name, ended)
	if log := b.LogTail(name); !strings.Contains(log, why) {
		b.t.Errorf("%s should say %q:\n%s", name, why, log)
	}
}

func (b *bench) awaitEnd(name string, ended chan struct{}) {
	b.t.Helper()
	b.until(name+" to stop", func(ctx context.Context) bool {
		select {
		case <-ended:
			return true
		case <-ctx.Done():
			return false
		}
	})
}

func filesIn(t *testing.T, dir string) map[string][]byte {
	files := map[string][]byte{}
	check(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path], err = os.ReadFile(path)
		}
		return err
	}))
	return files
}

// Bug 509. The member that is down is the one that would have founded the ledger.
func TestANewLedgerIsFoundedOnAKeepersWord(t *testing.T) {
	b := newBench(t, "guarded", 1)
	members, keeper := b.at(""), b.node("corbel-keeper-0")
	b.kill(members...)
	b.wipe(members...)
	b.start(members[1:]...)
	b.until("a commit", func(ctx context.Context) bool {
		for _, name := range members[1:] {
			SayClusterIsNew(ctx, keeper.Client, b.Config.Node(name))
		}
		return b.put(ctx)
	})
	b.start(members[0])
	b.verify()
}
