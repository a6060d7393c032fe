package e2e

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// The files of TestGridToolsAsTheirUsersHaveThem.
const (
	treeFrame  = "runs/7/streams/s000/frames/0"
	treeOutput = "runs/7/passes/prompt/streams/s000/frames/0"
	largeFrame = "runs/7/streams/s001/frames/0"
)

func TestGridToolsAsTheirUsersHaveThem(t *testing.T) {
	need(t, "root", "xrdcp", "curl", "gfal-copy", "openssl")
	shape := leanShape()
	shape.Tune = func(c *cluster.Config) { c.Limits = map[string]cluster.Limit{"token:physicist": {Bytes: frameSize}} }
	g := newUser(t, shape).gridUser()
	g.inROOT(`TFile f("tree.root", "RECREATE"); TTree t("t", ""); double a, b;
		t.Branch("a", &a, 4000); t.Branch("b", &b, 4000);
		for (int i = 0; i < 400000; i++) { a = gRandom->Rndm(); b = gRandom->Rndm(); t.Fill(); }
		t.Write();`)
	large := noise(50_000_000)
	must(0, os.WriteFile(filepath.Join(g.dir, "large"), large, 0o600))
	for _, line := range []string{"run start 7", "send 7 s000 tree.root", "send 7 s001 large", "run end 7 --frames 1"} {
		g.expect(0, line)
	}
	g.eventually(0, "verify 7", "2 frames and 2 outputs")

	g.sideBySide(map[string]func(gridUser){
		"ROOT draws what it draws from a disk":        gridUser.checkROOT,
		"no false MD5":                                gridUser.checkMD5,
		"a grid proxy":                                gridUser.checkProxy,
		"the archive's copy is paced and repeatable":  gridUser.checkArchiveCopy,
		"xrdcp outlasts the first minute of a ticket": func(g gridUser) { g.checkSlowXrdcp(large) },
	})
}

// inROOT runs some C++, and gives what it printed. ROOT exits 0 after an error, so its words count too.
func (g gridUser) inROOT(code string) string {
	g.t.Helper()
	macro := filepath.Join(g.t.TempDir(), "macro.C")
	must(0, os.WriteFile(macro, []byte("void macro() {"+code+"}"), 0o600))
	o := g.run("root", "-l", "-b", "-q", macro)
	if o.code != 0 || o.says("Error") {
		g.t.Fatalf("ROOT: %.3000s", o)
	}
	_, printed, _ := strings.Cut(o.out, "macro.C...")
	return printed
}

// withToken is a file's address for xrdcp.
func (g gridUser) withToken(path string) string { return g.root + path + "?authz=Bearer%20" + g.token }

func (g gridUser) checkROOT() {
	const draw = `auto t = TFile::Open("%s")->Get<TTree>("t"); TH1D h("h", "", 10, -1, 2); gSystem->Sleep(%d);
		t->Draw("a>>h", "", "goff"); printf("%%.0f entries, mean %%.9f", h.GetEntries(), h.GetMean());`
	want := g.inROOT(fmt.Sprintf(draw, "tree.root", 0))
	// ROOT remembers a redirect, and its user may think for longer than that lasts.
	for path, thought := range map[string]time.Duration{treeFrame: 0, treeOutput: time.Minute + time.Second} {
		got := g.inROOT(fmt.Sprintf(draw, g.root+path, thought.Milliseconds()))
		if got != want || !strings.Contains(got, "400000 entries") {
			g.t.Errorf("%s gives %q, and the same file on a disk %q", path, got, want)
		}
	}
}

func (g gridUser) checkMD5() {
	right := fmt.Sprintf("%x", md5.Sum(must(os.ReadFile(filepath.Join(g.dir, "tree.root")))))
	for _, path := range []string{treeFrame, treeOutput} {
		g.works("gfal-sum", g.root+path, "ADLER32")
		if o := g.run("gfal-sum", g.root+path, "MD5"); o.code == 0 && !o.says(right) {
			g.t.Errorf("the MD5 is %s, but gfal-sum: %s", right, o)
		}
	}
}

