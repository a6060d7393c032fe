// Package e2e tests Butterfly as its users meet it: the real binary, against
// clusters of real processes. Faults under load are the drill's business.
package e2e

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/lab/localtest"
)

func TestMain(m *testing.M) { localtest.Main(m) }

// hangLimit only turns a hang into a failure with a reason.
const hangLimit = 3 * time.Minute

// The exit codes of docs/commands.md.
const (
	exitUsage       = 2
	exitUnfinished  = 3
	exitNotFound    = 4
	exitDenied      = 5
	exitRefused     = 6
	exitUnreachable = 7
)

// A user has a cluster and a directory to work in.
type user struct {
	*local.Cluster
	t   *testing.T
	dir string
	// token, if set, replaces the one with which the cluster began.
	token string
}

// smallShape has two streams, and a prompt pass whose output is the frame itself.
func smallShape() local.Shape {
	site := local.SiteShape{Stores: 2, Keepers: 2, Workers: 2, Slots: 2}
	return local.Shape{
		Buffers: 1, Streams: []string{"s000", "s001"}, Sites: [2]local.SiteShape{site, site}, Ledgers: 1,
		Programs: map[string]cluster.Program{client.Prompt: {Command: []string{"cat"}}},
	}
}

// leanShape is smallShape with one of everything at each site.
func leanShape() local.Shape {
	shape, site := smallShape(), local.SiteShape{Stores: 1, Keepers: 1, Workers: 1, Slots: 2}
	shape.Sites = [2]local.SiteShape{site, site}
	return shape
}

// turns bounds the clusters that run at once. Each is some twenty processes, which mostly wait: under a core on average, and several at its start.
var turns = make(chan struct{}, max(3, runtime.NumCPU()/2))

// inParallel is t.Parallel, for a test that starts a cluster.
func inParallel(t *testing.T) {
	t.Parallel()
	turns <- struct{}{}
	t.Cleanup(func() { <-turns })
}

func newUser(t *testing.T, shape local.Shape) user {
	inParallel(t)
	return user{Cluster: localtest.Start(t, shape), t: t, dir: t.TempDir()}
}

// need skips a test without its tools, except in CI, which installs them.
func need(t *testing.T, tools ...string) {
	t.Helper()
	for _, tool := range tools {
		if _, err := exec.LookPath(tool); err != nil && os.Getenv("CI") == "true" {
			t.Fatalf("%s is missing: add its package to .ci/run", tool)
		} else if err != nil {
			t.Skipf("this test needs %s; .ci/run lists the Debian packages", tool)
		}
	}
}

// until waits for a condition, which says why it does not yet hold.
func until(t *testing.T, problem func() error) {
	t.Helper()
	for start := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		if err := problem(); err == nil {
			return
		} else if time.Since(start) > hangLimit {
			t.Fatal(err)
		}
	}
}

// command is `butterfly LINE`. No argument may have a space in it.
func (u user) command(line string) *exec.Cmd {
	cmd := exec.CommandContext(u.t.Context(), localtest.Binary(u.t), strings.Fields(line)...)
	cmd.Dir = u.dir
	cmd.Env = append(os.Environ(), "BUTTERFLY_CONNECT="+u.InfoPath(), "BUTTERFLY_SITE=",
		"BEARER_TOKEN="+cmp.Or(u.token, u.Info().Token))
	return cmd
}

type outcome struct {
	code     int
	out, err string
}

func (o outcome) String() string {
	return fmt.Sprintf("exit code %d\n%.3000s\n%s", o.code, o.out, o.err)
}

func (o outcome) says(texts ...string) bool {
	// Columns are compared without their padding.
	all := strings.Join(strings.Fields(o.out+" "+o.err), " ")
	for _, text := range texts {
		if !strings.Contains(all, text) {
			return false
		}
	}
	return true
}

func finish(t *testing.T, cmd *exec.Cmd) outcome {
	t.Helper()
	var out, errs strings.Builder
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = &out, &errs, 10*time.Second
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	defer time.AfterFunc(hangLimit, func() { _ = cmd.Process.Kill() }).Stop()
	_ = cmd.Wait() // the exit code tells
	return outcome{cmd.ProcessState.ExitCode(), out.String(), errs.String()}
}

func (u user) pipe(in []byte, line string) outcome {
	u.t.Helper()
	cmd := u.command(line)
	cmd.Stdin = bytes.NewReader(in)
	return finish(u.t, cmd)
}

// expect runs a command, which must exit with the code and print each text.
func (u user) expect(code int, line string, texts ...string) string {
	u.t.Helper()
	o := u.pipe(nil, line)
	if o.code != code || !o.says(texts...) {
		u.t.Fatalf("butterfly %s should exit %d and say %q, but: %s", line, code, texts, o)
	}
	return o.out
}

// eventually repeats a command until it does as expect wants.
func (u user) eventually(code int, line string, texts ...string) string {
	u.t.Helper()
	var o outcome
	until(u.t, func() error {
		if o = u.pipe(nil, line); o.code != code || !o.says(texts...) {
			return fmt.Errorf("butterfly %s should come to exit %d and say %q, but: %s", line, code, texts, o)
		}
		return nil
	})
	return o.out
}

// timesOut is expect for a wait that must give up. It repeats only one whose time ran out before any keeper answered.
func (u user) timesOut(line string, texts ...string) {
	u.t.Helper()
	until(u.t, func() error {
		o := u.pipe(nil, line)
		if o.code == exitUnfinished && o.says("no keeper has given an answer") {
			return fmt.Errorf("butterfly %s: %s", line, o)
		}
		if o.code != exitUnfinished || !o.says(texts...) {
			u.t.Fatalf("butterfly %s should exit %d and say %q, but: %s", line, exitUnfinished, texts, o)
		}
		return nil
	})
}

// send sends frames of frameSize through a pipe, and returns their bytes.
func (u user) send(run int, stream string, first, count int) []byte {
	u.t.Helper()
	data := noise(count * frameSize)
	if o := u.pipe(data, fmt.Sprintf("send %d %s --first %d --frame-size %dB", run, stream, first, frameSize)); o.code != 0 {
		u.t.Fatal(o)
	}
	return data
}

// each does something, such as Kill or StartNode, to the nodes with a role in a location, or in all.
func (u user) each(location string, role cluster.Role, act func(name string) error) {
	u.t.Helper()
	for _, n := range u.Config.Select(location, role) {
		if err := act(n.Name); err != nil {
			u.t.Fatal(err)
		}
	}
}

const frameSize = 100_000

func noise(size int) []byte {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(rand.Uint32())
	}
	return data
}

// decode reads what --json printed.
func decode[T any](t *testing.T, lines string) (values []T) {
	t.Helper()
	for line := range strings.Lines(lines) {
		var value T
		if err := json.Unmarshal([]byte(line), &value); err != nil {
			t.Fatalf("%q: %v", line, err)
		}
		values = append(values, value)
	}
	return values
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
