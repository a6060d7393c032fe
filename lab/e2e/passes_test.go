package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// passDeadline is short enough for a test to sit out a third of it.
const passDeadline = 24 * time.Second

// A programmer is a user whose prompt program is a script that they can edit.
type programmer struct {
	outsider
	script string
}

func newProgrammer(t *testing.T, script string) programmer {
	return newProgrammerWithDeadline(t, script, passDeadline)
}

func newProgrammerWithDeadline(t *testing.T, script string, deadline time.Duration) programmer {
	p := programmer{script: filepath.Join(t.TempDir(), "reconstruct")}
	p.edit(script)
	shape := leanShape()
	shape.Programs = map[string]cluster.Program{
		client.Prompt: {Command: []string{"sh", p.script}},
		"copy":        {Command: []string{"cat"}},
		"absent":      {Command: []string{"/no/such/program"}},
	}
	shape.Tune = func(c *cluster.Config) { c.Deadline = deadline }
	p.outsider = newUser(t, shape).outsider()
	return p
}

func (p programmer) edit(script string) { must(0, os.WriteFile(p.script, []byte(script+"\n"), 0o600)) }

func (u user) pass(runAndName string) client.Pass {
	u.t.Helper()
	return decode[client.Pass](u.t, u.expect(0, "pass show --json "+runAndName))[0]
}

func (u user) awaitPass(runAndName string, holds func(client.Pass) bool) (pass client.Pass) {
	u.t.Helper()
	until(u.t, func() error {
		o := u.pipe(nil, "pass show --json "+runAndName)
		if o.code == 0 {
			if pass = decode[client.Pass](u.t, o.out)[0]; holds(pass) {
				return nil
			}
		}
		return fmt.Errorf("pass %s: %s", runAndName, o)
	})
	return pass
}

func (o outsider) expectStatus(want int, method, path, body string) {
	o.t.Helper()
	if status, answer := o.ask(method, o.keepers()[0]+"/v1/runs/"+path, []byte(body)); status != want {
		o.t.Errorf("%s %s %s got %d, not %d: %s", method, path, body, status, want, answer)
	}
}

func (o outsider) awaitPage() {
	o.t.Helper()
	until(o.t, func() error {
		if _, metrics := o.ask(http.MethodGet, o.keepers()[0]+"/metrics", nil); !strings.Contains(string(metrics), "\nbutterfly_keeper_stalled_prompt_passes 1\n") {
			return fmt.Errorf("no metric would page anyone")
		}
		return nil
	})
}

const printGain = `printf "gain=$BUTTERFLY_PARAM_GAIN"`

func TestARunThatIsOpenedLateGetsItsParametersOrARefusal(t *testing.T) {
	p := newProgrammer(t, printGain)
	sent := time.Now()
	p.send(1, "s000", 0, 1)
	p.send(2, "s000", 0, 1)
	time.Sleep(4 * time.Second)
	p.expect(0, "run start 1 --param gain=2")
	p.eventually(0, "get 1 s000 0 --pass prompt", "gain=2")
	p.expect(0, "run start 1 --param gain=2 --site corbel")
	p.expect(exitRefused, "run start 1 --param gain=3", "gain:2")
	p.expect(exitRefused, "run start 1 --param gain=2 --program copy")

	p.awaitPass("2 prompt", func(pass client.Pass) bool { return pass.Waiting == "" })
	if waited := time.Since(sent); waited < passDeadline/3 {
		t.Errorf("the pass of the run that nobody opened began after %s", waited)
	}
	p.expect(exitRefused, "run start 2 --param gain=2", "already begun", "no parameters")
	p.expect(0, "run start 2")

	p.expect(exitUsage, "run start 3 --program cpoy", "not one of the cluster's programs")
	p.expect(exitUsage, "run start 3 --param gain=2 --param gain=3", "twice")
	for _, key := range []string{`"files": {"a": "b"}`, `"groups": {"all": ["nothing*"]}`, `"span": -1`, `"input": "no such pass"`, `"paramters": {}`} {
		p.expectStatus(http.StatusBadRequest, http.MethodPut, "3", `{"period": "1s", `+key+`}`)
		p.expectStatus(http.StatusBadRequest, http.MethodPut, "1/passes/again", "{"+key+"}")
	}
	p.expect(0, "run start 3 --program copy")
	p.serves("runs/3/passes/prompt/streams/s000/frames/0", p.send(3, "s000", 0, 1))

	for run := 10; run < 20; run++ {
		p.openAtBothSites(run, http.StatusCreated, http.StatusConflict)
	}
}

