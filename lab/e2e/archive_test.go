package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// An archivist has run 7, whose stream s000 has lost its frame 3, and the tools of docs/archive.md.
type archivist struct {
	gridUser
	sent map[string][]byte // by stream, with room for the lost frame
}

const archivedFrames = 6

func newArchivist(t *testing.T) archivist {
	shape := leanShape()
	shape.Sites[1].Stores = 2
	shape.Tune = func(c *cluster.Config) { c.BundleSize = 2 * frameSize }
	u := newUser(t, shape)
	a := archivist{gridUser: gridUser{user: u, token: must(auth.ReadToken(u.Config, auth.ReaderToken)), certificates: t.TempDir()}}
	a.root = u.Info().Sites[local.Corbel][0] + "/v1/"
	must(0, os.WriteFile(filepath.Join(a.certificates, "butterfly.pem"), must(os.ReadFile(auth.CAPath(u.Config))), 0o644))
	a.works("openssl", "rehash", a.certificates)

	must(0, os.WriteFile(u.dir+"/gains", []byte("3"), 0o600))
	u.expect(0, "run start 7 --param gain=3 --file gains="+strings.TrimSpace(u.expect(0, "file put gains")))
	a.sent = map[string][]byte{
		"s000": bytes.Join([][]byte{u.send(7, "s000", 0, 3), make([]byte, frameSize), u.send(7, "s000", 4, 2)}, nil),
		"s001": u.send(7, "s001", 0, archivedFrames),
	}
	u.eventually(exitRefused, "bundles 7", "no bundles yet")
	u.expect(0, fmt.Sprint("run end 7 --frames ", archivedFrames))
	a.awaitWhole(7)
	return a
}

// awaitWhole waits until both sites have all of a run, and know it to be processed.
func (a archivist) awaitWhole(run int) {
	for _, site := range a.Config.Sites {
		a.expect(0, fmt.Sprint("wait ", run, " --site ", site))
	}
	a.eventually(0, fmt.Sprint("verify ", run))
}

func (a archivist) bundles(site string) []client.Bundle {
	a.t.Helper()
	return decode[[]client.Bundle](a.t, a.eventually(0, "bundles 7 --json --site "+site))[0]
}

// name gives the keepers a cluster file that names an archive.
func (a archivist) name(archive cluster.Archive) {
	a.Config.Archive = &archive
	must(0, os.WriteFile(a.ConfigPath(), must(yaml.Marshal(a.Config)), 0o600))
	a.each("", cluster.Keeper, a.StopNode)
	a.each("", cluster.Keeper, a.StartNode)
	ctx, cancel := context.WithTimeout(a.t.Context(), hangLimit)
	defer cancel()
	a.each("", cluster.Keeper, func(name string) error { return a.WaitReady(ctx, name) })
}

// supervise starts another project's server again if it crashes, as a site would. XRootD 5.5.3 has done so under load.
func supervise(t *testing.T, log *os.File, command []string) {
	for {
		cmd := exec.CommandContext(t.Context(), command[0], command[1:]...)
		cmd.Stdout, cmd.Stderr = log, log
		err := cmd.Run()
		if t.Context().Err() != nil {
			return
		}
		t.Logf("%s has ended: %v", command[0], err)
		if cmd.ProcessState == nil || cmd.ProcessState.Exited() {
			return
		}
	}
}

// daemon runs a server until the test ends, and waits until it listens, unless the port is 0.
func daemon(t *testing.T, port int, command ...string) {
	log := must(os.Create(filepath.Join(t.TempDir(), "log")))
	var running sync.WaitGroup
	running.Go(func() { supervise(t, log, command) })
	t.Cleanup(func() {
		running.Wait()
		log.Close()
		if text := must(os.ReadFile(log.Name())); t.Failed() {
			t.Logf("the log of %s ends with:\n%s", command[0], text[max(0, len(text)-3000):])
		}
	})
	until(t, func() error {
		conn, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", port))
		if err == nil {
			conn.Close()
		} else if port != 0 {
			return err
		}
		return nil
	})
}

// certificate is one that is good for 127.0.0.1, with its key. The servers here borrow it from a node.
func (a archivist) certificate() string {
	return filepath.Join(a.Config.Secrets, "nodes", a.Config.Select("", cluster.Store)[0].Name, "node.pem")
}

