package main

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/lab/localtest"
)

func TestMain(m *testing.M) { localtest.Main(m) }

// An upProcess is `butterfly up`, seen as an outside tool sees it.
type upProcess struct {
	local.Info
	t   *testing.T
	cmd *exec.Cmd
	web *http.Client
}

func eventually(t *testing.T, what string, try func() error) {
	t.Helper()
	err := try()
	for start := time.Now(); err != nil; err = try() {
		if time.Since(start) > 3*time.Minute {
			t.Fatalf("%s: %v", what, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func background(t *testing.T, dir string, argv ...string) *exec.Cmd {
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Dir, cmd.Stderr = dir, t.Output()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cmd.Process.Signal(syscall.SIGTERM); cmd.Wait() })
	return cmd
}

func startUp(t *testing.T, home string, program ...string) *upProcess {
	u := &upProcess{t: t, cmd: background(t, home, append([]string{localtest.Binary(t), "up", "--dir", "c", "--"}, program...)...)}
	eventually(t, "cluster.json", func() error {
		text, err := os.ReadFile(filepath.Join(home, "c", "cluster.json"))
		if err != nil {
			return err
		}
		return json.Unmarshal(text, &u.Info)
	})
	roots, err := auth.LoadCA(u.CA)
	if err != nil {
		t.Fatal(err)
	}
	u.web = &http.Client{Timeout: time.Minute, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
	return u
}

func (u *upProcess) request(method, url, body string, status int, want string) error {
	req, _ := http.NewRequest(method, url, strings.NewReader(body))
	req.Header.Set("Authorization", "Bearer "+u.Token)
	resp, err := u.web.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if got, _ := io.ReadAll(resp.Body); resp.StatusCode != status || !strings.HasPrefix(string(got), want) {
		return fmt.Errorf("%s %s: %s %q", method, url, resp.Status, got)
	}
	return nil
}

func (u *upProcess) send(n int) {
	if err := u.request("PUT", fmt.Sprintf("%s/v1/runs/1/streams/s000/frames/%d", u.Streams["s000"], n), "hello", 201, ""); err != nil {
		u.t.Fatal(err)
	}
}

func (u *upProcess) awaitOutput(n int) {
	for site, keepers := range u.Sites {
		eventually(u.t, "the output at "+site, func() error {
			return u.request("GET", fmt.Sprintf("%s/v1/runs/1/passes/prompt/streams/s000/frames/%d", keepers[0], n), "", 200, "HELLO")
		})
	}
}

func awaitGone(t *testing.T, n local.NodeInfo) {
	eventually(t, n.Name, func() error {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", n.PID))
		// A container may never reap an orphan. But a process shows as a zombie once its first thread has ended, while the others still hold its lock and its port.
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", n.PID))
		if syscall.Kill(n.PID, 0) == nil && (!strings.Contains(string(stat), ") Z ") || len(threads) > 1) {
			return fmt.Errorf("process %d is still there", n.PID)
		}
		return nil
	})
}

// inheritPorts guards a node's block of ports from the moment that its cluster lets go.
// Other packages' tests start clusters all the while, and one could take it before this one resumes.
func inheritPorts(t *testing.T, n local.NodeInfo) {
	go func() {
		for clock.Sleep(t.Context(), time.Millisecond) {
			if guard, err := local.GuardPorts(n.Addr); err == nil {
				context.AfterFunc(t.Context(), func() { guard.Close() })
				return
			}
		}
	}()
}

func TestUp(t *testing.T) {
	home := t.TempDir()
	if err := os.WriteFile(filepath.Join(home, "shout.sh"), []byte("tr a-z A-Z\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	u := startUp(t, home, "sh", "shout.sh")
	if err := u.request("PUT", u.Sites["ridgeway"][0]+"/v1/runs/1", `{"period": "1s"}`, 201, ""); err != nil {
		t.Fatal(err)
	}
	u.send(0)
	u.awaitOutput(0)

	t.Log("argv starts a killed node again, from any directory")
	var restarted []*exec.Cmd
	for _, n := range u.Nodes {
		if n.Role == "worker" || n.Role == "buffer" {
			syscall.Kill(n.PID, syscall.SIGKILL)
			awaitGone(t, n)
			restarted = append(restarted, background(t, "/", n.Argv...))
		}
	}
	eventually(t, "the buffer", func() error { return u.request("GET", u.Streams["s000"]+"/readyz", "", 200, "") })
	u.send(1)
	u.awaitOutput(1)
	expectExit(t, cli.ExitFailure, "in use by another process", u.Nodes[0].Argv[1:]...)
	expectExit(t, cli.ExitFailure, "in use by another process", "up", "--dir", filepath.Join(home, "c"))

	t.Log("SIGTERM stops everything cleanly")
	inheritPorts(t, u.Nodes[0])
	for _, cmd := range append(restarted, u.cmd) {
		cmd.Process.Signal(syscall.SIGTERM)
		if err := cmd.Wait(); err != nil {
			t.Errorf("%v: %v", cmd.Args, err)
		}
	}
	for _, n := range u.Nodes {
		awaitGone(t, n)
	}

	t.Log("the directory is resumed, with its data and its program")
	u = startUp(t, home)
	u.awaitOutput(0)
	u.send(2)
	u.awaitOutput(2)

	if runtime.GOOS == "linux" {
		t.Log("nodes do not outlive a killed up")
		u.cmd.Process.Kill()
		for _, n := range u.Nodes {
			awaitGone(t, n)
		}
	}
}

func expectExit(t *testing.T, code int, message string, args ...string) {
	t.Helper()
	binary := localtest.Binary(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, binary, args...)
	output, _ := cmd.CombinedOutput()
	if cmd.ProcessState.ExitCode() != code || !strings.Contains(string(output), message) {
		t.Errorf("%v: %v, %s; want exit status %d and %q", args, cmd.ProcessState, output, code, message)
	}
}

func TestWrongCommandLines(t *testing.T) {
	c, err := local.Prepare(t.TempDir(), local.DefaultShape(), "unused")
	if err != nil {
		t.Fatal(err)
	}
	c.Stop()
	bad := filepath.Join(t.TempDir(), "bad.yaml")
	if err := os.WriteFile(bad, []byte("name: x\nsties: [a, b]\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	expectExit(t, 0, "node.pem", "init", "--cluster", c.ConfigPath(), "--renew")
	expectExit(t, cli.ExitUsage, "unknown command", "dance")
	expectExit(t, cli.ExitUsage, "required flag", "init")
	expectExit(t, cli.ExitUsage, "line 2: sties: unknown key", "init", "--cluster", bad)
	expectExit(t, cli.ExitUsage, `no keeper named "corbel-store-0"`, "keeper", "--cluster", c.ConfigPath(), "--node", "corbel-store-0")
	expectExit(t, cli.ExitUsage, "not found", "up", "--dir", t.TempDir(), "--", "no-such-program")
	expectExit(t, cli.ExitUsage, "bad.yaml", "up", "--dir", t.TempDir(), "--scenario", bad)
}