// openAtBothSites opens a run at both sites at once, with different parameters. The lower status comes first.
func (o outsider) openAtBothSites(run int, want ...int) {
	o.t.Helper()
	statuses := make(chan int)
	for gain, keeper := range o.keepers() {
		go func() {
			status, _ := o.ask(http.MethodPut, fmt.Sprint(keeper, "/v1/runs/", run), fmt.Appendf(nil, `{"period": "1s", "parameters": {"gain": "%d"}}`, gain))
			statuses <- status
		}()
	}
	if got := slices.Sorted(slices.Values([]int{<-statuses, <-statuses})); !slices.Equal(got, want) {
		o.t.Errorf("two openings of run %d got %v", run, got)
	}
}

func TestAnOpeningThatTheLedgerNeverSawIsNotOverruledInSilence(t *testing.T) {
	p := newProgrammer(t, printGain)
	p.send(1, "s000", 0, 1)
	p.eventually(0, "get 1 s000 0 --pass prompt", "gain=")

	// Corbel's keeper starts without the ledger, so it cannot know that run 1's pass has begun.
	p.each("", cluster.Ledger, p.Kill)
	p.each(local.Corbel, cluster.Keeper, p.Kill)
	p.each(local.Corbel, cluster.Keeper, p.StartNode)
	corbel := p.Info().Sites[local.Corbel][0]
	until(t, func() error {
		if status, answer := p.ask(http.MethodPut, corbel+"/v1/runs/1", []byte(`{"period": "1s", "parameters": {"gain": "2"}}`)); status != http.StatusAccepted {
			return fmt.Errorf("%d: %s", status, answer)
		}
		return nil
	})
	p.expect(0, "run start 2 --param gain=2", "Warning: the ledger has not confirmed")
	p.send(2, "s000", 0, 1)
	p.openAtBothSites(3, http.StatusAccepted, http.StatusAccepted)
	p.expectStatus(http.StatusServiceUnavailable, http.MethodPost, "2/passes/prompt/pause", "")
	p.each("", cluster.Ledger, p.StartNode)
	p.send(3, "s000", 0, 1)
	p.eventually(0, "pass show 3 prompt", "is stalled", "also opened otherwise")
	p.expect(0, "pass cancel 3 prompt", "is cancelled")
	p.eventually(0, "get 2 s000 0 --pass prompt", "gain=2")

	p.eventually(0, "pass show 1 prompt", "is stalled", "no parameters, but the run was opened with", "gain:2")
	p.awaitPage()
	p.send(1, "s000", 1, 1)
	p.eventually(0, "run end 1 --frames 2")
	p.timesOut("wait 1 --timeout 3s", "stalled")
	if pass := p.pass("1 prompt"); pass.Done != 1 {
		t.Errorf("the pass went on: %+v", pass)
	}
	p.expect(0, "pass accept-parameters 1 prompt")
	p.expect(0, "wait 1", "2 results")
}

func TestAPromptPassCanBePausedBeforeItBeginsAndBegunAfterItsRunHasEnded(t *testing.T) {
	p := newProgrammer(t, printGain)
	p.send(1, "s000", 0, 1)
	p.expect(0, "pass pause 1 prompt", "is paused")
	p.eventually(0, "run end 1 --frames 1")
	p.expect(0, "reprocess 1 prompt --param gain=2", "is paused")
	p.expect(0, "pass resume 1 prompt")
	p.eventually(0, "get 1 s000 0 --pass prompt", "gain=2")
}

