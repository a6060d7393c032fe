package worker

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/assert"
	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/work"
)

// Bug 2111.
func TestAWorkerLeavesAnotherMachinesScratchAlone(t *testing.T) {
	shared := t.TempDir()
	theirs := filepath.Join(shared, scratchPrefix+"1")
	assert.Must(0, errors.Join(os.Mkdir(theirs, 0o700), os.Symlink("far-away 1234", filepath.Join(theirs, "maker"))))
	assert.Must(openScratch(shared)).close()
	if _, err := os.Stat(theirs); err != nil {
		t.Error(err)
	}
}

// Bug 2111.
func TestATaskWhoseScratchIsRemovedIsHandedBack(t *testing.T) {
	t.Parallel()
	inEachConvention(t, runsLines(t), func(t *testing.T, spec cluster.Program) {
		meet := t.TempDir()
		b := newBench(t, spec, t.TempDir())
		made := make(chan harvest)
		go func() {
			made <- b.harvest(t, fmt.Sprintf(": >file; cd %s; : >made; until [ -e gone ]; do sleep 0.01; done", meet))
		}()
		eventually(t, "the file is made", func() bool { _, err := os.Stat(meet + "/made"); return err == nil })
		assert.Must(0, os.Rename(b.programs.scratch.dir, filepath.Join(t.TempDir(), "removed")))
		write(t, meet+"/gone", "", 0o600)
		if h := <-made; h.State != work.Returned || !strings.Contains(h.Error, "was removed") {
			t.Errorf("it is %s, with the files %q: %s", h.State, h.files, h.Error)
		}
		if h := b.harvest(t, `rmdir "$PWD"`); h.State == work.Failed || len(h.files) > 0 {
			t.Errorf("a task that removed its own directory is %s, with %q: %s", h.State, h.files, h.Error)
		}
		if h := b.harvest(t, ": >file"); len(h.files) != 1 {
			t.Errorf("the next task has the files %q: %s", h.files, h.Error)
		}
	})
}
