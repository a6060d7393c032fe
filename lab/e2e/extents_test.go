package e2e

import (
	"cmp"
	"fmt"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

func TestStreamsOfDifferentLengthsAndHighNumbersLoseNothing(t *testing.T) {
	const high = 3_000_000_000
	s := newOperator(t, leanShape())
	s.expect(0, "run start 1")
	s.expect(0, "run extent 1 s000 --from 3000000000")
	s.send(1, "s000", high, 6)
	s.send(1, "s001", high+2, 2)
	s.expect(0, "run extent 1 s001 --from 3000000002 --to 3000000004", "2 frames")
	s.eventually(exitRefused, "run end 1 --frames 6", "run extent")
	s.expect(0, "run extent 1 s000 --to 3000000006")
	s.expect(0, "run end 1 --frames 6")
	s.atBothSites(0, "wait 1 --timeout 1m", "8 results")
	s.eventually(0, "gaps 1", "all 8 frames are saved")
	for pass, want := range map[string]string{
		"slices --group all=*": "6 results", "pairs --span 2": "4 results", "whole --group all=* --span 0": "1 result",
		"sum --input prompt --group all=* --span 0": "1 result",
	} {
		name, _, _ := strings.Cut(pass, " ")
		s.expect(0, "reprocess 1 "+pass)
		s.expect(0, "wait 1 --timeout 1m --pass "+name, want)
		for r, err := range s.client.Results(t.Context(), 1, name, "") {
			if err != nil || r.Missing > 0 || r.Incomplete {
				t.Errorf("pass %s has %+v: %v", name, r, err)
			}
		}
	}
	s.eventually(0, "verify 1", "8 frames")
	s.expect(0, "export 1 "+filepath.Join(s.dir, "manifest.csv"))
	s.eventually(0, "status --check")

	restore := "run restore 2"
	for _, b := range must(s.client.Bundles(t.Context(), 1)) {
		_, data := s.outsider().ask(http.MethodGet, s.outsider().keepers()[0]+"/v1/"+b.Path, nil)
		file := filepath.Join(s.dir, path.Base(b.Path))
		must(0, os.WriteFile(file, data, 0o600))
		restore += " " + file
	}
	s.expect(0, restore)
	s.atBothSites(0, "run list", "2 settled 8 8 0 0 0 - prompt 8/8")

	// A frame outside widens the extent, which shows a gap and outdates the tasks that did without the frame.
	s.send(1, "s001", high+5, 1)
	s.atBothSites(exitUnfinished, "gaps 1", "s001 lost: never_received no: lost 1 3000000004")
	s.eventually(exitUnfinished, "wait 1 --pass whole", "incomplete")
	s.expect(0, "run extent 1 s001 --to 3000000004 --force")
	s.atBothSites(0, "gaps 1", "all 9 frames are saved")
	s.atBothSites(0, "wait 1 --timeout 1m", "9 results")
}

func TestTheDetectorStatesEachEndOnce(t *testing.T) {
	s := newOperator(t, leanShape())
	with := func(token string) *client.Client {
		connection := s.Info().Connection
		connection.Token = must(auth.ReadToken(s.Config, token))
		return must(client.New(connection, ""))
	}
	detector, reader := with(auth.DetectorToken), with(auth.ReaderToken)
	n := func(n uint32) *uint32 { return &n }
	for i, step := range []struct {
		by     *client.Client
		stream string
		extent client.Extent
		status int
	}{
		{reader, "s000", client.Extent{From: n(5)}, http.StatusForbidden},
		{detector, "s000", client.Extent{}, http.StatusBadRequest},
		{detector, "s000", client.Extent{From: n(9), To: n(5)}, http.StatusBadRequest},
		{detector, "typo", client.Extent{From: n(5)}, http.StatusNotFound},
		{detector, "s000", client.Extent{From: n(5)}, 0},
		{detector, "s000", client.Extent{To: n(4)}, http.StatusConflict},
		{detector, "s000", client.Extent{From: n(5), To: n(9)}, 0},
		{detector, "s000", client.Extent{From: n(5), To: n(9)}, 0},
		{detector, "s000", client.Extent{From: n(6)}, http.StatusConflict},
		{detector, "s000", client.Extent{To: n(8)}, http.StatusConflict},
		{detector, "s000", client.Extent{To: n(9), Force: true}, http.StatusForbidden},
		{s.client, "s000", client.Extent{To: n(8)}, 0},
	} {
		_, err := step.by.CorrectExtent(t.Context(), 1, step.stream, step.extent)
		if client.StatusOf(err) != step.status || step.status == 0 && err != nil {
			t.Errorf("step %d gets %v, and should get %d", i, err, step.status)
		}
	}
	_, err := s.client.StateExtent(t.Context(), 1, "s000", client.Extent{To: n(7)})
	if client.StatusOf(err) != http.StatusConflict {
		t.Errorf("a sender with the admin's token gets %v for a second end", err)
	}
}

// The run stays open, and the deadline is a quarter of an hour, so no wait runs out.
func TestNoTaskWaitsForNumbersOutsideAnExtent(t *testing.T) {
	u := withTasks(t, func(c *cluster.Config) {
		all := map[string][]string{"all": {"*"}}
		c.Passes = map[string]cluster.Pass{
			client.Prompt: {Program: "list", Groups: all, Files: map[string]string{"gains": "newest:cal"}},
			"cal":         {Program: "list", Groups: all, Span: new(uint32(2))},
		}
	})
	u.expect(0, "run start 1 --streams a0,b0")
	u.expect(0, "run extent 1 a0 --from 500000")
	u.expect(0, "run extent 1 b0 --from 500001 --to 500002")
	u.send(1, "a0", 500000, 5)
	u.send(1, "b0", 500001, 1)
	u.eventually(0, "results 1", "all 500004 ok")
	results := u.requireResults("1", "all/500000:ok-0 all/500001:ok-0 all/500002:ok-0 all/500003:ok-0 all/500004:ok-0")
	last := slices.MaxFunc(results, func(a, b client.Result) int { return cmp.Compare(a.Frame, b.Frame) })
	if path := last.Files["gains"].Path; !strings.HasSuffix(path, "/500002") {
		t.Errorf("the last task has the calibration %q", path)
	}
}

// Bug 6240.
func TestAStreamThatBeginsBeyondItsRunsEndOwesItsFirstFrame(t *testing.T) {
	s := newOperator(t, leanShape())
	s.expect(0, "run start 1")
	s.expect(0, "run extent 1 s000 --from 500000")
	s.send(1, "s001", 0, 3)
	s.eventually(0, "run end 1 --frames 3")
	s.eventually(exitUnfinished, "gaps 1", "s000 lost: never_received no: lost 1 500000")
	s.expect(0, "run extent 1 s000 --to 500000")
	s.eventually(0, "gaps 1", "all 3 frames are saved")
}

// Bugs 6241 and 6242.
func TestSendNumbersFramesFromTheStartOfTheExtent(t *testing.T) {
	s := newOperator(t, leanShape())
	s.expect(0, "run start 1")
	o := s.pipe(noise(2*frameSize), fmt.Sprintf("send 1 s000 --extent-from 500000 --frame-size %dB", frameSize))
	if o.code != 0 || !o.says("Frames 500000-500001 of s000") {
		t.Error(o)
	}
	s.eventually(0, "where 1 s000 500001", "is saved")
	s.eventually(0, "where 1 s000 3", "is not_in_run")
}
