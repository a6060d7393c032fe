package worker

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/worker/sandbox"
)

// Bug 204.
func TestViewLetsNoProgramChangeItsNeighboursFiles(t *testing.T) {
	t.Parallel()
	p := evaluating(t, t.TempDir())
	if p.sandbox.Kind != sandbox.Namespaces {
		t.Skip("this machine has no namespaces")
	}
	store, worker, elsewhere := t.TempDir(), t.TempDir(), t.TempDir()
	p.node.Config.Now().Nodes = []*cluster.Node{
		{Role: cluster.Store, Dir: store}, {Role: cluster.Worker, Dir: worker}, {Role: cluster.Store, Dir: elsewhere},
	}
	files := []string{store + "/owner"}
	for _, parent := range []string{worker, filepath.Dir(p.scratch.dir)} {
		other := assert.Must(openScratch(parent))
		defer other.close()
		files = append(files, other.newPath())
	}
	for _, file := range files {
		write(t, file, "sound", 0o600)
		p.protectNeighbours()
		outputOf(t, p, "f="+file+`; d=${f%/*}; unshare -Urm sh -c "umount $d; mount -o remount,bind,rw $d; rm $f"
			(printf forged >$f); rm -r $d; mv $d $d.moved; :`)
		if now, err := os.ReadFile(file); string(now) != "sound" {
			t.Errorf("%s has %q: %v", file, now, err)
		}
	}
	outputOf(t, p, "touch x $TMPDIR/x "+elsewhere+"/x "+worker+"/x")
}

// Bug 3965. It is not parallel, since other tests look at the directories around theirs.
func TestANeighboursDirectoryThatHangsStopsNoProgram(t *testing.T) {
	p := evaluating(t, t.TempDir())
	server, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil || p.sandbox.Kind != sandbox.Namespaces {
		t.Skip("this machine has no FUSE, or no namespaces")
	}
	defer server.Close()
	disk := t.TempDir()
	write(t, disk+"/store/owner", "sound", 0o600)
	defer assert.Must(openScratch(disk + "/worker")).close()
	p.node.Config.Now().Nodes = []*cluster.Node{
		{Role: cluster.Store, Dir: disk + "/store"}, {Role: cluster.Worker, Dir: disk + "/worker"},
	}
	p.sandbox.KeepUnmountable(localDataDirs(p.node.Config.Now()))
	p.protectNeighbours()
	options := fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0,allow_other", server.Fd())
	if err := unix.Mount("hung", disk, "fuse", 0, options); err != nil {
		t.Skipf("cannot mount: %v", err)
	}
	defer unix.Unmount(disk, unix.MNT_DETACH)
	assert.Must(0, unix.Mount("", disk, "", unix.MS_SHARED, "")) // or programs would get no namespace

	// The first task begins before the worker knows.
	outputs := make(chan string)
	go func() { outputs <- outputOf(t, p, "echo first") }()
	go func() {
		p.protectNeighbours()
		outputs <- outputOf(t, p, "echo next")
	}()
	eventually(t, "the worker has found that both hang", func() bool {
		return hangs(disk+"/store") && hangs(disk+"/worker")
	})
	if got := []string{<-outputs, <-outputs}; !slices.Contains(got, "first\n") || !slices.Contains(got, "next\n") {
		t.Errorf("they gave %q", got)
	}
	server.Close()
	eventually(t, "the worker looks at it again", func() bool { return !hangs(disk + "/store") })
}
