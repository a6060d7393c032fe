package scenario

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/sizing"
)

const small = `name: small
duration: 100s
settle: 30s
cluster:
  readout: {nodes: 2, buffer: 10s}
  sites:
    ridgeway: {stores: 2, workers: 5, slots: 2}
    corbel: {stores: 2, workers: 4}
load: {streams: 3, period: 1s, rate: 3MB/s}
wan: {delay: 25ms}
`

func shipped(t testing.TB) [][]byte {
	paths, _ := filepath.Glob("../../scenarios/*.yaml")
	if len(paths) == 0 {
		t.Fatal("no scenario files")
	}
	var texts [][]byte
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		texts = append(texts, text)
	}
	return texts
}

func TestShippedScenariosLoad(t *testing.T) {
	for _, text := range shipped(t) {
		if _, err := Parse(text); err != nil {
			t.Errorf("%v in\n%s", err, text)
		}
	}
}

// `butterfly up` passes over the keys that only a drill reads, so it has to know them all.
func TestUpSizesAClusterAsADrillDoes(t *testing.T) {
	path := filepath.Join(t.TempDir(), "scenario.yaml")
	for _, text := range append(shipped(t), []byte(Random(1))) {
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
		drill, err := Load(path)
		if err != nil {
			t.Fatal(err)
		}
		if up, err := sizing.Load(path); err != nil || up != drill.Sizing {
			t.Errorf("%s: got %+v and %v, want %+v", drill.Name, up, err, drill.Sizing)
		}
	}
}

func TestDefaultsAndRepeats(t *testing.T) {
	s, err := Parse([]byte(small + `faults:
  - {at: 10s, every: 20s, until: 50s, for: 1s, do: kill, target: corbel/store, count: 1}
  - {at: 20s, do: skew_clock, target: leader, by: -5m}
`))
	if err != nil {
		t.Fatal(err)
	}
	if s.WAN.MTU != 9000 || s.WAN.Queue != 50*time.Millisecond || s.Load.Runs != 1 || s.Sites[1].Slots != 1 {
		t.Errorf("defaults: %+v", s)
	}
	if len(s.Faults) != 4 || s.Faults[1].Offset != -5*time.Minute || s.Faults[3].At != 50*time.Second {
		t.Fatalf("faults: %+v", s.Faults)
	}
	if s.Faults[0].Seed == s.Faults[2].Seed {
		t.Error("repeats must draw afresh")
	}
}

func TestErrorsNameLineAndKey(t *testing.T) {
	for tail, want := range map[string]string{
		"colour: red":                    "line 11: colour: unknown key",
		"name: again":                    "line 11: name: given twice",
		"expect: {unsaved_at_most: 0.1}": `line 11: expect.unsaved_at_most: "0.1" is not a share`,
		"faults:\n- {at: 1s, do: kill, target: corbel, to: 4%}":     "line 12: faults[0].to: unknown key",
		"faults:\n- {at: 1s, do: kill, target: corbel, disks: 1}":   "line 12: faults[0].disks: unknown key",
		"faults:\n- {at: 1s, do: melt, target: corbel}":             `line 12: faults[0].do: "melt" is not a fault`,
		"faults:\n- {at: 1s, do: sag, target: corbel}":              `line 12: faults[0]: the key "to" is missing`,
		"faults:\n- {at: 1s, do: kill, target: readout/store}":      "line 12: faults[0].target: there is no target",
		"faults:\n- {at: 1s, do: burst, target: corbel, by: 2}":     "burst takes the detector, not corbel",
		"faults:\n- {at: 1s, do: kill, target: corbel, until: 10s}": "until: unknown key",
	} {
		if _, err := Parse([]byte(small + tail)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", tail, err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, text := range shipped(f) {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		s, err := Parse(text)
		if err == nil && (s.Load.Streams < 1 || s.Load.Period <= 0 || s.Calm() < 0) {
			t.Errorf("accepted %+v", s)
		}
	})
}

func TestRandomScenariosParseAndCoverEveryFault(t *testing.T) {
	kinds, ofSomeDisks := map[Kind]bool{}, map[Kind]bool{}
	for seed := range int64(100) {
		s, err := Parse([]byte(Random(seed)))
		if err != nil {
			t.Fatalf("%v in\n%s", err, Random(seed))
		}
		if s.Source != Random(seed) {
			t.Fatalf("seed %d gives two scenarios", seed)
		}
		for _, f := range s.Faults {
			if kinds[f.Do] = true; f.Disks > 0 && f.Disks < s.Sites[0].Disks {
				ofSomeDisks[f.Do] = true
			}
		}
	}
	if len(kinds) != 21 || len(ofSomeDisks) != 5 {
		t.Errorf("a hundred seeds play only %v, and on some of a store's disks %v", kinds, ofSomeDisks)
	}
}