// startXRootD starts a server that speaks root:// and https:// on one port, and keeps its files in `data`.
func (a archivist) startXRootD() (host, data string) {
	dir, port := must(os.MkdirTemp("", "xrootd-")), freePort()
	a.t.Cleanup(func() { os.RemoveAll(dir) })
	must(0, os.Mkdir(dir+"/data", 0o755))
	must(0, os.WriteFile(dir+"/node.pem", must(os.ReadFile(a.certificate())), 0o600))
	must(0, os.WriteFile(dir+"/config", fmt.Appendf(nil, `
xrd.port %[1]d
xrd.protocol http:%[1]d libXrdHttp.so
xrd.tls %[2]s/node.pem %[2]s/node.pem
xrd.tlsca noverify
xrootd.chksum adler32
all.export /
oss.localroot %[2]s/data
all.adminpath %[2]s
all.pidpath %[2]s
`, port, dir), 0o644))
	command := []string{xrootdProgram(), "-c", dir + "/config"}
	if os.Geteuid() == 0 { // as which it refuses to run
		a.works("chown", "-R", "nobody", dir)
		command = append(command, "-R", "nobody")
	}
	daemon(a.t, port, command...)
	return fmt.Sprint("127.0.0.1:", port), dir + "/data"
}

func (a archivist) xrdcp(b client.Bundle, to string) {
	a.works("xrdcp", "--allow-http", "--force", "--path", a.root+b.Path+"?authz=Bearer%20"+a.token, to+b.ArchivePath)
}

// tapeStandIn answers the Tape REST API with one locality for every file, and passes all else on to a real server.
func (a archivist) tapeStandIn(host string, locality *atomic.Value) cluster.Archive {
	mux := http.NewServeMux()
	mux.Handle("/", xrootdDoor(host))
	mux.HandleFunc("GET /.well-known/wlcg-tape-rest-api", func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, `{"sitename": "test", "endpoints": [{"uri": "https://%s/api/v1", "version": "v1"}]}`, r.Host)
	})
	mux.HandleFunc("POST /api/v1/", func(w http.ResponseWriter, r *http.Request) {
		if path.Base(r.URL.Path) != "archiveinfo" { // gfal2 adds slashes
			http.NotFound(w, r)
			return
		}
		var question struct{ Paths []string }
		must(0, json.NewDecoder(r.Body).Decode(&question))
		if locality.Load() == "TAPE" {
			time.Sleep(4 * time.Second) // so long that the keeper must show that it is alive
		}
		var answer []map[string]any
		for _, file := range question.Paths {
			answer = append(answer, map[string]any{"path": file, "locality": locality.Load()})
		}
		json.NewEncoder(w).Encode(answer)
	})
	server := httptest.NewTLSServer(mux)
	a.t.Cleanup(server.Close)
	ca := filepath.Join(a.certificates, "tape.pem")
	must(0, os.WriteFile(ca, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o644))
	a.works("openssl", "rehash", a.certificates)
	return cluster.Archive{URL: server.URL + "/raw", CA: ca, TrustTape: true} // it cannot stage
}

// flip changes a byte of a file, or changes it back. XRootD works a checksum out again only if the file's time has changed.
func flip(file string, offset int) {
	data, modified := must(os.ReadFile(file)), must(os.Stat(file)).ModTime()
	data[offset] ^= 1
	must(0, os.WriteFile(file, data, 0o644))
	must(0, os.Chtimes(file, time.Time{}, modified.Add(time.Minute)))
}

