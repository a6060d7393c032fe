package e2e

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// described has the attributes of the frames of s000, each in a spelling that Butterfly would not choose.
var described = []string{
	`{"time": "2027-01-04T10:00:00Z", "name": "é 0.raw"}`,
	`{"time": "2027-01-04T11:00:01+01:00", "name": "../escape"}`,
	`{"time": "2027-01-04T10:00:02Z", "name": "twin"}`,
	`{"time": "2027-01-04T10:00:03Z", "name": "twin"}`,
	`{"name": "=1+1;=2", "note": "<b>\u001b[2J$(id)"}`,
	`{"name": "full", "rest": "` + strings.Repeat("<", frame.MaxAttributes-28) + `"}`,
	``,
}

func describedFrame(n int) []byte { return content(frameOfRun1(uint32(n))) }

func (o outsider) sendWith(n int, attributes string, want int) {
	o.t.Helper()
	o.sendTo(o.Info().Streams["s000"], frameOfRun1(uint32(n)), attributes, want)
}

func (o outsider) sendTo(buffer string, name client.Name, attributes string, want int) {
	o.t.Helper()
	data := content(name)
	req := must(http.NewRequest(http.MethodPut, buffer+"/v1/"+name.String(), bytes.NewReader(data)))
	req.Header.Set("Authorization", "Bearer "+o.bearer)
	req.Header.Set(frame.AttributesHeader, attributes)
	resp := must(o.http.Do(req))
	defer resp.Body.Close()
	checksum := resp.Header.Get("Butterfly-Checksum")
	if resp.StatusCode != want || want < 300 && checksum != frame.SumOf(data).String() {
		o.t.Errorf("%s with %.60s got %d and the checksum %q, not %d: %s",
			name, attributes, resp.StatusCode, checksum, want, must(io.ReadAll(resp.Body)))
	}
}

func (o outsider) sendDescribed(want int) {
	var sending errgroup.Group // at once, so that they can share a parity
	for n, attributes := range described {
		sending.Go(func() error { o.sendWith(n, attributes, want); return nil })
	}
	must(0, sending.Wait())
}

// servesDescribed waits until each site serves its own copy of every frame, and then judges that.
func (o outsider) servesDescribed(run uint64) {
	o.t.Helper()
	for _, keeper := range o.keepers() {
		for n, attributes := range described {
			until(o.t, func() error {
				url := fmt.Sprintf("%s/v1/runs/%d/streams/s000/frames/%d?local=true", keeper, run, n)
				req := must(http.NewRequest(http.MethodGet, url, nil))
				req.Header.Set("Authorization", "Bearer "+o.bearer)
				resp, err := o.http.Do(req)
				if err != nil {
					return err
				}
				defer resp.Body.Close()
				data, err := io.ReadAll(resp.Body)
				if err != nil || resp.StatusCode != http.StatusOK {
					return fmt.Errorf("%s answers %d: %.200s", url, resp.StatusCode, data)
				}
				if !bytes.Equal(data, describedFrame(n)) || resp.Header.Get(frame.AttributesHeader) != attributes ||
					resp.Header.Get("Butterfly-Checksum") != frame.SumOf(data).String() {
					o.t.Errorf("%s has other bytes, attributes or checksum: %.300q", url, resp.Header)
				}
				return nil
			})
		}
	}
}

func oneDescribedStream() local.Shape {
	shape := leanShape()
	shape.Streams = []string{"s000"}
	shape.Programs = map[string]cluster.Program{
		client.Prompt: {Script: `printf %s "$BUTTERFLY_ATTRIBUTES"`},
		"by-path":     {Script: `test -s "$BUTTERFLY_INPUT"; printf %s "$BUTTERFLY_ATTRIBUTES"`},
		"grouped":     {Script: `cat "$BUTTERFLY_INPUTS"`},
	}
	return shape
}

// firstSuccess repeats a command until it exits 0, and then demands the text of that very answer.
func (u user) firstSuccess(line, text string) {
	u.t.Helper()
	until(u.t, func() error {
		o := u.pipe(nil, line)
		if o.code != 0 {
			return fmt.Errorf("butterfly %s should come to exit 0, but: %s", line, o)
		} else if !o.says(text) {
			u.t.Errorf("butterfly %s should say %q, but: %s", line, text, o)
		}
		return nil
	})
}