func TestPausingResumingAndCancelling(t *testing.T) {
	// A pass's later frames wait for a file of its name, so that it cannot complete before it is stopped.
	gates := t.TempDir()
	p := newProgrammer(t, `while [ "$BUTTERFLY_FRAME" -ge 15 ] && [ ! -e "`+gates+`/$BUTTERFLY_PASS" ]; do sleep 0.1; done; sleep 0.3; cat`)
	p.expect(0, "run start 1")
	p.send(1, "s000", 0, 15)
	// This comes before any frame waits, since the pass is rightly called stalled once its program has hung for six seconds.
	p.awaitPass("1 prompt", func(pass client.Pass) bool { return pass.Done > 0 && pass.State == client.Running })
	p.send(1, "s000", 15, 15)
	p.send(1, "s001", 0, 30)
	p.eventually(0, "run end 1 --frames 30")
	p.expect(0, "reprocess 1 typo --program absent")
	p.expect(0, "reprocess 1 again")

	// stays demands that a pass gets no result beyond those that it had when a command returned.
	stays := func(line, name, state string) {
		t.Helper()
		before := decode[client.Pass](t, p.expect(0, line+" --json"))[0]
		must(0, os.WriteFile(filepath.Join(gates, name), nil, 0o600))
		time.Sleep(2 * time.Second)
		if after := p.pass("--site corbel 1 " + name); before.State != state || after.State != state || after.Done != before.Done || after.Done == after.Due {
			t.Fatalf("%s gave %+v, and later %+v", line, before, after)
		}
	}
	p.awaitPass("1 prompt", func(pass client.Pass) bool {
		return pass.State == client.Running || strings.Contains(pass.Stalled, "hangs")
	})
	stays("pass pause 1 prompt", "prompt", client.Paused)
	p.expect(0, "pass pause 1 prompt", "is paused")
	p.timesOut("wait 1 --timeout 1s", "pass resume 1 prompt")
	// On a slow machine the deadline passes first, and its alarm takes the headline.
	if said := p.eventually(0, "status", "The prompt pass of run 1 is paused"); !strings.Contains(said,
		"A prompt pass is paused") && !strings.Contains(said, "Results are late") {
		t.Errorf("status does not warn of the pause: %s", said)
	}

	follower, followed := p.command("results 1 --pass again --follow"), make(chan outcome)
	go func() { followed <- finish(t, follower) }()
	p.awaitPass("1 again", func(pass client.Pass) bool { return pass.Done > 0 })
	stays("pass cancel 1 again", "again", client.Cancelled)
	if o := <-followed; o.code != exitUnfinished || !o.says("ok", "was cancelled") {
		t.Errorf("following: %s", o)
	}
	p.expect(0, "pass cancel 1 again", "is cancelled")
	p.expect(0, "pass pause 1 again", "is cancelled")
	p.expect(exitRefused, "pass resume 1 again", "final")
	p.expect(exitRefused, "reprocess 1 again", "choose a new name")
	p.expect(exitUnfinished, "wait 1 --pass again", "was cancelled")

	p.each("", cluster.Keeper, p.Kill)
	p.each("", cluster.Keeper, p.StartNode)
	p.eventually(0, "run list", "PAUSED", "cancelled")
	p.expect(0, "pass resume 1 prompt")
	p.expect(0, "pass resume 1 prompt")
	p.expect(0, "wait 1", "60 results")
	p.expect(0, "pass cancel 1 prompt", "is complete")

	for line, code := range map[string]int{
		"pass cancel 1 agian": exitNotFound, "wait 1 --pass agian": exitNotFound, "results 1 --pass agian": exitNotFound,
		"pass show 11 prompt": exitNotFound, "wait 11": exitNotFound, "results 11": exitNotFound,
		"pass cancel 1": exitUsage, "pass cancle 1 again": exitUsage,
		"reprocess 1 more --frames 300-399": exitUsage, "reprocess 1 more --frames=": exitUsage, "reprocess 1 more --streams=": exitUsage,
		"reprocess 1 more --program cpoy": exitUsage, "reprocess 1 prompt --param gain=2": exitRefused,
	} {
		p.expect(code, line)
	}

	p.eventually(0, "pass show 1 typo", "is stalled", `no worker has program "absent"`)
	p.expect(exitRefused, "run delete 1", "pass typo")
	p.expect(0, "pass cancel 1 typo")
	p.expect(0, "run delete 1")
}

