package e2e

import (
	"bufio"
	"bytes"
	"fmt"
	"hash/adler32"
	"io"
	"mime"
	"mime/multipart"
	"net/textproto"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// A gridUser has a reader's token, and the tools of docs/grid-tools.md.
type gridUser struct {
	user
	root, token, certificates string
	env                       []string
	// files has the bytes under some paths, and folders the names under others.
	files   map[string][]byte
	folders map[string][]string
}

func TestGridTools(t *testing.T) {
	need(t, "curl", "davix-get", "gfal-ls", "openssl")
	shape := leanShape()
	shape.Programs[client.Prompt] = cluster.Program{Command: []string{"tail", "-c", "+2"}}
	u := newUser(t, shape)
	u.expect(0, "run start 7")
	// The first frame is several of the disk's blocks. The second's adler32 begins with zeros.
	large, small := noise(9_000_001), []byte{0, 1, 0}
	for n, data := range [][]byte{large, small} {
		if o := u.redirect(data, fmt.Sprint("send 7 s000 --first ", n)); o.code != 0 {
			t.Fatal(o)
		}
	}
	u.eventually(0, "verify 7", "2 frames and 2 outputs")
	u.eventually(0, "where 7 s000 0", "Pass prompt: ok")

	g := u.gridUser()
	g.files = map[string][]byte{
		"runs/7/streams/s000/frames/0":               large,
		"runs/7/streams/s000/frames/1":               small,
		"runs/7/passes/prompt/streams/s000/frames/0": large[1:],
	}
	g.folders = map[string][]string{
		"": {"runs"}, "runs": {"7"}, "runs/7/": {"passes", "streams"}, "runs/7/streams": {"s000", "s001"},
		"runs/7/streams/s000": {"frames"}, "runs/7/streams/s000/frames/": {"0", "1"}, "runs/7/streams/s001/frames": nil,
		"runs/7/passes": {"prompt"}, "runs/7/passes/prompt": {"streams"},
		"runs/7/passes/prompt/streams/s000/frames": {"0", "1"},
	}
	// A copy can be read a moment before it is listed.
	for _, path := range []string{"runs/7/streams/s000/frames", "runs/7/passes/prompt/streams/s000/frames"} {
		until(t, func() error {
			if listed := g.works("davix-ls", g.root+path); len(strings.Fields(listed)) < 2 {
				return fmt.Errorf("%s has only %q", path, listed)
			}
			return nil
		})
	}
	g.sideBySide(map[string]func(gridUser){
		"curl": gridUser.checkCurl, "davix": gridUser.checkDavix, "gfal2": gridUser.checkGfal,
	})
}

func (u user) gridUser() gridUser {
	g := gridUser{
		user: u, root: u.Info().Sites[local.Corbel][0] + "/v1/",
		token: must(auth.ReadToken(u.Config, auth.ReaderToken)), certificates: u.t.TempDir(),
	}
	g.works("cp", auth.CAPath(u.Config), g.certificates)
	g.works("openssl", "rehash", g.certificates)
	return g
}

// sideBySide runs subtests at once. With t.Parallel they would queue behind tests that wait for this cluster's turn.
func (g gridUser) sideBySide(checks map[string]func(gridUser)) {
	var running sync.WaitGroup
	for name, check := range checks {
		running.Go(func() {
			g.t.Run(name, func(t *testing.T) {
				g := g
				g.t = t
				check(g)
			})
		})
	}
	running.Wait()
}

func (g gridUser) run(tool string, args ...string) outcome {
	g.t.Helper()
	return finish(g.t, g.tool(tool, args...))
}

func (g gridUser) tool(tool string, args ...string) *exec.Cmd {
	header := "Authorization: Bearer " + g.token
	switch {
	case tool == "curl":
		args = append([]string{"--silent", "--show-error", "--fail", "--location", "--capath", g.certificates, "-H", header}, args...)
	case strings.HasPrefix(tool, "davix-"):
		args = append([]string{"--capath", g.certificates, "--retry", "1", "-H", header}, args...)
	}
	cmd := exec.CommandContext(g.t.Context(), tool, args...)
	// gfal2's scripts would take the first Python on the path, which may not be Debian's.
	cmd.Env = append(os.Environ(), "BEARER_TOKEN="+g.token, "X509_CERT_DIR="+g.certificates, "GFAL_PYTHONBIN=/usr/bin/python3", "no_proxy=127.0.0.1")
	cmd.Dir, cmd.Env = g.dir, append(cmd.Env, g.env...)
	return cmd
}

func (g gridUser) works(tool string, args ...string) string {
	g.t.Helper()
	o := g.run(tool, args...)
	if o.code != 0 {
		g.t.Fatalf("%s %s: %s", tool, args, o)
	}
	return o.out
}

func (g gridUser) fails(text, tool string, args ...string) {
	g.t.Helper()
	if o := g.run(tool, args...); o.code == 0 || !o.says(text) {
		g.t.Errorf("%s %s should fail with %q, but: %s", tool, args, text, o)
	}
}

func (g gridUser) checkListings(tool string) {
	for path, want := range g.folders {
		if got := strings.Fields(g.works(tool, g.root+path)); !slices.Equal(got, want) {
			g.t.Errorf("%s lists %q as %q, not %q", tool, path, got, want)
		}
	}
	if long := g.works(tool, "-l", g.root+"runs/7/streams/s000/frames"); !strings.Contains(long, " 9000001 ") {
		g.t.Errorf("%s -l lacks a size:\n%s", tool, long)
	}
	for _, path := range []string{"runs/8", "runs/7/streams/s999", "runs/7/streams/s999/frames", "runs/7/passes/absent", "runs/7/streams/s000/frames/2"} {
		g.fails("404", tool, g.root+path)
	}
}

func adlerOf(data []byte) string { return fmt.Sprintf("%08x", adler32.Checksum(data)) }

// lastAnswer splits what `curl --include` printed, after any redirects.
func lastAnswer(printed string) (status string, header textproto.MIMEHeader, body io.Reader) {
	text := textproto.NewReader(bufio.NewReader(strings.NewReader(printed)))
	for status == "" || status == "307" {
		status, header = strings.Fields(must(text.ReadLine()))[1], must(text.ReadMIMEHeader())
	}
	return status, header, text.R
}

func (g gridUser) checkCurl() {
	for path, data := range g.files {
		if g.works("curl", g.root+path) != string(data) {
			g.t.Errorf("%s has other bytes", path)
		}
		_, header, _ := lastAnswer(g.works("curl", "--head", "-H", "Want-Digest: adler32", g.root+path))
		if header.Get("Digest") != "adler32="+adlerOf(data) || header.Get("Content-Length") != fmt.Sprint(len(data)) || header.Get("Accept-Ranges") != "bytes" {
			g.t.Errorf("HEAD %s gave %v", path, header)
		}
		if g.works("curl", "--range", "-2", g.root+path) != string(data[len(data)-2:]) {
			g.t.Errorf("%s has other last bytes", path)
		}
		g.fails("416", "curl", "--range", fmt.Sprint(len(data), "-"), g.root+path)
		if len(data) > frameSize {
			g.checkManyRanges(path, data, "--http1.1")
			g.checkManyRanges(path, data, "--http2")
			g.checkRangesLargerThanTheirFile(path, data)
		}
	}
	if _, header, _ := lastAnswer(g.works("curl", "--include", "-X", "OPTIONS", g.root+"runs/7")); header.Get("DAV") != "1" {
		g.t.Errorf("OPTIONS gave %v", header)
	}
	// After a PROPFIND that failed, davix and gfal2 would take a 200 for an empty file.
	g.works("curl", "--head", g.root+"runs/7/streams")
	for _, agent := range []string{"gfal2/2.21.3 neon/0.0.29", "libdavix/0.8.4 neon/0.0.29"} {
		g.fails("503", "curl", "--head", "--user-agent", agent, g.root+"runs/7/streams")
	}
	g.fails("403", "curl", "-X", "PROPFIND", "-H", "Depth: infinity", g.root+"runs")
	for _, method := range []string{"PUT", "DELETE", "MKCOL", "MOVE", "PROPPATCH", "LOCK"} {
		g.fails("405", "curl", "-X", method, g.root+"runs/7/streams/s000/frames/0")
	}
	g.token = "forged"
	g.fails("401", "curl", "-X", "PROPFIND", "-H", "Depth: 1", g.root+"runs")
}

// checkManyRanges is a vector read, as ROOT makes them. Some ranges go backwards.
func (g gridUser) checkManyRanges(path string, data []byte, version string) {
	const count, length = 200, 5000
	var ranges []string
	var want, got [][]byte
	for i := range count {
		from := i * 1_046_000 % (len(data) - length)
		ranges, want = append(ranges, fmt.Sprint(from, "-", from+length-1)), append(want, data[from:from+length])
	}
	status, header, body := lastAnswer(g.works("curl", version, "--include", "--range", strings.Join(ranges, ","), g.root+path))
	kind, parameters, _ := mime.ParseMediaType(header.Get("Content-Type"))
	if status != "206" || kind != "multipart/byteranges" {
		g.t.Fatalf("many ranges of %s gave %s, %v", path, status, header)
	}
	parts := multipart.NewReader(body, parameters["boundary"])
	for part, err := parts.NextPart(); err == nil; part, err = parts.NextPart() {
		got = append(got, must(io.ReadAll(part)))
	}
	if !slices.EqualFunc(got, want, bytes.Equal) {
		g.t.Errorf("%d ranges of %s gave %d parts, or other bytes", count, path, len(got))
	}
}

func (g gridUser) checkRangesLargerThanTheirFile(path string, data []byte) {
	status, _, body := lastAnswer(g.works("curl", "--include", "--range", "1-,2-", g.root+path))
	if copies := bytes.Count(must(io.ReadAll(body)), data[2:]); status != "206" || copies != 2 {
		g.t.Errorf("two ranges of nearly all of %s gave %s, and %d of them", path, status, copies)
	}
}

func (g gridUser) checkDavix() {
	g.checkListings("davix-ls")
	for path, data := range g.files {
		if g.works("davix-get", g.root+path) != string(data) {
			g.t.Errorf("%s has other bytes", path)
		}
	}
	g.fails("405", "davix-mkdir", g.root+"runs/7/streams")
}

func (g gridUser) checkGfal() {
	g.checkListings("gfal-ls")
	for path, data := range g.files {
		if stat := g.works("gfal-stat", g.root+path); !strings.Contains(stat, fmt.Sprint("Size: ", len(data), "\tregular file")) {
			g.t.Errorf("gfal-stat %s gave\n%s", path, stat)
		}
		if sum := g.works("gfal-sum", g.root+path, "ADLER32"); !strings.HasSuffix(sum, " "+adlerOf(data)+"\n") {
			g.t.Errorf("gfal-sum gave %s, not %s", sum, adlerOf(data))
		}
	}
	// This is how a whole run is taken home.
	dir := g.t.TempDir()
	g.works("gfal-copy", "--recursive", "--abort-on-failure", "--checksum", "ADLER32", g.root+"runs/7", "file://"+dir+"/runs/7", "--parent")
	for path, data := range g.files {
		if !bytes.Equal(must(os.ReadFile(filepath.Join(dir, path))), data) {
			g.t.Errorf("%s has other bytes", path)
		}
	}
}
