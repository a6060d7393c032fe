package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

const batchNode = "corbel-worker-0"

// newBatchUser has no worker running, and room for two jobs of batchNode.
func newBatchUser(t *testing.T) user {
	shape := leanShape()
	// The program fails if it can read its job's credential.
	shape.Programs[client.Prompt] = cluster.Program{Command: []string{"sh", "-c", `! grep -qs KEY "$CREDENTIAL" && cat`}}
	shape.Tune = func(c *cluster.Config) { c.Node(batchNode).Dir, c.Node(batchNode).MaxSlots = "", 4 }
	u := newUser(t, shape)
	u.each("", cluster.Worker, u.Kill)
	return u
}

func (u user) credential(job, lifetime string) []byte {
	return []byte(u.expect(0, fmt.Sprint("credential --cluster ", u.ConfigPath(), " --node ", batchNode, " --lifetime ", lifetime, " ", job)))
}

// job is a worker that has the cluster file and its credential, and no secrets directory.
func (u user) job(credential []byte) *exec.Cmd {
	dir := u.t.TempDir()
	must(0, os.WriteFile(filepath.Join(dir, "cluster.yaml"), must(os.ReadFile(u.ConfigPath())), 0o600))
	must(0, os.WriteFile(filepath.Join(dir, "credential"), credential, 0o600))
	cmd := u.command("worker --cluster cluster.yaml --credential credential --node " + batchNode)
	cmd.Dir, cmd.Env = dir, append(cmd.Env, "CREDENTIAL="+filepath.Join(dir, "credential"))
	return cmd
}

func (u user) startJob(credential []byte) {
	cmd := u.job(credential)
	must(0, cmd.Start())
	u.t.Cleanup(func() { _ = cmd.Wait() }) // the test's end kills it
}

func TestJobsAreRevokedAloneOrWithTheirNode(t *testing.T) {
	u := newBatchUser(t)
	everywhere := addresses(u.Config.Nodes)
	first, second := u.credential("first", "1h"), u.credential("second", "1h")
	u.startJob(first)
	u.expect(0, "run start 1")
	u.send(1, "s000", 0, 1)
	u.eventually(0, "results 1 --json", `"worker":"`+batchNode+`/first"`, `"status":"ok"`)

	leaked := u.thiefWith(first)
	open := leaked.getsIn(everywhere...)
	u.expect(0, "revoke "+batchNode+"/frist", "check its spelling")
	u.expect(0, "revoke "+batchNode+"/first", "is revoked")
	leaked.isCutOff(open)
	leaked.staysOut(everywhere...)

	u.startJob(second)
	u.send(1, "s000", 1, 1)
	u.eventually(0, "results 1 --json", `"worker":"`+batchNode+`/second"`)

	other := u.thiefWith(second)
	open = other.getsIn(everywhere...)
	u.expect(0, "revoke "+batchNode)
	other.isCutOff(open)
	other.staysOut(everywhere...)
	third := u.credential("third", "1h")
	u.thiefWith(third).staysOut(everywhere...)
	if o := finish(t, u.job(third)); o.code != 1 || !o.says("keepers refuse") {
		t.Errorf("a job that is shut out should give its machine back, but: %s", o)
	}
}

func TestAJobsCredentialExpires(t *testing.T) {
	u := newBatchUser(t)
	store := u.Config.Node("corbel-store-0").Addr
	credential := u.credential("brief", "8s")
	leaked := u.thiefWith(credential)
	open := leaked.getsIn(store)
	if o := finish(t, u.job(credential)); o.code != 0 || !o.says("about to expire") {
		t.Errorf("the job should stop by itself, but: %s", o)
	}
	leaked.isCutOff(open)
	leaked.staysOut(store)
}

func TestARevokedJobsResultsAreListedAndRedone(t *testing.T) {
	u := newBatchUser(t)
	const rogue = batchNode + "/first"
	u.startJob(u.credential("first", "1h"))
	u.expect(0, "run start 1 --param gain=7")
	u.send(1, "s000", 0, 1)
	u.send(1, "s001", 1, 1)
	until(t, func() error {
		if o := u.pipe(nil, "results 1 --json"); strings.Count(o.out, `"worker":"`+rogue+`"`) != 2 {
			return fmt.Errorf("the job should have two results: %s", o)
		}
		return nil
	})
	u.expect(0, "revoke "+rogue)

	u.startJob(u.credential("first-class", "1h"))
	u.send(1, "s000", 1, 1)
	u.send(1, "s001", 0, 1)
	u.eventually(0, "run end 1 --frames 2")
	u.expect(0, "wait 1")
	u.expect(0, "redo "+batchNode+"/frist", "No result")

	type redone struct{ Pass string }
	pass := decode[redone](t, u.expect(0, "redo --json "+rogue))[0].Pass
	u.expect(0, "wait 1 --json --pass "+pass, `"gain":"7"`)
	u.expect(0, "redo "+rogue+" 1", "pass "+pass+" redoes 2 results")
	var got []string
	for _, r := range decode[client.Result](t, u.expect(0, "results 1 --json --pass "+pass)) {
		got = append(got, fmt.Sprint(r.Stream, " ", r.Frame, " ", r.Worker))
	}
	slices.Sort(got)
	if want := []string{"s000 0 " + rogue + "-class", "s001 1 " + rogue + "-class"}; !slices.Equal(got, want) {
		t.Errorf("the new pass has %q, not %q", got, want)
	}
}
