package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/lab/drill/rig/namespace"
	"github.com/halcyon-daq/butterfly/lab/localtest"
)

// A handWritten is a directory with only a cluster file, and a network of its own in which the file's ports are free.
type handWritten struct {
	t       *testing.T
	dir     string
	network *namespace.Net
}

func newHandWritten(t *testing.T, shape local.Shape) handWritten {
	network, err := namespace.NewNet()
	if err != nil && os.Getenv("CI") != "true" {
		t.Skip(err)
	}
	inParallel(t)
	h := handWritten{t, t.TempDir(), must(network, err)}
	t.Cleanup(func() { network.Close() })
	must(0, network.Do(exec.Command("ip", "link", "set", "lo", "up").Run))
	draft := must(local.Prepare(t.TempDir(), shape, localtest.Binary(t)))
	defer draft.Stop()
	must(0, os.Rename(draft.ConfigPath(), local.ConfigPath(h.dir)))
	return h
}

func (h handWritten) replace(old, text string) {
	path := local.ConfigPath(h.dir)
	must(0, os.WriteFile(path, []byte(strings.Replace(string(must(os.ReadFile(path))), old, text, 1)), 0o600))
}

// expect runs `butterfly up` until it ends, or has its cluster ready and is stopped.
func (h handWritten) expect(code int, words string) {
	h.t.Helper()
	ctx, stop := context.WithTimeout(h.t.Context(), hangLimit)
	defer stop()
	cmd := exec.CommandContext(ctx, localtest.Binary(h.t), "up", "--dir", h.dir)
	said := &untilReady{stop: stop}
	cmd.Stderr, cmd.Cancel = said, func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	must(0, h.network.Do(cmd.Start))
	_ = cmd.Wait()
	if cmd.ProcessState.ExitCode() != code || !strings.Contains(said.text, words) {
		h.t.Fatalf("up should exit %d with %q, and gives %v:\n%s", code, words, cmd.ProcessState, said.text)
	}
}

type untilReady struct {
	text string
	stop func()
}

func (w *untilReady) Write(p []byte) (int, error) {
	if w.text += string(p); strings.Contains(w.text, "Ready:") {
		w.stop()
	}
	return len(p), nil
}

// Bug 6441.
func TestUpFoundsAHandWrittenFileOrSaysWhyNot(t *testing.T) {
	h := newHandWritten(t, leanShape())
	h.replace("rehearsal: true", "rehearsal: false")
	h.expect(cli.ExitUsage, "`rehearsal: true`")
	h.replace("rehearsal: false", "rehearsal: true")
	h.expect(0, "Ready:")
	h.expect(0, "Ready:")

	must(0, os.RemoveAll(filepath.Join(h.dir, "data")))
	h.expect(cli.ExitUsage, "change `name`") // bug 6023
	h.replace("name: local-", "name: other-")
	h.expect(0, "Ready:")
}

// Bug 6205.
func TestOneComputerWithManyAddressesIsFoundedOnlyAsARehearsal(t *testing.T) {
	shape, addresses := leanShape(), []string{}
	shape.Sites[0].Stores, shape.Sites[1].Stores, shape.Ledgers = 3, 3, 3
	shape.Tune = func(c *cluster.Config) {
		c.Rehearsal = false
		for i, n := range c.Select("", cluster.Store) {
			addresses = append(addresses, fmt.Sprint("10.9.0.", i+1))
			n.Addr = addresses[i] + ":7000"
		}
	}
	h := newHandWritten(t, shape)
	for _, address := range addresses {
		must(0, h.network.Do(exec.Command("ip", "address", "add", address, "dev", "lo").Run))
	}
	h.expect(1, "on one computer")
	h.replace("nodes:", "rehearsal: true\nnodes:")
	h.expect(0, "Ready:")
}

// Bug 6501. The nodes have run, so their directories are not empty, and nobody has founded their cluster.
func TestUpFoundsNodesThatHaveRunOrSaysWhyNot(t *testing.T) {
	h := newHandWritten(t, leanShape())
	c := must(local.Prepare(h.dir, leanShape(), localtest.Binary(t)))
	machines := slices.Concat(c.Config.Select("", cluster.Buffer), c.Config.Select("", cluster.Store))
	for _, n := range machines {
		must(0, h.network.Do(func() error { return c.StartNode(n.Name) }))
		until(t, func() error {
			entries, _ := os.ReadDir(n.Dir)
			return check(len(entries) > 0, n.Name+" has written nothing")
		})
	}
	c.Stop()
	h.replace("rehearsal: true", "rehearsal: false")
	h.expect(1, "`rehearsal: true`")
	h.replace("rehearsal: false", "rehearsal: true")
	h.expect(0, "Ready:")

	// One disk is enough for the old cluster to go on. With none, its ledger must not pass for a new one's.
	for _, n := range machines[:len(machines)-1] {
		must(0, os.RemoveAll(n.Dir))
	}
	h.expect(0, "Ready:")
	for _, n := range machines {
		must(0, os.RemoveAll(n.Dir))
	}
	h.expect(1, "has been founded already")
	must(0, os.WriteFile(filepath.Join(c.Config.Secrets, "unused"), nil, 0o600))
	h.expect(1, "the ledger's members")
}
