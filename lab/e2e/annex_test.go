package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"hash/adler32"
	"io"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// withLogsAndFiles has a prompt program whose output and files are always the same, and whose log never is.
// It fails on frame 1 of s001.
func withLogsAndFiles(t *testing.T) user {
	shape := leanShape()
	shape.Sites[0].Stores, shape.Sites[1].Stores = 2, 2
	shape.Programs = map[string]cluster.Program{
		client.Prompt: {Command: []string{"sh", "-c", `seq 100 >&2; echo $BUTTERFLY_ATTEMPT >&2
			cd $BUTTERFLY_OUTPUT_DIR; cat >hits.root; printf odd >'50% é?'
			[ $BUTTERFLY_STREAM/$BUTTERFLY_FRAME != s001/1 ] && printf output`}},
		"chained": {Command: []string{"sh", "-c", `cat $BUTTERFLY_FILE_GAINS $BUTTERFLY_INPUT \
			$(sed 's/.*"hits.root":"\([^"]*\)".*/\1/' $BUTTERFLY_INPUTS)`}},
	}
	return newUser(t, shape)
}

func (u user) requireLogs(pass string) {
	u.t.Helper()
	for _, r := range decode[client.Result](u.t, u.expect(0, "results 1 --json --pass "+pass)) {
		log := u.expect(0, fmt.Sprintf("log 1 %s %d --pass %s", r.Stream, r.Frame, pass))
		whole := strings.HasPrefix(log, "1\n2\n") && strings.HasSuffix(log, "\n100\n"+r.Attempt+"\n")
		if !whole || r.LogSize != int64(len(log)) {
			u.t.Errorf("%+v has the log %q", r, log)
		}
	}
}

// requireFiles reads frame 0 of s000's output and files by command, by HTTP and in another pass.
func (u user) requireFiles(sent []byte) {
	u.t.Helper()
	const stream = "runs/1/passes/prompt/streams/s000"
	o := u.outsider()
	o.serves(stream+"/frames/0", []byte("output"))
	o.serves(stream+"/files/0/hits.root", sent)
	o.serves(stream+"/files/0/50%25%20%C3%A9%3F", []byte("odd"))
	u.expect(0, "get 1 s000 0 --pass prompt --dir got", "50% é?")
	u.expect(exitNotFound, "get 1 s000 0 --file other", "has 2 files")
	u.expect(0, "reprocess 1 next --program chained --input prompt --streams s000 --frames 0 --file gains="+
		stream+"/frames/0")
	u.expect(0, "wait 1 --pass next")
	if !bytes.Equal(must(os.ReadFile(filepath.Join(u.dir, "got/1.s000.000000.prompt.files/hits.root"))), sent) ||
		u.expect(0, "get 1 s000 0 --pass next") != "outputoutput"+string(sent) {
		u.t.Error("get or the chained pass was given other bytes")
	}
	u.eventually(0, "verify 1")
}

func (u user) wipeStoresOf(site string) {
	u.each(site, cluster.Store, u.Kill)
	for _, n := range u.Config.Select(site, cluster.Store) {
		must(0, errors.Join(os.RemoveAll(n.Dir), os.Mkdir(n.Dir, 0o700)))
	}
}

func TestLogsAndFilesOutliveEachSitesStoresInTurn(t *testing.T) {
	u := withLogsAndFiles(t)
	u.expect(0, "run start 1")
	sent := u.send(1, "s000", 0, 3)[:frameSize]
	u.send(1, "s001", 0, 3)
	u.eventually(0, "run end 1 --frames 3")
	u.awaitPass("1 prompt", func(p client.Pass) bool { return p.Complete && p.Failed == 1 })
	o := u.outsider()
	for _, site := range u.Config.Sites {
		u.eventually(0, "verify 1")
		until(t, func() error { // verify does not read a failure's log
			if !u.onDisksOf(u.Config.OtherSite(site), []byte(u.expect(0, "log 1 s001 1"))) {
				return errors.New("the failure's log is at one site only")
			}
			return nil
		})
		u.wipeStoresOf(site)
		u.requireLogs(client.Prompt)
		u.each(site, cluster.Store, u.StartNode)
	}
	u.requireFiles(sent)
	u.expect(exitNotFound, "get 1 s001 1 --file hits.root", "failure")
	u.expect(exitNotFound, "log 1 s001 7", "no committed result")
	for _, folder := range []string{"", "/frames", "/files", "/files/0"} {
		if status, members := o.propfind(local.Corbel, "runs/1/passes/prompt/streams/s001"+folder); members != 2 {
			t.Errorf("%q has the status %d and %d members", folder, status, members)
		}
	}
	o.requireAnnexesInBundle()
}

func (o outsider) requireAnnexesInBundle() {
	b := decode[[]client.Bundle](o.t, o.eventually(0, "bundles 1 --pass prompt --json"))[0][1]
	_, data := o.ask(http.MethodGet, o.keepers()[0]+"/v1/"+b.Path, nil)
	var names []string
	must(0, must(bundle.NewReader(bytes.NewReader(data))).Each(io.Discard, func(m bundle.Member) error {
		names = append(names, path.Base(m.File))
		return nil
	}))
	want := []string{"000000", "000000.tar", "000002", "000002.tar"}
	if adler := frame.FormatAdler(adler32.Checksum(data)); !slices.Equal(names, want) || adler != b.Adler32 {
		o.t.Errorf("%+v has %v, and the adler32 %s", b, names, adler)
	}
}

func TestAnOutputThatIsMadeAgainWithAnotherLogKeepsItsPath(t *testing.T) {
	u := withLogsAndFiles(t)
	u.each(local.Corbel, cluster.Store, u.Kill)
	u.expect(0, "run start 1")
	sent := u.send(1, "s000", 0, 1)
	u.send(1, "s001", 0, 1)
	u.eventually(0, "run end 1 --frames 1")
	u.expect(0, "wait 1 --site ridgeway")
	u.wipeStoresOf(local.Ridgeway)
	u.each("", cluster.Store, u.StartNode)

	u.eventually(0, "wait 1 --pass prompt-redo-1")
	u.requireLogs("prompt-redo-1")
	u.outsider().serves("runs/1/passes/prompt/streams/s001/frames/0", []byte("output"))
	u.requireFiles(sent)
	u.outsider().expectStatus(http.StatusGone, http.MethodGet, "1/passes/prompt/streams/s000/logs/0", "")
	sum := frame.Key{Pass: client.Prompt}.SumOf([]byte("output")).String()
	for _, r := range decode[client.Result](t, u.expect(0, "results 1 --json")) {
		if r.OutputLost || r.Provisional || r.Size != 6 || r.Checksum != sum || r.OutputFiles != 2 {
			t.Errorf("the result is %+v", r)
		}
	}
	if _, members := u.outsider().propfind(local.Corbel, "runs/1/passes/prompt/streams/s000/frames"); members != 1 {
		t.Errorf("the tree lists %d outputs", members)
	}
}