func TestAttributesReachProgramsAndReaders(t *testing.T) {
	shape := oneDescribedStream()
	shape.Buffers = 2
	s := newOperator(t, shape)
	o := s.outsider()
	s.expect(0, "run start 1")
	for _, malformed := range []string{`{"a": 1}`, `{"time": "noon"}`, strings.Replace(described[5], "<", "<<", 1)} {
		o.sendWith(0, malformed, http.StatusBadRequest)
	}
	until(t, func() error {
		status, err := s.client.Status(t.Context())
		if !slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool { return n.TurnedAway == 3 }) {
			return fmt.Errorf("no buffer has counted the three refusals: %w", err)
		}
		return nil
	})
	o.sendDescribed(http.StatusCreated)
	o.sendWith(0, `{"name":"\u00e9 0.raw","time":"2027-01-04T10:00:00Z"}`, http.StatusOK)
	o.sendWith(0, described[1], http.StatusConflict)
	o.sendWith(0, "", http.StatusConflict)
	o.sendWith(6, described[0], http.StatusConflict)
	s.expect(0, fmt.Sprint("run end 1 --frames ", len(described)))
	s.atBothSites(0, "wait 1")
	o.servesDescribed(1)
	s.eventually(0, "verify 1") // the outputs may still be on their way

	checkProgramsGotAttributes(s)
	checkAttributesInExport(s)
	s.eventually(0, "where 1 s000 4", `"note": "<b>\x1b[2J$(id)"`, frame.SumOf(describedFrame(4)).String())

	must(0, os.MkdirAll(s.dir+"/all", 0o777))
	must(0, os.WriteFile(s.dir+"/all/full", []byte("the user's own"), 0o600))
	for range 2 { // the second finds the files of the first
		s.firstSuccess("get 1 --dir all --names", "5 frames are written under their numbers")
		s.hasFiles("all", "1.s000.000001", "1.s000.000002", "1.s000.000003", "1.s000.000005", "1.s000.000006",
			"=1+1;=2", "full", "é 0.raw")
	}
	if !bytes.Equal(must(os.ReadFile(s.dir+"/all/é 0.raw")), describedFrame(0)) ||
		string(must(os.ReadFile(s.dir+"/all/full"))) != "the user's own" {
		t.Error("a named file has the wrong bytes")
	}
	const interval = " --since 2027-01-04T10:00:01Z --until 2027-01-04T10:00:03Z"
	s.firstSuccess("get 1 --dir some --names"+interval, "3 frames have no detector time")
	s.hasFiles("some", "1.s000.000001", "twin")
	if s.expect(0, "get 1 s000 0-3"+interval) != string(describedFrame(1))+string(describedFrame(2)) {
		t.Error("other frames than 1 and 2 were chosen")
	}
	checkConflictOfAttributes(s)
}

func (s *shift) hasFiles(dir string, want ...string) {
	s.t.Helper()
	var got []string
	for _, entry := range must(os.ReadDir(filepath.Join(s.dir, dir))) {
		got = append(got, entry.Name())
	}
	if !slices.Equal(got, want) {
		s.t.Errorf("%s has %q, not %q", dir, got, want)
	}
}

func checkProgramsGotAttributes(s *shift) {
	s.expect(0, "reprocess 1 path --program by-path")
	s.expect(0, "reprocess 1 whole --program grouped --span 0")
	s.expect(0, "wait 1 --pass path")
	s.expect(0, "wait 1 --pass whole")
	for _, pass := range []string{client.Prompt, "path"} {
		if got := s.expect(0, "get 1 s000 0-6 --pass "+pass); got != strings.Join(described, "")+"{}" {
			s.t.Errorf("the program of pass %s got %s", pass, got)
		}
	}
	inputs := decode[client.Frame](s.t, s.expect(0, "get 1 s000 0 --pass whole"))
	for n, attributes := range described {
		if !maps.Equal(inputs[n].Attributes, frame.Attributes(attributes).Map()) {
			s.t.Errorf("input %d of the task has %q", n, inputs[n].Attributes)
		}
	}

	must(0, os.WriteFile(s.dir+"/one", []byte("bytes"), 0o600))
	const given = `{"name":"one"}`
	cluster := filepath.Join(filepath.Dir(s.InfoPath()), "cluster.yaml")
	if got := s.expect(0, "try prompt one --cluster "+cluster+" --attributes "+given); got != given {
		s.t.Errorf("try gave its program %s", got)
	}
}

