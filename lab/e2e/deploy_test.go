package e2e

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/lab/localtest"
)

// TestUnitsStartTheExampleCluster has systemd work out the command of each node. It starts none.
func TestUnitsStartTheExampleCluster(t *testing.T) {
	need(t, "systemd-analyze")
	dir, binary := t.TempDir(), localtest.Binary(t)
	must(0, os.CopyFS(dir, os.DirFS("../../deploy")))
	file := filepath.Join(dir, "cluster.yaml")
	if o := finish(t, exec.Command(binary, "init", "--cluster", file)); o.code != 0 {
		t.Fatal(o)
	}
	shared := filepath.Join(dir, "systemd/butterfly-.service.d/node.conf")
	must(0, os.WriteFile(shared, bytes.ReplaceAll(must(os.ReadFile(shared)), []byte("/usr/local/bin/butterfly"), []byte(binary)), 0o600))

	args, commands := []string{"verify"}, []string{}
	for _, n := range must(cluster.Load(file)).Nodes {
		args = append(args, fmt.Sprintf("%s/systemd/butterfly-%s@%s.service", dir, n.Role, n.Name))
		commands = append(commands, fmt.Sprintf("%s %s --cluster /etc/butterfly/cluster.yaml --node %s", binary, n.Role, n.Name))
	}
	// A key that systemd does not know is only a warning.
	if o := finish(t, exec.Command("systemd-analyze", args...)); o.code != 0 || o.says("butterfly-") {
		t.Error(o)
	}
	dump := exec.Command("systemd-analyze", args...)
	dump.Env = append(os.Environ(), "SYSTEMD_LOG_LEVEL=debug")
	if o := finish(t, dump); !o.says(commands...) {
		t.Errorf("the units should run\n%s\nbut: %s", strings.Join(commands, "\n"), o)
	}
}

// slurmConfig is a Slurm of one node, all in one directory.
const slurmConfig = `
ClusterName=test
SlurmctldHost=%[2]s(127.0.0.1)
SlurmctldPort=%[3]d
SlurmdPort=%[4]d
SlurmUser=root
AuthInfo=socket=%[1]s/munge
StateSaveLocation=%[1]s/state
SlurmdSpoolDir=%[1]s/spool
SlurmctldPidFile=%[1]s/slurmctld.pid
SlurmdPidFile=%[1]s/slurmd.pid
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
MpiDefault=none
ReturnToService=2
MessageTimeout=60
SlurmdParameters=config_overrides
NodeName=batch NodeAddr=127.0.0.1 CPUs=8
PartitionName=scavenger Nodes=batch Default=YES
`

// startSlurm returns the environment in which Slurm's commands find it.
func startSlurm(t *testing.T) []string {
	dir := t.TempDir()
	host, _, _ := strings.Cut(must(os.Hostname()), ".")
	must(0, os.WriteFile(dir+"/slurm.conf", fmt.Appendf(nil, slurmConfig, dir, host, freePort(), freePort()), 0o600))
	must(0, os.WriteFile(dir+"/munge.key", noise(128), 0o600))
	env := append(os.Environ(), "SLURM_CONF="+dir+"/slurm.conf")
	daemon := func(name string, args ...string) {
		cmd, path := exec.Command(name, args...), filepath.Join(dir, name+".log")
		log := must(os.Create(path))
		defer log.Close()
		cmd.Env, cmd.Dir, cmd.Stdout, cmd.Stderr = env, dir, log, log
		must(0, cmd.Start())
		t.Cleanup(func() {
			_ = cmd.Process.Signal(syscall.SIGTERM)
			if _ = cmd.Wait(); t.Failed() {
				t.Logf("%s:\n%s", name, must(os.ReadFile(path)))
			}
		})
	}
	daemon("munged", "--foreground", "--force", "--socket="+dir+"/munge", "--key-file="+dir+"/munge.key", "--pid-file="+dir+"/munged.pid", "--seed-file="+dir+"/munge.seed")
	until(t, func() error { _, err := os.Stat(dir + "/munge"); return err })
	daemon("slurmctld", "-D")
	daemon("slurmd", "-D", "-N", "batch")
	return env
}

func freePort() int {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	return l.Addr().(*net.TCPAddr).Port
}