func TestArchive(t *testing.T) {
	need(t, "xrootd", "xrdcp", "gfal-copy", "curl", "openssl", "tar")
	a := newArchivist(t)
	bundles := a.checkBundles()

	// Run 5 is deleted before any keeper knows of the archive.
	a.expect(0, "run start 5")
	a.send(5, "s000", 0, 1)
	a.expect(0, "run end 5 --frames 1")
	a.eventually(0, "run delete 5")
	host, data := a.startXRootD()
	var locality atomic.Value
	locality.Store("DISK")
	archive := a.tapeStandIn(host, &locality)
	a.name(archive)
	a.eventually(0, "run list", "run 5: not checked")
	a.eventually(exitRefused, "run delete 5 --now", "without a look at the archive")
	a.eventually(exitRefused, "run delete 5", "not safe in the archive", "404")
	a.expect(0, "run delete 5 --skip-archive-check", "check skipped by token:admin")
	a.eventually(0, "run list --site ridgeway", "run 5: check skipped by token:admin")

	// Neither force nor the bare HTTP interface gets round the check.
	a.eventually(exitRefused, "run delete 7 --force", "not safe in the archive", "404")
	admin := a.gridUser
	admin.token = a.Info().Token
	for _, query := range []string{"", "?force=true", "?now=true", "?force=true&now=true"} {
		admin.fails("409", "curl", "-X", "DELETE", a.root+"runs/7"+query)
	}
	for _, b := range bundles[1:] {
		a.xrdcp(b, "root://"+host+"//raw/")
	}
	a.expect(exitRefused, "run delete 7", bundles[0].ArchivePath, "404")
	a.xrdcp(bundles[0], "root://"+host+"//raw/")
	a.expect(exitRefused, "run delete 7", "is not on tape")
	if said := a.works("gfal-xattr", archive.URL+"/"+bundles[0].ArchivePath, "user.status"); !strings.Contains(said, "ONLINE") {
		t.Errorf("gfal2 should understand the stand-in for the Tape REST API too, but says %q", said)
	}
	locality.Store("TAPE")
	first := filepath.Join(data, "raw", bundles[0].ArchivePath)
	flip(first, frameSize)
	a.expect(exitRefused, "run delete 7", "adler32", bundles[0].Adler32)
	flip(first, frameSize)

	// The lost frame turns up. The archive still has bundles of all the frames' numbers, but lacks it.
	copy(a.sent["s000"][3*frameSize:], a.send(7, "s000", 3, 1))
	a.eventually(0, "gaps 7")
	a.awaitWhole(7)
	a.expect(exitRefused, "run delete 7", "7/s000/7.s000.", "404")
	a.fails("404", "curl", a.root+bundles[1].Path)
	a.works("gfal-copy", "--recursive", "--abort-on-failure", "--force", "--copy-mode", "streamed", "--checksum", "ADLER32", a.root+"runs/7/bundles/s000", "https://"+host+"/raw/7/s000")
	a.expect(0, "run delete 7", "checked at "+archive.URL)
	a.expect(0, "run delete 7 --now", "for good")
	a.eventually(exitNotFound, "get 7 s000 3")
	a.checkRestore(must(filepath.Glob(data + "/raw/7/*/*.tar")))
}

// checkBundles reads them from both sites, and unpacks them with tar.
func (a archivist) checkBundles() []client.Bundle {
	bundles := a.bundles(local.Corbel)
	if other := a.bundles(local.Ridgeway); len(bundles) != 6 || !reflect.DeepEqual(bundles, other) {
		a.t.Fatalf("the sites list %v and %v", bundles, other)
	}
	for _, b := range bundles {
		file := a.works("curl", a.root+b.Path)
		if file != a.works("curl", a.Info().Sites[local.Ridgeway][0]+"/v1/"+b.Path) || int64(len(file)) != b.Size || adlerOf([]byte(file)) != b.Adler32 {
			a.t.Fatalf("%s is not the same at both sites, or not as listed", b.Path)
		}
		if a.works("curl", "--range", "50000-", a.root+b.Path) != file[50000:] {
			a.t.Errorf("a copy of %s cannot be resumed", b.Path)
		}
		must(0, os.WriteFile(a.dir+"/bundle", []byte(file), 0o600))
		a.works("tar", "--extract", "--file", a.dir+"/bundle", "--directory", a.dir)
	}
	for stream, sent := range a.sent {
		for n := range archivedFrames {
			got, err := os.ReadFile(fmt.Sprintf("%s/run-7/%s/%06d", a.dir, stream, n))
			if lost := stream == "s000" && n == 3; lost != (err != nil) || !lost && !bytes.Equal(got, sent[n*frameSize:][:frameSize]) {
				a.t.Errorf("tar gives other bytes for frame %d of %s: %v", n, stream, err)
			}
		}
	}
	if index := strings.Join(strings.Fields(string(must(os.ReadFile(a.dir+"/run-7/s000/index.000002.json")))), ""); !strings.Contains(index, `"lost":[{"from":3,"to":4,"reason":"never_received"}]`) {
		a.t.Errorf("the index does not list the lost frame: %s", index)
	}
	return bundles
}