func TestAProgramThatHangsBlocksNoLaterRun(t *testing.T) {
	p := newProgrammer(t, `[ $BUTTERFLY_RUN != 1 ] || sleep 1000; cat`)
	p.expect(0, "run start 1")
	p.send(1, "s000", 0, 10)
	p.eventually(0, "run end 1 --frames 10")
	p.eventually(0, "pass show 1 prompt", "is stalled", "hangs")
	p.awaitPage()
	for run := 2; run <= 3; run++ {
		p.expect(0, fmt.Sprint("run start ", run))
		p.send(run, "s000", 0, 10)
		p.eventually(0, fmt.Sprint("run end --frames 10 ", run))
		p.expect(0, fmt.Sprint("wait --timeout ", passDeadline, " ", run), "10 results")
		if run == 2 {
			p.each("", cluster.Keeper, p.Kill)
			p.each("", cluster.Keeper, p.StartNode)
			p.eventually(0, "where 1 s000 0", "running")
		}
	}
	p.edit("cat") // the pass has no result, so any build will do
	p.expect(0, "wait 1 --timeout 1m", "10 results, 0 of them failures")
}

func TestTheLiveRunGoesBeforeAnOldRunsBacklog(t *testing.T) {
	p := newProgrammer(t, "sleep 1; cat")
	p.expect(0, "run start 1")
	p.send(1, "s000", 0, 300) // far more than a deadline's worth
	p.eventually(0, "run end 1 --frames 300")
	p.awaitPass("1 prompt", func(pass client.Pass) bool { return pass.Done > 0 })
	p.expect(0, "run start 2")
	p.send(2, "s000", 0, 8)
	p.awaitPass("2 prompt", func(pass client.Pass) bool { return pass.Done == 8 })
	if old := p.pass("1 prompt"); old.Done > old.Due/2 {
		t.Error("the live run waited for the old one")
	}
}

func TestFailuresAreDeferredWhenTheProgramFailsOnAllNewFrames(t *testing.T) {
	p := newProgrammerWithDeadline(t, `[ $BUTTERFLY_FRAME -lt 10 ] || { echo unknown format >&2; exit 1; }`, 15*time.Minute)
	p.expect(0, "run start 1")
	p.send(1, "s000", 0, 50)
	p.send(1, "s001", 0, 50)
	p.eventually(0, "run end 1 --frames 50")
	p.expect(0, "reprocess 1 again")
	for _, name := range []string{"prompt", "again"} {
		p.eventually(0, "pass show 1 "+name, "is stalled", "deferred", "unknown format")
	}
	p.awaitPage()

	p.expect(0, "pass accept-failures 1 again", "accepted")
	p.expect(0, "wait 1 --pass again", "100 results, 80 of them failures")
	held := p.pass("1 prompt")
	if t.Logf("%d of 80 failures were committed", held.Failed); held.Failed > 20 || held.State != client.Stalled {
		t.Errorf("%+v", held)
	}

	p.edit("cat")
	p.expect(0, "pass switch-build 1 prompt "+p.newBuild("1 prompt"))
	p.expect(0, "wait 1", fmt.Sprintf("100 results, %d of them failures", held.Failed))
	for _, r := range decode[client.Result](t, p.expect(0, "results 1 --json")) {
		if r.Status == client.Failed && r.ProgramID != held.ProgramID {
			t.Errorf("a failure of build %s: %+v", held.ProgramID, r)
		}
	}
}

// newBuild waits until every worker has another build than a pass keeps to.
func (p programmer) newBuild(runAndName string) (id string) {
	p.t.Helper()
	for id = range p.awaitPass(runAndName, func(pass client.Pass) bool { return len(pass.Builds) == 1 && pass.Builds[pass.ProgramID] == 0 }).Builds {
	}
	return id
}

