package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func runOfFour() bundle.Run {
	return bundle.Run{Cluster: "halcyon", Number: 7, Opened: time.Unix(1e9, 0), Streams: []string{"s"}, Frames: 4}
}

// indexFile writes the index of a bundle with some frames of a range. The rest are lost or left out.
func indexFile(t *testing.T, run bundle.Run, r frame.Range, lost []bundle.Loss, members ...uint32) string {
	return indexFileOwing(t, run, r, frame.Set{r}, lost, members...)
}

func indexFileOwing(
	t *testing.T, run bundle.Run, r frame.Range, owed frame.Set, lost []bundle.Loss, members ...uint32,
) string {
	var copies []frame.Copy
	for _, n := range members {
		copies = append(copies, frame.Copy{Key: frame.Key{Run: 7, Stream: "s", N: n}})
	}
	laid := bundle.Contents{Run: run, Stream: "s", Range: r, Lost: lost}.Of(copies, owed).Lay()
	file := filepath.Join(t.TempDir(), laid.Name)
	if err := os.WriteFile(file, laid.Parts[0].Text, 0o600); err != nil {
		t.Fatal(err)
	}
	return file
}

// Bug 2206.
func TestFramesThatABundleLeavesOutAreNotCovered(t *testing.T) {
	lost := []bundle.Loss{{Range: frame.Range{From: 3, To: 4}, Reason: "never_received"}}
	first := indexFile(t, runOfFour(), frame.Range{To: 2}, nil, 0, 1)
	second := indexFile(t, runOfFour(), frame.Range{From: 2, To: 4}, lost, 2)
	late := indexFile(t, runOfFour(), frame.Range{To: 4}, nil, 3)
	if _, err := checkBundles([]string{late, first, second}, false); err != nil {
		t.Error(err)
	}
	if _, err := checkBundles([]string{second, late}, false); err == nil || !strings.Contains(err.Error(), "0-1") {
		t.Errorf("without the first bundle: %v", err)
	}
}

// Bug 3121.
func TestAForgottenBundleOfLateFramesIsNoticed(t *testing.T) {
	lost := []bundle.Loss{{Range: frame.Range{From: 3, To: 4}, Reason: "never_received"}}
	early := indexFile(t, runOfFour(), frame.Range{To: 4}, lost, 0, 1, 2)
	late := indexFile(t, runOfFour(), frame.Range{To: 4}, nil, 3)
	if err := os.Rename(late, filepath.Join(filepath.Dir(early), filepath.Base(late))); err != nil {
		t.Fatal(err)
	}
	if _, err := checkBundles([]string{early}, false); err == nil {
		t.Error("a frame is taken for lost, and its bundle lies beside the other")
	}
}

// Bug 3121.
func TestAFrameIsRestoredAsLostOnlyIfTheClusterOrTheUserSaysSo(t *testing.T) {
	lost := []bundle.Loss{{Range: frame.Range{From: 3, To: 4}, Reason: "never_received"}}
	early := indexFile(t, runOfFour(), frame.Range{To: 4}, lost, 0, 1, 2)
	late := indexFile(t, runOfFour(), frame.Range{To: 4}, nil, 3)
	forgot := client.Run{Run: 7, Opened: runOfFour().Opened, Purged: true}
	waits := client.Run{Run: 7, Opened: runOfFour().Opened, Saved: 3}
	took := waits
	took.Settled = true
	for name, c := range map[string]struct {
		files            []string
		known            client.Run
		accepted, passes bool
	}{
		"another cluster":           {files: []string{early}},
		"one that kept no count":    {files: []string{early}, known: forgot},
		"one that waits for it":     {files: []string{early}, known: waits},
		"the one that took it":      {files: []string{early}, known: took, passes: true},
		"the user's word":           {files: []string{early}, accepted: true, passes: true},
		"with the late frame's too": {files: []string{early, late}, passes: true},
	} {
		old, err := checkBundles(c.files, false)
		if err == nil {
			err = old.checkWith([]client.Run{c.known}, c.accepted)
		}
		if (err == nil) != c.passes || err != nil && !strings.Contains(err.Error(), "--accept-lost") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// Bug 2602.
func TestBundlesFromBeforeTheCalibrationAreOfTheSameRun(t *testing.T) {
	early, final, other := runOfFour(), runOfFour(), runOfFour()
	early.OtherKeys = []byte(`{"files":{"gains":"newest:calibration"}}`)
	final.OtherKeys = []byte(`{"files":{"gains":"runs/6"},"file_checksums":{"gains":"abc"}}`)
	other.Opened = other.Opened.Add(time.Hour)
	whole := func(run bundle.Run) string { return indexFile(t, run, frame.Range{To: 4}, nil, 0, 1, 2, 3) }
	files := []string{whole(early), whole(final)}
	for range 2 {
		if run, err := checkBundles(files, false); err != nil || !strings.Contains(string(run.OtherKeys), "abc") {
			t.Errorf("the keys are %s: %v", run.OtherKeys, err)
		}
		slices.Reverse(files)
	}
	if _, err := checkBundles(append(files, whole(other)), false); err == nil {
		t.Error("another run of that number is taken for the same")
	}
}

// Bug 3128.
func TestTheOrderOfBundlesDoesNotChooseBetweenTwoContents(t *testing.T) {
	later := bundle.Contents{Run: runOfFour(), Stream: "s", Range: frame.Range{To: 4}}.Of(
		[]frame.Copy{{Key: frame.Key{Run: 7, Stream: "s", N: 1}, Sum: frame.SumOf([]byte("other"))}}, frame.Span(0, 4),
	).Lay()
	first := indexFile(t, runOfFour(), frame.Range{To: 4}, nil, 0, 1, 2, 3)
	files := []string{filepath.Join(t.TempDir(), later.Name), first}
	if err := os.WriteFile(files[0], later.Parts[0].Text, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := checkBundles(files, false); err == nil || !strings.Contains(err.Error(), "bytes as frame 1") {
		t.Errorf("the check says %v", err)
	}
}
