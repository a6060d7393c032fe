package worker

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/assert"
	"github.com/halcyon-daq/butterfly/internal/cluster"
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
