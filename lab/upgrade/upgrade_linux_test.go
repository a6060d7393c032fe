// Package upgrade opens what an earlier release stored with today's build. make-fixture.sh says what is in it.
package upgrade

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/lab/drill/rig/namespace"
	"github.com/halcyon-daq/butterfly/lab/localtest"
)

func TestMain(m *testing.M) { localtest.Main(m) }

// hangLimit only turns a hang into a failure with a reason.
const hangLimit = 2 * time.Minute

func TestWhatTheLastReleaseStoredGivesTheSameAnswers(t *testing.T) {
	t.Parallel()
	c := upgrade(t, "8af883bb", nameArchivesInOwnFile)
	c.expectMapAndBundles()

	// Run 12 is in the archives alone, and run 1 is in both places.
	c.awaitWords("get 12 s000 0", "run recall 12")
	c.run("verify 1", "verify 12", "run recall 12")
	c.expectFrames(12, 12)
}

// nameArchivesInOwnFile makes up for the fixture's lack of secrets. Under a new authority, nodes believe a map's
// archives only if their own file has them too.
func nameArchivesInOwnFile(dir string) {
	_, retention, _ := strings.Cut(string(must(os.ReadFile(filepath.Join(dir, "changed.yaml")))), "\nretention:")
	own := filepath.Join(dir, "cluster.yaml")
	must(0, os.WriteFile(own, append(must(os.ReadFile(own)), "retention:"+retention...), 0o600))
}

func TestWhatAnEarlierReleaseStoredGivesTheSameAnswers(t *testing.T) {
	t.Parallel()
	upgrade(t, "cc2766bd", func(string) {}).expectMapAndBundles()
}

func (c *cluster) expectMapAndBundles() {
	// Only its map had the program.
	c.run("reprocess 10 again --program files", "cluster apply changed.yaml", "wait 10 --pass again")

	// Its bundles bring a purged run back.
	bundles := must(filepath.Glob(filepath.Join(c.dir, "bundles/*.tar")))
	c.run("run restore 11 "+strings.Join(bundles, " "), "wait 11", "gaps 11")
	c.expectFrames(11, 7)
}

// expectFrames reads a run's four frames from each site, and compares them with those that another run was sent.
func (c *cluster) expectFrames(run, sentTo int) {
	for site := range c.Sites {
		for _, name := range []string{"s000/0", "s000/1", "s001/0", "s001/1"} {
			path := fmt.Sprintf("runs/%d/streams/%s?local=true", run, strings.Replace(name, "/", "/frames/", 1))
			until(c.t, func() error {
				got, err := c.ask(site, path, false)
				if got.SHA256 != checksum(fmt.Appendf(nil, "<frame %d/%s>%10s</frame>", sentTo, name, "")) {
					return errors.Join(err, fmt.Errorf("the frame has come back as %+v", got))
				}
				return nil
			})
		}
	}
}

func TestRunsFromBeforeTheLedgerHadThemGiveTheSameAnswers(t *testing.T) {
	t.Parallel()
	upgrade(t, "f8cda1f", func(dir string) { start(t, dir).killWhileMigrating() })
}

// Bug 6220. Nothing shows whether the script has an optional file, which it would now miss.
func TestUpReleasesNoProgramThatMayReadUndeclaredFiles(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	unpack(t, "cc2766bd", dir)
	must(0, os.WriteFile(filepath.Join(dir, "reco.sh"), []byte("ls"), 0o600))
	c := up(t, dir, "sh", "reco.sh")
	c.run("run start 9", "send 9 s000 cluster.yaml", "send 9 s001 cluster.yaml", "run end 9 --frames 1")
	c.awaitWords("pass show 9 prompt", "is held after the upgrade")
	c.run("cluster apply cluster.yaml", "wait 9")
	c.awaitWords("get 9 s000 0 --pass prompt", "reco.sh\n")
}

func TestUpReleasesOnlyTheSystemToolThatItDeclares(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	unpack(t, "cc2766bd", dir)
	c := up(t, dir, "/usr/bin/cksum")
	c.run("run start 9", "send 9 s000 cluster.yaml", "send 9 s001 cluster.yaml", "run end 9 --frames 1", "wait 9")
	c.awaitWords("status", "not processed by files, fit.")
}

// upgrade opens a release's fixture after a first start that may be cut short, and goes on with its runs.
func upgrade(t *testing.T, release string, firstStart func(dir string)) *cluster {
	dir := t.TempDir()
	unpack(t, release, dir)
	before := framesOnDisks(dir)
	firstStart(dir)
	c := up(t, dir)
	c.expectAnswers("answers.jsonl")
	c.awaitRunsInLedger(8)
	c.expectAnswers("answers.jsonl")
	if after := framesOnDisks(dir); len(before) == 0 || !maps.Equal(before, after) {
		t.Errorf("the stores' frames were at\n%v\nand are now at\n%v", before, after)
	}

	c.run("run undelete 6")
	c.expectAnswers("undeleted.jsonl")

	// The open run goes on, and a new one takes an old calibration.
	c.run("send 8 s000 --first 2 cluster.yaml", "send 8 s001 --first 2 cluster.yaml", "run end 8 --frames 3")
	c.releasePrograms()
	c.run("wait 8")
	c.run("run start 9 --file gains=2:calibration", "send 9 s000 cluster.yaml", "send 9 s001 cluster.yaml")
	c.run("run end 9 --frames 1", "wait 9", "verify 2")
	c.expectOnlyNewEvents()

	// A site gets its old disks back, on which run 6 is deleted and run 8 is open.
	c.stop()
	stores := []string{"data/corbel-store-0", "data/corbel-store-1"}
	for _, store := range stores {
		must(0, os.RemoveAll(filepath.Join(dir, store)))
	}
	unpack(t, release, dir, stores...)
	c = up(t, dir)
	c.expectAnswers("undeleted.jsonl")
	c.run("wait 8", "gaps 8", "gaps 9", "verify 2")
	return c
}