func TestOneStaleWorkerDoesNotChooseTheBuild(t *testing.T) {
	shape := leanShape()
	shape.Sites[0].Workers = 2
	shape.Programs = map[string]cluster.Program{client.Prompt: {Command: []string{"sh", "-c", "sleep 0.5; echo current"}}}
	u := newUser(t, shape)
	const stale = "corbel-worker-0"
	text := must(os.ReadFile(u.ConfigPath()))
	must(0, u.StopNode(stale))
	must(0, os.WriteFile(u.ConfigPath(), []byte(strings.ReplaceAll(string(text), "sleep 0.5; echo current", "echo old")), 0o600))
	must(0, u.StartNode(stale))
	u.eventually(0, "status", "Most workers have build", "is on "+stale+".")

	u.expect(0, "run start 1")
	u.send(1, "s000", 0, 6)
	u.send(1, "s001", 0, 6)
	u.eventually(0, "run end 1 --frames 6")
	u.expect(0, "wait 1", "12 results")
	for _, r := range decode[client.Result](t, u.expect(0, "results 1 --json")) {
		if r.Worker == stale {
			t.Errorf("the stale worker made %+v", r)
		}
	}
}

func TestAProgramEditedInMidRunStallsItsPass(t *testing.T) {
	p := newProgrammer(t, "sleep 0.2; printf 1")
	p.expect(0, "run start 1")
	p.send(1, "s000", 0, 50)
	first := p.awaitPass("1 prompt", func(pass client.Pass) bool { return pass.Done > 0 }).ProgramID
	p.edit("sleep 0.2; printf 22")
	p.send(1, "s000", 50, 10) // however late the edit came, the pass has work left
	p.eventually(0, "run end 1 --frames 60")
	second := p.newBuild("1 prompt")
	p.eventually(0, "pass show 1 prompt", "is stalled", "keeps to build "+first, "has build "+second)
	sizes := func() map[string][]int64 {
		sizes := map[string][]int64{}
		for _, r := range decode[client.Result](t, p.expect(0, "results 1 --json")) {
			sizes[r.ProgramID] = slices.Compact(append(sizes[r.ProgramID], r.Size))
		}
		return sizes
	}
	if got := sizes(); len(got) != 1 || !slices.Equal(got[first], []int64{1}) {
		t.Errorf("the outputs' sizes, by build: %v", got)
	}

	p.expect(exitUsage, "pass switch-build 1 prompt "+second[1:], "no worker has build", second)
	p.expect(0, "pass switch-build 1 prompt "+second)
	p.expect(0, "pass switch-build 1 prompt "+second)
	p.expect(0, "wait 1", "60 results")
	p.expect(exitRefused, "pass switch-build 1 prompt "+first, "complete")
	if got := sizes(); !slices.Equal(got[first], []int64{1}) || !slices.Equal(got[second], []int64{2}) {
		t.Errorf("the outputs' sizes, by build: %v", got)
	}
}

// The frames are waiting when the ledger returns, so a keeper that is at all slow to see the conflict processes them.
func TestAConflictHaltsAPassFromTheMomentThatTheLedgerReturns(t *testing.T) {
	p := newProgrammer(t, printGain)
	p.send(1, "s000", 0, 1)
	p.eventually(0, "get 1 s000 0 --pass prompt", "gain=")

	p.each("", cluster.Ledger, p.Kill)
	p.each("", cluster.Keeper, p.Kill)
	p.each("", cluster.Keeper, p.StartNode)
	p.eventually(0, "run start 1 --param gain=2", "Warning: the ledger has not confirmed")
	p.send(1, "s000", 1, 4)
	for _, site := range p.Config.Sites {
		until(t, func() error {
			if decode[[]client.Run](t, p.eventually(0, "run list --json --site "+site))[0][0].Opened.IsZero() {
				return fmt.Errorf("%s has not heard of the opening", site)
			}
			return nil
		})
	}
	p.each("", cluster.Ledger, p.StartNode)
	p.eventually(0, "pass show 1 prompt", "is stalled")
	p.timesOut("wait 1 --timeout 3s", "stalled")
	if pass := p.pass("1 prompt"); pass.Done != 1 {
		t.Errorf("the pass went on: %+v", pass)
	}
}