func checkAttributesInExport(s *shift) {
	s.expect(0, "export 1 run.csv")
	rows := must(csv.NewReader(bytes.NewReader(must(os.ReadFile(s.dir + "/run.csv")))).ReadAll())
	attributes, checksum := slices.Index(rows[0], "attributes"), slices.Index(rows[0], "checksum")
	for n, text := range described[:6] {
		var got map[string]string
		cell := rows[1+n][attributes]
		must(0, json.Unmarshal([]byte(cell), &got))
		if !maps.Equal(got, frame.Attributes(text).Map()) || strings.ContainsAny(cell, ";<\x1b") ||
			rows[1+n][checksum] != frame.SumOf(describedFrame(n)).String() {
			s.t.Errorf("frame %d is exported as %q", n, rows[1+n])
		}
	}
}

func TestAttributesOutlastADarkSiteAWipedStoreAndTheArchive(t *testing.T) {
	shape := oneDescribedStream()
	shape.Sites[0].Stores = 7 // the fewest that make two parities
	shape.Tune = func(c *cluster.Config) { c.PinShare, c.Hold = 0, cluster.HoldByTwoParities }
	c := newCurator(t, shape, false, 0)
	r, o := machineRoom{c.shift}, c.outsider()
	c.each(local.Corbel, cluster.Store, c.Kill)
	c.expect(0, "run start 1")
	o.sendDescribed(http.StatusCreated)
	r.awaitCatalog(local.Ridgeway, all(client.Held, uint32(len(described))))

	home := r.home(local.Ridgeway)
	must(0, c.Kill(home.Name))
	for _, dir := range home.DataDirs() {
		must(0, os.RemoveAll(dir))
	}
	must(0, c.StartNode(home.Name))
	c.each(local.Corbel, cluster.Store, c.StartNode)
	o.servesDescribed(1)
	o.sendDescribed(http.StatusOK)
	o.sendWith(0, described[1], http.StatusConflict)

	c.expect(0, fmt.Sprint("run end 1 --frames ", len(described)))
	c.awaitAllEvicted(1, len(described))
	bundles := c.fetchArchived()
	c.expect(0, "run recall 1")
	c.expect(0, "get 1 s000 0 --dir back --names", "é 0.raw")

	c.expect(0, "run restore 8"+bundles)
	c.eventually(0, "wait 8")
	if got := c.expect(0, "get 8 s000 0-6 --pass prompt"); got != strings.Join(described, "")+"{}" {
		t.Errorf("the restored frames have %s", got)
	}
}

// checkConflictOfAttributes has a standby take a frame's bytes with other attributes than its buffer has.
func checkConflictOfAttributes(s *shift) {
	o, name := s.outsider(), client.Name{Run: 2, Stream: "s000"}
	s.expect(0, "run start 2")
	s.each("", cluster.Keeper, s.Kill) // so that neither buffer can learn of the other's
	for i, buffer := range []string{o.Info().Streams["s000"], o.Info().Standbys["s000"][0]} {
		o.sendTo(buffer, name, described[i], http.StatusCreated)
	}
	s.each("", cluster.Keeper, s.StartNode)
	contents := map[string]string{}
	until(s.t, func() error {
		story, err := s.client.Story(s.t.Context(), name)
		for _, c := range story.Copies {
			if c.ContentChecksum != "" {
				contents[c.ContentChecksum] = c.Attributes["name"]
			}
		}
		if len(contents) < 2 {
			return fmt.Errorf("the stores have only %v: %w", contents, err)
		}
		return nil
	})
	for checksum, own := range contents {
		s.eventually(0, "get 2 s000 0 --json --dir twins --checksum "+checksum, own)
	}
}