// releasePrograms shows that run 8's frames are saved and not processed, until the map's own file is applied.
func (c *cluster) releasePrograms() {
	c.run("gaps 8")
	c.awaitWords("status", "butterfly cluster apply")
	c.awaitWords("pass show 8 prompt", "is held after the upgrade")
	show, _ := c.command("cluster show")
	file := &bytes.Buffer{}
	show.Stdout = file
	must(0, c.network.Do(show.Run))
	must(0, os.WriteFile(filepath.Join(c.dir, "map.yaml"), file.Bytes(), 0o600))
	c.awaitWords("cluster apply map.yaml", "programs.prompt is no longer held: it starts in an empty directory")
}

// awaitWords repeats a command until it says something.
func (c *cluster) awaitWords(line, words string) {
	until(c.t, func() error {
		cmd, said := c.command(line)
		if err := c.network.Do(cmd.Run); !strings.Contains(said.String(), words) {
			return errors.Join(err, fmt.Errorf("butterfly %s does not say %q:\n%s", line, words, said))
		}
		return nil
	})
}

// unpack takes the fixture, or some paths of it, out of its archive.
func unpack(t *testing.T, release, dir string, paths ...string) {
	args := append([]string{"-xzf", "testdata/" + release + ".tar.gz", "-C", dir}, paths...)
	if output, err := exec.Command("tar", args...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
}

// framesOnDisks finds the fixture's frames in the stores' data files, and gives each one's SHA-256 by its place.
func framesOnDisks(dir string) map[string]string {
	frame, places := regexp.MustCompile(`<frame \S+> *</frame>`), map[string]string{}
	for _, file := range must(filepath.Glob(filepath.Join(dir, "data/*-store-*/data/*"))) {
		data, _ := os.ReadFile(file) // one with old pages of the index may have gone since
		for _, at := range frame.FindAllIndex(data, -1) {
			places[fmt.Sprint(strings.TrimPrefix(file, dir), "@", at[0])] = checksum(data[at[0]:at[1]])
		}
	}
	return places
}

func checksum(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

// A cluster is today's build, running on the fixture.
type cluster struct {
	client.Connection
	t       *testing.T
	dir     string
	network *namespace.Net
	http    *http.Client
	stop    func()
}

// start runs `butterfly up` until it is stopped or the test ends. The ledger's data has its members' addresses,
// so the cluster gets a network of its own, in which those are free.
func start(t *testing.T, dir string, program ...string) *cluster {
	network, err := namespace.NewNet()
	if err != nil && os.Getenv("CI") != "true" {
		t.Skip(err)
	}
	c := &cluster{t: t, dir: dir, network: must(network, err)}
	t.Cleanup(func() { network.Close() })
	must(0, network.Do(exec.Command("ip", "link", "set", "lo", "up").Run))

	cmd, said := c.command("up --dir . -- " + strings.Join(program, " "))
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	must(0, network.Do(cmd.Start))
	c.stop = sync.OnceFunc(func() {
		_ = cmd.Cancel() // the test's context may have ended it
		_ = cmd.Wait()
		t.Log(said)
		must(0, os.RemoveAll(filepath.Join(dir, "cluster.json")))
	})
	t.Cleanup(c.stop)
	return c
}

// up is start, and waits until the cluster is ready.
func up(t *testing.T, dir string, program ...string) *cluster {
	c := start(t, dir, program...)
	var info []byte
	until(t, func() (err error) {
		info, err = os.ReadFile(filepath.Join(dir, "cluster.json"))
		return err
	})
	must(0, json.Unmarshal(info, &c.Connection))
	c.startArchive()
	trust := &tls.Config{RootCAs: must(auth.LoadCA(c.CA))}
	transport := &http.Transport{DialContext: c.network.Dial, TLSClientConfig: trust}
	c.http = &http.Client{Timeout: hangLimit, Transport: transport}
	t.Cleanup(c.http.CloseIdleConnections)
	return c
}

// startArchive serves the fixture's archives, if it has any, until the test ends. Their certificate is a node's.
func (c *cluster) startArchive() {
	if _, err := os.Stat(filepath.Join(c.dir, "archive")); err != nil {
		return
	}
	server := exec.CommandContext(c.t.Context(),
		"python3", must(filepath.Abs("archive.py")), "10999", "secrets/nodes/corbel-store-0/node.pem")
	server.Dir = c.dir
	must(0, c.network.Do(server.Start))
	c.t.Cleanup(func() { _ = server.Wait() })
}

func (c *cluster) command(line string) (cmd *exec.Cmd, said *bytes.Buffer) {
	cmd, said = exec.CommandContext(c.t.Context(), localtest.Binary(c.t), strings.Fields(line)...), &bytes.Buffer{}
	cmd.Dir, cmd.Stdout, cmd.Stderr = c.dir, said, said
	cmd.Env = append(os.Environ(), "BUTTERFLY_CONNECT=cluster.json", "BUTTERFLY_SITE=", "BEARER_TOKEN="+c.Token)
	return cmd, said
}

// run repeats each command until it succeeds.
func (c *cluster) run(lines ...string) {
	for _, line := range lines {
		if strings.HasPrefix(line, "wait") {
			line += " --timeout " + hangLimit.String()
		}
		until(c.t, func() error {
			cmd, said := c.command(line)
			if err := c.network.Do(cmd.Run); err != nil {
				return fmt.Errorf("butterfly %s: %w\n%s", line, err, said)
			}
			return nil
		})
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

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