// checkRestore brings run 7 back from all that the archive has of it, the bundles from before its lost frame turned up too.
func (a archivist) checkRestore(files []string) {
	all := " " + strings.Join(files, " ")
	a.expect(exitUsage, "run restore 8 "+strings.Join(files[1:], " "), "frames 0-1 of s000 are missing")
	a.expect(0, "run start 9")
	a.expect(exitRefused, "run restore 9"+all, "opened otherwise")
	a.expect(exitRefused, "run restore 8"+all, "run 9 is being taken")
	a.expect(0, "run end 9 --frames 0")
	flip(files[0], frameSize)
	a.eventually(1, "run restore 8"+all, "run-7/s000/000000 is damaged")
	flip(files[0], frameSize)
	a.expect(0, "run restore 8"+all, "Run 8 is restored")
	a.expect(0, "wait 8", "12 results")
	a.expect(0, "pass show 8 prompt", "gain=3", "restored_from=7", "files/")
	a.expect(0, "reprocess 8 again")
	a.expect(0, "wait 8 --pass again", "12 results")
	for stream, sent := range a.sent {
		if a.expect(0, "get 8 "+stream+" 0-5 --pass again") != string(sent) {
			a.t.Errorf("stream %s has come back with other bytes", stream)
		}
	}
}

func TestABundleIsWholeOrRefused(t *testing.T) {
	need(t, "curl", "openssl")
	a := newArchivist(t)
	bundles := a.bundles(local.Corbel)
	// Corbel's store with the first frame goes away, and its neighbour must fetch that from Ridgeway.
	var away string
	until(t, func() error {
		copies := decode[client.Story](t, a.eventually(0, "where 7 s000 0 --json --site corbel"))[0].Copies
		if len(copies) != 2 {
			return fmt.Errorf("spare copies are left: %v", copies)
		}
		away = copies[slices.IndexFunc(copies, func(c client.Copy) bool { return c.Location == local.Corbel })].Node
		return nil
	})
	must(0, a.Kill(away))
	for _, b := range bundles {
		until(t, func() error {
			if o := a.run("curl", a.root+b.Path); o.code != 0 {
				return fmt.Errorf("%s: %s", b.Path, o.err)
			} else if adlerOf([]byte(o.out)) != b.Adler32 {
				t.Fatalf("%s has changed", b.Path)
			}
			return nil
		})
	}
	a.each(local.Ridgeway, cluster.Store, a.Kill)
	a.eventually(exitUnreachable, "bundles 7 --site corbel --patience 0s", "are not lost, but no store that answers has them")
	a.fails("503", "curl", a.root+bundles[0].Path)
}

func TestListingBundlesTakesBoundedMemory(t *testing.T) {
	need(t, "curl")
	u := newUser(t, leanShape())
	u.each("", cluster.Worker, u.Kill)
	u.expect(0, "run start 7")
	if o := u.pipe(noise(1500), "send 7 s000 --frame-size 1B"); o.code != 0 {
		t.Fatal(o)
	}
	u.expect(0, "run end 7 --frames 36000 --force")
	u.eventually(0, "bundles 7 --site corbel")

	curl := func(args ...string) string {
		args = append([]string{"--silent", "--fail", "--noproxy", "*", "--cacert", auth.CAPath(u.Config), "--oauth2-bearer", u.Info().Token}, args...)
		return string(must(exec.Command("curl", args...).Output()))
	}
	keeper := u.Info().Sites[local.Corbel][0]
	heap := func() (size float64) {
		_, line, _ := strings.Cut(curl(keeper+"/metrics"), "\ngo_memstats_heap_sys_bytes ")
		must(fmt.Sscan(line, &size))
		return size
	}
	before := heap()
	curl("--parallel", "--parallel-immediate", "--parallel-max", "80", keeper+"/v1/runs/7/bundles?[1-80]")
	grown := heap() - before
	if t.Logf("80 listings at once took %.0f MB", grown/1e6); grown > 80e6 {
		t.Error("that is too much")
	}
}