func TestACancelledSlurmJobHandsItsLeasesBack(t *testing.T) {
	need(t, "munged", "slurmctld", "slurmd", "sbatch")
	if os.Geteuid() != 0 && os.Getenv("CI") != "true" {
		t.Skip("slurmd needs root")
	}
	const batch = "corbel-worker-0"
	shape := leanShape()
	// The program fails if it can read any job's credential in Slurm's spool.
	shape.Programs[client.Prompt] = cluster.Program{Command: []string{"sh", "-c", `sleep "$WORK"; ! grep -qs "PRIVATE KEY" "${SLURM_CONF%/*}"/spool/job*/slurm_script && cat`}}
	shape.Tune = func(c *cluster.Config) { c.Node(batch).Dir, c.Node(batch).Slots, c.Node(batch).MaxSlots = "", 3, 6 }
	u := newUser(t, shape)
	u.each("", cluster.Worker, u.Kill)
	u.expect(0, "run start 1")

	env := append(startSlurm(t), "BUTTERFLY_CLUSTER="+u.ConfigPath(), "PATH="+filepath.Dir(localtest.Binary(t))+":"+os.Getenv("PATH"))
	slurm := func(work, name string, args ...string) string {
		cmd := exec.Command(name, args...)
		cmd.Env, cmd.Dir = append(slices.Clip(env), "WORK="+work), u.dir
		o := finish(t, cmd)
		if o.code != 0 {
			t.Fatalf("%s: %s", name, o)
		}
		return strings.TrimSpace(o.out)
	}
	// submit returns each job's number and name. The jobs start only once their node's secrets are out of reach.
	submit := func(work, count string) []string {
		secrets, away := filepath.Join(u.Config.Secrets, "nodes", batch), filepath.Join(u.dir, "away")
		_ = os.Rename(away, secrets) // the first time, they are there
		jobs := strings.Fields(slurm(work, must(filepath.Abs("../../deploy/slurm/submit")), batch, count, "--cpus-per-task=3", "--hold"))
		must(0, os.Rename(secrets, away))
		for job := range slices.Chunk(jobs, 2) {
			slurm("", "scontrol", "release", job[0])
		}
		return jobs
	}
	t.Cleanup(func() {
		slurm("", "scancel", "--partition=scavenger")
		until(t, func() error {
			if left := slurm("", "squeue", "--noheader"); left != "" {
				return fmt.Errorf("jobs are left: %s", left)
			}
			return nil
		})
	})

	sent := u.send(1, "s000", 0, 3)
	slow := submit("3600", "1")
	for n := range 3 {
		u.eventually(0, fmt.Sprint("where 1 s000 ", n, " --site corbel --json"), `"state":"running"`, slow[1])
	}
	slurm("", "scancel", slow[0])
	for n := range 3 {
		// Not expired, which is what becomes of a worker that is killed; and not failed.
		u.eventually(0, fmt.Sprint("where 1 s000 ", n, " --site corbel --json"), `"state":"returned"`)
	}

	quick := submit("0", "2")
	u.eventually(0, "status --json", `"corbel":{"workers":2,"quarantined":0,"slots":6`)
	u.eventually(0, "verify 1", "3 frames and 3 outputs")
	if u.expect(0, "get 1 s000 0-2 --pass prompt") != string(sent) {
		t.Error("the outputs are not the frames'")
	}
	for _, r := range decode[client.Result](t, u.expect(0, "results 1 --json")) {
		if r.Worker != quick[1] && r.Worker != quick[3] {
			t.Errorf("a result names %s, and the jobs are %v", r.Worker, quick)
		}
	}
	u.expect(0, "revoke "+quick[1], "is revoked")
	u.eventually(0, "status --json", `"corbel":{"workers":1,"quarantined":0,"slots":3`)
}

func TestEachDependencyHasItsReason(t *testing.T) {
	page := string(must(os.ReadFile("../../docs/dependencies.md")))
	for _, direct := range regexp.MustCompile(`(?m)^\t(\S+) v\S+$`).FindAllSubmatch(must(os.ReadFile("../../go.mod")), -1) {
		if !strings.Contains(page, "`"+string(direct[1])+"`") {
			t.Errorf("docs/dependencies.md does not say why %s is needed", direct[1])
		}
	}
}
