package resultdb

import (
	"errors"
	"io/fs"
	"maps"
	"os/exec"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/lab/drill/rig/namespace"
	"github.com/halcyon-daq/butterfly/lab/drill/rig/volume"
)

// A power cut once undid the file's last renaming, and the keeper took a ledger that it had just refused.
func TestMarksSurviveAPowerCut(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, exec.ErrNotFound) {
			t.Skipf("this machine cannot make volumes: %v", err)
		} else if err != nil {
			t.Fatal(err)
		}
	}
	images, at := t.TempDir(), t.TempDir()
	mounts, err := namespace.NewMounts()
	must(err)
	defer mounts.Close()
	disk, err := volume.NewPool(mounts, images).Mount(at, 1<<30)
	must(err)
	defer disk.Close()

	m, last := memory{dir: mounts.Path(at)}, results.Marks{"keeper": 2}
	if err := errors.Join(m.save(results.Marks{"keeper": 1}), m.save(last), disk.CutPower()); err != nil {
		t.Fatal(err)
	}
	if got, err := m.recall(); err != nil || !maps.Equal(got, last) {
		t.Fatalf("recalled %v, %v; want %v", got, err, last)
	}
}