// makeProxy makes an authority, a user's certificate from it, and an RFC 3820 proxy from that.
func (g gridUser) makeProxy() (path string) {
	g.dir = g.t.TempDir()
	var signer []string
	for _, c := range []struct{ file, subject, extension string }{
		{"authority", "/DC=example/CN=Authority", "basicConstraints=CA:true"},
		{"user", "/O=eScience/OU=Leeds/L=HEP/CN=Ada", "basicConstraints=CA:false"},
		{"proxy", "/O=eScience/OU=Leeds/L=HEP/CN=Ada/CN=1234", "proxyCertInfo=critical,language:id-ppl-inheritAll"},
	} {
		g.works("openssl", slices.Concat(strings.Fields("req -config /dev/null -x509 -newkey rsa:2048 -nodes"), signer,
			[]string{"-subj", c.subject, "-addext", c.extension, "-keyout", c.file + ".key", "-out", c.file})...)
		signer = []string{"-CA", c.file, "-CAkey", c.file + ".key"}
	}
	path = filepath.Join(g.dir, "x509up")
	must(0, os.WriteFile(path, []byte(g.works("cat", "proxy", "proxy.key", "user")), 0o600))
	return path
}

func (g gridUser) checkProxy() {
	g.env = []string{"X509_USER_PROXY=" + g.makeProxy()}
	dir := g.t.TempDir()
	g.works("gfal-ls", g.root+"runs/7/streams")
	g.works("gfal-copy", g.root+treeFrame, "file://"+dir+"/gfal")
	g.works("xrdcp", "--allow-http", "--silent", g.withToken(treeFrame), dir+"/xrdcp")
	g.works("cmp", "tree.root", dir+"/gfal")
	g.works("cmp", "tree.root", dir+"/xrdcp")
	g.inROOT(fmt.Sprintf(`TFile::Open("%s")->Get<TTree>("t")->GetEntry(7);`, g.root+treeFrame))
	g.token = "forged"
	g.fails("401", "gfal-ls", g.root+"runs/7/streams")
}

// checkArchiveCopy plays the command of docs/archive.md, on a first bundle that is more than its reader's burst.
func (g gridUser) checkArchiveCopy() {
	g.expect(0, "run start 8")
	if o := g.redirect(noise(13*frameSize), "send 8 s000"); o.code != 0 {
		g.t.Fatal(o)
	}
	g.send(8, "s001", 0, 1)
	g.expect(0, "run end 8 --frames 1")
	g.eventually(0, "verify 8", "2 frames and 2 outputs")
	bundles := decode[[]client.Bundle](g.t, g.eventually(0, "bundles 8 --json --site corbel"))[0]

	g.token = must(auth.ReadToken(g.Config, auth.PhysicistToken))
	manual, dir := must(os.ReadFile("../../docs/archive.md")), filepath.Join(g.t.TempDir(), "8")
	flags := regexp.MustCompile(`(?m)^gfal-copy (.*?) https://`).FindSubmatch(manual)[1]
	documented, last := "gfal-copy "+string(flags), filepath.Join(dir, "..", bundles[1].ArchivePath)
	copyRun := func(command ...string) (copies int) {
		printed := g.works(command[0], append(command[1:], g.root+"runs/8/bundles", "file://"+dir)...)
		for _, b := range bundles {
			if data, err := os.ReadFile(filepath.Join(dir, "..", b.ArchivePath)); adlerOf(data) != b.Adler32 {
				g.t.Fatalf("%s did not copy %s whole: %v", command, b.ArchivePath, err)
			}
		}
		return strings.Count(printed, "Copying")
	}
	for range 2 { // the second time, as after an interruption before the last bundle
		copyRun(strings.Fields(documented)...)
		must(0, os.Remove(last))
	}
	for range 2 { // the second time, as after one in the middle of it
		if copies := copyRun(must(filepath.Abs("../../examples/archive/copy-missing"))); copies != 1 {
			g.t.Errorf("copy-missing copied %d bundles, and one was missing", copies)
		}
		must(0, os.Truncate(last, 100))
	}
}

// checkSlowXrdcp has a destination so slow that xrdcp asks for its last piece after more than a minute.
func (g gridUser) checkSlowXrdcp(want []byte) {
	const piece, slowPieces = 1 << 20, 21
	g.env = []string{"XRD_CPPARALLELCHUNKS=1", fmt.Sprint("XRD_CPCHUNKSIZE=", piece)}
	cmd := g.tool("xrdcp", "--allow-http", "--silent", g.withToken(largeFrame), "-")
	var got, words bytes.Buffer
	cmd.Stderr = &words
	out := must(cmd.StdoutPipe())
	must(0, cmd.Start())
	for range slowPieces {
		if _, err := io.CopyN(&got, out, piece); err == nil {
			time.Sleep(3 * time.Second)
		}
	}
	must(io.Copy(&got, out))
	if err := cmd.Wait(); err != nil || !bytes.Equal(got.Bytes(), want) {
		g.t.Errorf("xrdcp gave %d bytes of %d: %v %s", got.Len(), len(want), err, &words)
	}
}
