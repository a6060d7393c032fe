package drill

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/lab/drill/judge"
	"github.com/halcyon-daq/butterfly/lab/drill/rig"
	"github.com/halcyon-daq/butterfly/lab/localtest"
	"github.com/halcyon-daq/butterfly/lab/scenario"
)

// A patch replaces the one match of a pattern among the files of a package.
type patch struct{ pkg, pattern, replacement string }

// Each bug is planted in a binary of its own, through an overlay, so that
// production code has no switch for it. scripts/drills plays the same scenarios
// with the real binary, which must pass them.
var sabotages = []struct {
	bug, scenario string
	patches       []patch
	promise       int
	detail        string
}{
	{"an acknowledgement before fsync", "buffer-power-loss", []patch{
		{"internal/storage/disk", `unix\.Fdatasync\(.*\)\) }`, "nil) }"},
		{"internal/storage/disk", `func \(root osFS\) SyncDir\(.*\{`, "$0 return nil;"},
	}, 2, "was acknowledged as durable"},
	{"a pin released early", "pins", []patch{
		{"internal/buffer/custody", `func \(c \*Custody\) mayRelease\(.*\{`, "$0 return c.at(e, 0) || c.at(e, 1);"},
	}, 2, "was called saved"},
	{"a double commit", "rivals", []patch{
		{"internal/keeper/results", `!s\.done\.has\(result\.Key\) && s\.inTail\[result\.Key\] == nil`, "true"},
		// Without claims both sites do every frame, so that there are rivals to commit.
		{"internal/keeper/results", `func \(\w+ \*?\w+\) rival\(.*\{`, `$0 return "";`},
		{"internal/keeper/resultdb", `func \(db \*DB\) Claims\((\w+) frame\.Series\) \(mine, others frame\.Set\) \{`, "$0 defer func() { others = nil }();"},
	}, 4, "has two results"},
	{"a hidden gap", "gaps", []patch{
		{"internal/keeper/catalog", `all := frame\.Span\(0, s\.Known\)`, "s = &Summary{Known: s.Known, Saved: s.Saved.Union(s.Lost), Here: s.Here.Union(s.Lost)}; $0"},
	}, 3, "a silent gap"},
	{"outputs that stay at one site", "rivals", []patch{
		{"internal/keeper/tasks", `func \(s site\) sendFar\(.*\{`, "$0 return;"},
		{"internal/keeper/tasks", `s\.welcomes\.has\(far\[0\], rank\)`, "false"},
		{"internal/keeper/repair", `func \(p \*Planner\) Changed\(name frame\.Series\) \{`, "$0 if !name.Raw() { return };"},
	}, 4, "cannot serve the output"},
}

// The judge is on trial here, so a node must not notice its own bug first.
var noAssertions = patch{"internal/base/assert", `if !holds \{`, "if false {"}

// The drills are too slow for everyday work, which is when a pattern stops matching.
func TestSabotagesStillFit(t *testing.T) {
	for _, sabotage := range sabotages {
		dir, overlay := t.TempDir(), map[string]string{}
		for _, p := range append(sabotage.patches, noAssertions) {
			p.apply(t, dir, overlay)
		}
	}
}

func TestSabotageIsCaught(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds five binaries and plays five drills")
	}
	for _, sabotage := range sabotages {
		t.Run(sabotage.bug, func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Load("../../scenarios/short/" + sabotage.scenario + ".yaml")
			if err != nil {
				t.Fatal(err)
			}
			dir := t.TempDir()
			err = Play(t.Context(), s, Options{Dir: dir, Binary: build(t, sabotage.patches), Lab: localtest.Lab(t), Progress: io.Discard})
			if errors.As(err, new(*rig.Unplayable)) {
				t.Skip(err)
			} else if err != nil {
				t.Fatal(err)
			}
			verdict, err := judge.Files([]string{filepath.Join(dir, HistoryFile)}, judge.Options{})
			if err != nil {
				t.Fatal(err)
			}
			i := slices.IndexFunc(verdict.Violations, func(v judge.Violation) bool {
				return v.Promise == sabotage.promise && strings.Contains(v.Detail, sabotage.detail)
			})
			if i < 0 {
				t.Fatalf("want promise %d, %q; got %+v", sabotage.promise, sabotage.detail, verdict.Violations)
			}
			t.Logf("%+v", verdict.Violations[i])
		})
	}
}

func build(t *testing.T, patches []patch) string {
	dir, overlay := t.TempDir(), map[string]string{}
	for _, p := range append(patches, noAssertions) {
		p.apply(t, dir, overlay)
	}
	description, _ := json.Marshal(map[string]any{"Replace": overlay})
	write(t, filepath.Join(dir, "overlay.json"), description)
	binary := filepath.Join(dir, "butterfly")
	cmd := exec.Command("go", "build", "-buildvcs=false", "-overlay", filepath.Join(dir, "overlay.json"), "-o", binary, "../../cmd/butterfly")
	cmd.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return binary
}

func (p patch) apply(t *testing.T, dir string, overlay map[string]string) {
	pkg, _ := filepath.Abs("../../" + p.pkg)
	sources, _ := filepath.Glob(filepath.Join(pkg, "*.go"))
	pattern, matches := regexp.MustCompile(p.pattern), 0
	for _, source := range sources {
		text, err := os.ReadFile(cmp.Or(overlay[source], source))
		if err != nil {
			t.Fatal(err)
		}
		if n := len(pattern.FindAll(text, -1)); n > 0 && !strings.HasSuffix(source, "_test.go") {
			matches += n
			overlay[source] = filepath.Join(dir, filepath.Base(p.pkg)+"-"+filepath.Base(source))
			write(t, overlay[source], pattern.ReplaceAll(text, []byte(p.replacement)))
		}
	}
	if matches != 1 {
		t.Fatalf("%s matches %d places in package %s: the code has changed, so plant this bug anew", p.pattern, matches, p.pkg)
	}
}

func write(t *testing.T, path string, data []byte) {
	if err := os.WriteFile(path, data, 0o644); err != nil {
		t.Fatal(err)
	}
}
