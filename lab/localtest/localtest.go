// Package localtest gives tests the real butterfly program, and clusters of real processes.
//
// Binary builds the program once for all of a package's tests, which must use Main as their TestMain.
// Start runs a cluster on loopback for one test. When the test ends, it stops the cluster, and
// fails the test if a node's log shows a crash or a data race.
package localtest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/lab/sourcetree"
)

const (
	commands = "github.com/halcyon-daq/butterfly/cmd/"
	// startLimit only turns a hang into a failure with a reason.
	startLimit = 3 * time.Minute
)

var binaryDir string

// Main is the TestMain of a package that uses Binary or Start.
func Main(m *testing.M) {
	var err error
	if binaryDir, err = os.MkdirTemp("", "butterfly-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDir)
	m.Run()
}

// builder builds a command once, when it is first wanted, with the race detector if the test has it.
func builder(name string) func() (string, error) {
	return sync.OnceValues(func() (string, error) {
		if binaryDir == "" {
			return "", errors.New("this package needs func TestMain(m *testing.M) { localtest.Main(m) }")
		}
		if err := sourcetree.Depend(); err != nil {
			return "", err
		}
		binary := filepath.Join(binaryDir, name)
		args := []string{"build", "-buildvcs=false", "-o", binary}
		if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
			args = append(args, "-race")
		}
		if output, err := exec.Command("go", append(args, commands+name)...).CombinedOutput(); err != nil {
			return "", fmt.Errorf("building %s: %w\n%s", name, err, output)
		}
		return binary, nil
	})
}

var buildButterfly, buildLab = builder("butterfly"), builder("butterfly-lab")

// Binary is the path of butterfly.
func Binary(t testing.TB) string { return built(t, buildButterfly) }

// Lab is the path of butterfly-lab, which has butterfly beside it.
func Lab(t testing.TB) string {
	Binary(t)
	return built(t, buildLab)
}

func built(t testing.TB, build func() (string, error)) string {
	binary, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

// Start runs a cluster until the test ends. The test fails if a node crashed or
// had a data race, and a test that failed shows the end of each node's log.
func Start(t testing.TB, shape local.Shape) *local.Cluster {
	t.Helper()
	c, err := local.Prepare(t.TempDir(), shape, Binary(t))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		c.Stop()
		checkLogs(t, c)
	})
	ctx, cancel := context.WithTimeout(t.Context(), startLimit)
	defer cancel()
	if err := c.Start(ctx); err != nil {
		t.Fatal(err)
	}
	return c
}

func checkLogs(t testing.TB, c *local.Cluster) {
	for _, n := range c.Config.Nodes {
		log, _ := os.ReadFile(c.LogPath(n.Name)) // a node that never started has none
		for _, sign := range []string{"WARNING: DATA RACE", "\npanic: ", "\nfatal error: ", "panic serving"} {
			if i := bytes.Index(log, []byte(sign)); i >= 0 {
				t.Errorf("%s:\n%.4000s", n.Name, log[i:])
			}
		}
	}
	if t.Failed() {
		for _, n := range c.Config.Nodes {
			t.Logf("the log of %s ends with:\n%s", n.Name, c.LogTail(n.Name))
		}
	}
}
