package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/lab/localtest"
)

// graceful ends its output early at a signal, with status 0. Otherwise it works until there is a file "go" in $0.
const graceful = `trap 'echo partial; exit 0' TERM; : >$0/$$; until [ -e $0/go ]; do sleep 0.1; done; echo whole`

// Bug 943. Slurm signals a job's deepest processes first, and the worker last.
func TestSlurmsSignalsCutNoOutputShort(t *testing.T) {
	need(t, "munged", "slurmctld", "slurmd", "sbatch")
	if os.Geteuid() != 0 && os.Getenv("CI") != "true" {
		t.Skip("slurmd needs root")
	}
	const batch, tasks = "corbel-worker-0", 8
	shape, meet := leanShape(), t.TempDir()
	shape.Programs[client.Prompt] = cluster.Program{Command: []string{"sh", "-c", graceful, meet}}
	shape.Tune = func(c *cluster.Config) { c.Node(batch).Dir, c.Node(batch).Slots = "", tasks }
	u := newUser(t, shape)
	u.each("", cluster.Worker, u.Kill)
	u.expect(0, "run start 1")
	u.send(1, "s000", 0, tasks)

	path := filepath.Dir(localtest.Binary(t)) + ":" + os.Getenv("PATH")
	env := append(startSlurm(t), "BUTTERFLY_CLUSTER="+u.ConfigPath(), "PATH="+path)
	slurm := func(name string, args ...string) string {
		cmd := exec.Command(name, args...)
		cmd.Env, cmd.Dir = env, u.dir
		o := finish(t, cmd)
		if o.code != 0 {
			t.Fatalf("%s: %s", name, o)
		}
		return o.out
	}
	submit := func() {
		script := must(filepath.Abs("../../deploy/slurm/submit"))
		slurm(script, batch, "1", fmt.Sprint("--cpus-per-task=", tasks))
	}
	cancel := func() {
		slurm("scancel", "--partition=scavenger")
		until(t, func() error {
			if left := slurm("squeue", "--noheader"); left != "" {
				return fmt.Errorf("jobs are left: %s", left)
			}
			return nil
		})
	}
	t.Cleanup(cancel)

	submit()
	until(t, func() error {
		if begun := len(must(os.ReadDir(meet))); begun < tasks {
			return fmt.Errorf("only %d tasks have begun", begun)
		}
		return nil
	})
	cancel()
	must(0, os.WriteFile(filepath.Join(meet, "go"), nil, 0o600))
	submit()
	u.eventually(0, "verify 1", "8 frames and 8 outputs")
	if got := u.expect(0, "get 1 s000 0-7 --pass prompt"); got != strings.Repeat("whole\n", tasks) {
		t.Errorf("the outputs are %q", got)
	}
}
