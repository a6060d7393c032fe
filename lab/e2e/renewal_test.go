package e2e

import (
	"bufio"
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/google/renameio/v2"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

func TestWorkOutlastsItsTokenAndItsIssuer(t *testing.T) {
	iam := startIssuer(t)
	shape := leanShape()
	shape.Tune = func(c *cluster.Config) { c.OIDC = &iam.OIDC }
	u := newUser(t, shape)
	u.expect(0, "run start 1")

	// The first token is good for frame 0 alone, as if it then expired.
	file, token := filepath.Join(u.dir, "token"), iam.token("storage.create:/ storage.read:/", time.Hour)
	must(0, os.WriteFile(file, []byte(iam.token("storage.create:/runs/1/streams/s000/frames/0", time.Hour)), 0o600))
	sender := u.command("send 1 s000 --frame-size 50MB")
	sender.Env = append(sender.Env, "BEARER_TOKEN=", "BEARER_TOKEN_FILE="+file)
	frames, data := must(sender.StdinPipe()), noise(50_000_000)
	must(0, sender.Start())
	must(frames.Write(data))
	u.eventually(0, "get 1 s000 0 --dir first")
	must(0, renameio.WriteFile(file, []byte(token), 0o600))
	must(frames.Write(data))
	if err := errors.Join(frames.Close(), sender.Wait()); err != nil {
		t.Errorf("a sender whose token was renewed: %v", err)
	}

	restarted := append(u.Config.Select("", cluster.Buffer), u.Config.Select("", cluster.Keeper)...)
	for _, n := range restarted {
		until(t, func() error { _, err := os.Stat(filepath.Join(n.Dir, "issuer-keys")); return err })
	}
	iam.stop()
	for _, n := range restarted {
		must(0, errors.Join(u.Kill(n.Name), u.StartNode(n.Name), u.WaitReady(t.Context(), n.Name)))
	}
	u.eventually(0, "run list --token "+token)
	u.expect(0, "send 1 s001 token --token "+token)

	// Nobody can tell whether the issuer has a new key. The frame is neither denied nor recorded as lost.
	iam.key, iam.keyID = newKey(), "next"
	u.expect(exitUnreachable, "send 1 s001 token --first 1 --patience 0s --token "+
		iam.token("storage.create:/", time.Hour), "503", "issuer")
	u.expect(0, "send 1 s001 token --first 1 --token "+token)
}

// Bug 3730.
func TestAFollowerGoesOnOnlyIfItsTokenIsRenewed(t *testing.T) {
	iam, shape := startIssuer(t), leanShape()
	shape.Tune = func(c *cluster.Config) { c.OIDC = &iam.OIDC }
	u := newUser(t, shape)
	u.expect(0, "run start 1")
	u.send(1, "s000", 0, 1)
	u.eventually(0, "results 1 --json", "s000")

	token := iam.token("storage.read:/", 20*time.Second)
	follow := func(file string) *bufio.Scanner {
		must(0, os.WriteFile(file, []byte(token), 0o600))
		follower := u.command("results 1 --follow --json --patience 10s")
		follower.Env, follower.Stdout = append(follower.Env, "BEARER_TOKEN=", "BEARER_TOKEN_FILE="+file), nil
		lines := bufio.NewScanner(must(follower.StdoutPipe()))
		must(0, follower.Start())
		t.Cleanup(func() { _ = follower.Wait() }) // the test's end kills it
		if !lines.Scan() {
			t.Fatal("a follower did not get the first result")
		}
		return lines
	}
	leaked, renewed := follow(u.dir+"/leaked"), follow(u.dir+"/renewed")
	must(0, renameio.WriteFile(u.dir+"/renewed", []byte(iam.token("storage.read:/", time.Hour)), 0o600))
	u.eventually(exitDenied, "run list --token "+token)
	var ended atomic.Bool
	go func() { ended.Store(!leaked.Scan()) }()
	until(t, func() error {
		if !ended.Load() {
			return errors.New("an expired token still follows the pass")
		}
		return nil
	})
	u.send(1, "s001", 0, 1)
	if !renewed.Scan() || !strings.Contains(renewed.Text(), "s001") {
		t.Errorf("the follower with a renewed token got %q", renewed.Text())
	}
}

func TestAJobGoesOnWithARenewedCredentialAndNodesOutliveSIGHUP(t *testing.T) {
	u := newBatchUser(t)
	job := u.job(u.credential("first", "15s"))
	log := must(os.Create(filepath.Join(job.Dir, "log")))
	defer log.Close()
	job.Stderr = log
	must(0, job.Start())
	t.Cleanup(func() { _ = job.Wait() }) // the test's end kills it
	awaitWords(t, log.Name(), "starting")
	must(0, renameio.WriteFile(filepath.Join(job.Dir, "credential"), u.credential("second", "1h"), 0o600))

	for _, role := range []cluster.Role{cluster.Buffer, cluster.Store, cluster.Keeper, cluster.Ledger} {
		for _, n := range u.Config.Select("", role) {
			must(0, u.Signal(n.Name, syscall.SIGHUP))
			awaitWords(t, u.LogPath(n.Name), "SIGHUP")
		}
	}
	awaitWords(t, log.Name(), "renewed")
	u.expect(0, "run start 1")
	u.send(1, "s000", 0, 1)
	u.eventually(0, "results 1 --json", `"worker":"`+batchNode+`/second"`, `"status":"ok"`)
}

// awaitWords waits until a log has some words.
func awaitWords(t *testing.T, log, words string) {
	t.Helper()
	until(t, func() error {
		if !bytes.Contains(must(os.ReadFile(log)), []byte(words)) {
			return errors.New(log + " does not say " + words)
		}
		return nil
	})
}
