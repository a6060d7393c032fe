package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
)

// Bug 6102. This sbatch runs the job at once, with no more environment than SBATCH_EXPORT=NONE leaves.
func TestASlurmJobNeedsNoEnvironmentOfItsSubmitter(t *testing.T) {
	t.Parallel()
	bin := t.TempDir()
	for name, text := range map[string]string{
		"butterfly": `[ "$1" = credential ] || echo "$*"`,
		"sbatch":    `cat >"$0.job"; env -i PATH="$PATH" SLURM_CPUS_PER_TASK=8 sh "$0.job"`,
	} {
		assert.Must(0, os.WriteFile(filepath.Join(bin, name), []byte("#!/bin/sh\n"+text), 0o700))
	}
	const file = `/etc/it's $a file`
	submit := exec.Command("../../deploy/slurm/submit", "cb-batch", "1")
	submit.Env = []string{"PATH=" + bin + ":" + os.Getenv("PATH"), "BUTTERFLY_CLUSTER=" + file}
	want := "worker --cluster " + file + " --node cb-batch"
	if said, err := submit.CombinedOutput(); err != nil || !strings.Contains(string(said), want) {
		t.Errorf("the job said %q: %v", said, err)
	}
}
