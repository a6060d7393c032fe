package main

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func joinedUpTo(length uint32) bundle.Run {
	run := runOfFour()
	run.Joined = map[string]uint32{"s": length}
	return run
}

// Bug 3202.
func TestAJoinedStreamIsAsLongAsAnyBundleSays(t *testing.T) {
	files := []string{
		indexFile(t, joinedUpTo(2), frame.Range{To: 2}, nil, 0, 1),
		indexFile(t, joinedUpTo(4), frame.Range{From: 3, To: 4}, nil, 3),
	}
	for range 2 {
		if _, err := checkBundles(files, false); err == nil || !strings.Contains(err.Error(), "frames 2 of s") {
			t.Errorf("without the bundle of frame 2: %v", err)
		}
		slices.Reverse(files)
	}
}

// Bug 3124.
func TestARestoredStreamOwesWhatItHadLost(t *testing.T) {
	for name, test := range map[string]struct {
		lost         frame.Set
		length, from uint32
	}{
		"nothing":                {nil, 3, 1},
		"its last frame":         {frame.SetOf(3), 4, 1},
		"its first and its last": {frame.SetOf(0, 3), 4, 0},
	} {
		var lost []bundle.Loss
		for _, r := range test.lost {
			lost = append(lost, bundle.Loss{Range: r, Reason: "never_received"})
		}
		file := indexFileOwing(t, joinedUpTo(test.length), frame.Range{To: test.length}, test.lost, lost, 1, 2)
		old, err := checkBundles([]string{file}, true)
		if e := old.extents["s"]; err != nil || e.From == nil || *e.From != test.from || e.To != test.length {
			t.Errorf("it lost %s, and gets the extent %+v: %v", name, e, err)
		}
	}
}

// Bug 3206. An earlier release has archived the later bytes alone, and so unmarked.
func TestAnAddedBundleSaysWhichBytesCameFirst(t *testing.T) {
	run, key := runOfFour(), frame.Key{Run: 7, Stream: "s"}
	run.Frames = 1
	both := []frame.Copy{{Key: key, Sum: frame.SumOf([]byte("first"))}, {Key: key, Sum: frame.SumOf([]byte("later"))}}
	with := func(copies []frame.Copy) bundle.Contents {
		return bundle.Contents{Run: run, Stream: "s", Range: frame.Range{To: 1}, Copies: copies}
	}
	for _, m := range []bundle.Manifest{
		{Bundles: []bundle.Contents{with(both[:1])}}, {Bundles: []bundle.Contents{with(both[1:]), with(both[:1])}},
	} {
		var files []string
		m.Bundles = append(m.Bundles, with(m.ToAdd(both)))
		for _, c := range m.Bundles {
			files = append(files, filepath.Join(t.TempDir(), c.Lay().Name))
			if err := os.WriteFile(files[len(files)-1], c.Lay().Parts[0].Text, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		old, err := checkBundles(files, false)
		if err != nil || !maps.Equal(old.later, map[content]bool{{"s", 0, both[1].Sum.String()}: true}) {
			t.Errorf("the later bytes are %v: %v", old.later, err)
		}
		if more := m.ToAdd(both); len(more) > 0 {
			t.Errorf("%v would be added again", more)
		}
	}
}
