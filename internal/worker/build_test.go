package worker

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/worker/workdir"
)

func write(t *testing.T, path, text string, mode os.FileMode) {
	t.Helper()
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(text), mode)); err != nil {
		t.Fatal(err)
	}
}

// installed is a program that may be looked at, with its files in a directory.
func installed(spec cluster.Program, dir string) *installation {
	replace := func(list []string) (replaced []string) {
		for _, text := range list {
			replaced = append(replaced, strings.ReplaceAll(text, "ABSOLUTE", dir))
		}
		return replaced
	}
	if !strings.Contains(strings.Join(spec.Command, " "), "ABSOLUTE") {
		spec.Dir = dir
	}
	spec.Command = replace(spec.Command)
	nothing := func() func(string) bool { return func(string) bool { return false } }
	return &installation{
		spec:   spec,
		source: &workdir.Source{Dir: spec.Dir, Copy: spec.Copy, Link: spec.Link, Hidden: nothing},
	}
}

func TestWhichFilesMakeABuild(t *testing.T) {
	command := func(words ...string) cluster.Program { return cluster.Program{Command: words} }
	linking := func(name string) cluster.Program {
		return cluster.Program{Command: []string{"cat"}, Link: []string{name}}
	}
	listing := func(name string) cluster.Program {
		return cluster.Program{Command: []string{"cat"}, Build: []string{name}}
	}
	for _, c := range []struct {
		name   string
		spec   cluster.Program
		file   string
		mode   os.FileMode
		counts bool
	}{
		// Bugs 913 and 923: no command is read to find what is copied.
		{"a module that is copied", command("cat"), "reco/fit.py", 0o600, true},
		{"a script behind a variable", script("D=.; sh $D/steps"), "steps", 0o600, true},
		{"a file that is not copied", cluster.Program{Command: []string{"cat"}, Copy: []string{}}, "log", 0o600, false},
		{"a linked program", linking("reco"), "reco", 0o700, true},
		{"a linked library", linking("libreco.so"), "libreco.so", 0o600, true},
		{"a linked calibration", linking("gains"), "gains", 0o600, false},
		{"a copy's bytecode", command("cat"), "__pycache__/fit.pyc", 0o600, false},

		{"a file named in build", listing("libreco.so"), "libreco.so", 0o600, true},
		{"a module in a directory named in build", listing("lib"), "lib/reco/fit.py", 0o600, true},
		{"what Python writes there as it runs", listing("lib"), "lib/__pycache__/fit.pyc", 0o600, false},
		{"a checkout's own files", listing("."), ".git/index", 0o600, false},
		{"a submodule's, which names a path", listing("."), "fit/.git", 0o600, false},

		{"the command", command("ABSOLUTE/reco"), "reco", 0o700, true},
		{"an interpreter's script", command("sh", "-euo", "pipefail", "ABSOLUTE/steps"), "steps", 0o600, true},
		{"a script behind a wrapper", command("env", "A=1", "python3", "ABSOLUTE/reco.py"), "reco.py", 0o600, true},
		{"a program in a line", script("cat > >(ABSOLUTE/pack)"), "pack", 0o700, true},
		{"a script as an option's value", command("cat", "--script=ABSOLUTE/reco.py"), "reco.py", 0o600, true},
		{"a macro that ROOT compiles", command("env", "root", "-b", "-q", "ABSOLUTE/reco.C+"), "reco.C", 0o600, true},
		{"a log", command("sh", "-c", "echo >>$0", "ABSOLUTE/log"), "log", 0o600, false},
		{"a log after an interpreter's name", script("cat --language python --log ABSOLUTE/log"), "log", 0o600, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			idOf := func(dir, text string) string {
				write(t, filepath.Join(dir, c.file), text, c.mode)
				return assert.Must(installed(c.spec, dir).look()).id
			}
			here := t.TempDir()
			first, edited, restored := idOf(here, "one"), idOf(here, "two"), idOf(here, "one")
			if (first != edited) != c.counts || restored != first {
				t.Errorf("first %s, edited %s, restored %s", first, edited, restored)
			}
			inText := slices.ContainsFunc(assert.Must(installed(c.spec, here).coverage()).text,
				func(text string) bool { return strings.Contains(text, here) })
			if elsewhere := idOf(t.TempDir(), "one"); !inText && elsewhere != first {
				t.Errorf("it is %s here, and %s elsewhere", first, elsewhere)
			}
		})
	}
}

func TestAModulesNameAndAnImagesDigestArePartOfABuild(t *testing.T) {
	ids := map[string]bool{}
	for _, c := range [][2]string{{"a.py", "sha256:aa"}, {"b.py", "sha256:aa"}, {"a.py", "sha256:bb"}} {
		dir := t.TempDir()
		write(t, filepath.Join(dir, c[0]), "the same", 0o600)
		b, err := installed(
			cluster.Program{Command: []string{"cat", "reco@" + c[1]}, Build: []string{dir, c[1]}},
			dir,
		).look()
		if err != nil || b.refusal != nil || ids[b.id] {
			t.Fatalf("%v gave %v, %v, after %v", c, b, err, ids)
		}
		ids[b.id] = true
	}
}

func TestAProgramWhoseCodeCouldChangeUnseenIsRefused(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	write(t, filepath.Join(dir, "lib/reco/fit.py"), "", 0o600)
	write(t, filepath.Join(dir, "geometry/pixel.gdml"), "", 0o600)
	for _, c := range []struct {
		spec cluster.Program
		says string
	}{
		{cluster.Program{Link: []string{"geometry", "lib"}}, "`build: [lib]`"},
		{cluster.Program{Build: []string{"sha256:aa"}}, "IMAGE@sha256:aa"},
		{cluster.Program{Link: []string{"geometry", "lib"}, Build: []string{"lib"}}, ""},
		{cluster.Program{Link: []string{"geometry"}}, ""},
	} {
		c.spec.Command, c.spec.Dir = []string{"cat"}, dir
		_, _, err := allowing(t, c.spec).runBuild(t.Context(), "p", "", frameOf(""))
		if (err == nil) != (c.says == "") ||
			err != nil && (!errors.Is(err, errEnvironment) || !strings.Contains(err.Error(), c.says)) {
			t.Errorf("%+v gave %v", c.spec, err)
		}
	}
}

// Bug 6100.
func TestABuildCoversWhatLiesBehindALinkedDirectory(t *testing.T) {
	t.Parallel()
	dir, behind := t.TempDir(), t.TempDir()
	assert.Must(0, errors.Join(os.Symlink(behind, dir+"/fit"), os.Symlink(dir, behind+"/back")))
	in := installed(cluster.Program{Command: []string{"cat"}, Build: []string{"."}}, dir)
	idWith := func(module string) string {
		write(t, filepath.Join(behind, "track.py"), module, 0o600)
		return assert.Must(in.look()).id
	}
	if old := idWith("old"); idWith("new") == old {
		t.Error("both have the program_id " + old)
	}
}

// Bug 913. Python looks for modules beside the real script.
func TestAModuleBesideAScriptNeverChangesUnderOneID(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		spec    cluster.Program
		refused bool
	}{
		"linked":      {cluster.Program{Command: []string{"sh", "reco.py"}, Link: []string{"reco.py"}}, true},
		"as argument": {cluster.Program{Command: []string{"sh", "ABSOLUTE/reco.py"}, Link: []string{}}, false},
		"as command":  {cluster.Program{Command: []string{"ABSOLUTE/reco.py"}, Link: []string{}}, false},
	} {
		dir := t.TempDir()
		write(t, filepath.Join(dir, "reco.py"), "import os, \\\n    cuts as c", 0o700)
		write(t, filepath.Join(dir, "cuts.py"), "def apply():\n    from fit.track import refit", 0o600)
		in := installed(c.spec, dir)
		with := func(file, text string) *build {
			write(t, filepath.Join(dir, file), text, 0o600)
			return assert.Must(in.look())
		}
		with("fit/track.py", "first")
		old, mended := with("fit/track.py", "old"), with("fit/track.py", "new")
		if (mended.refusal != nil) != c.refused || !c.refused && old.id == mended.id {
			t.Errorf("%s: %s became %s, with the refusal %v", name, old.id, mended.id, mended.refusal)
		}
		if with("plot.py", "nothing imports it") != mended {
			t.Errorf("%s: another script made a new build", name)
		}
	}
}

// Bug 6101. The installer gives every file the same time.
func TestStaleBytecodeDoesNotRunUnderANewID(t *testing.T) {
	t.Parallel()
	for _, linked := range []bool{false, true} {
		spec := cluster.Program{Command: commandFor(t, "python3", "import fit"), Dir: t.TempDir()}
		if linked {
			spec.Command[2] = "import os, sys; sys.path[0] = os.environ['BUTTERFLY_DIR']; import fit"
			spec.Build = []string{
				".",
			}
		}
		install := func(version string) {
			write(t, spec.Dir+"/fit.py", "print(end='"+version+"')", 0o600)
			assert.Must(0, os.Chtimes(spec.Dir+"/fit.py", time.Unix(1, 0), time.Unix(1, 0)))
		}
		install("old")
		assert.Must(0, exec.Command("python3", "-m", "compileall", "-q", spec.Dir).Run())
		p := allowing(t, spec)
		for _, version := range []string{"new", "3rd"} {
			install(version)
			if output, _, err := p.runBuild(t.Context(), "p", "", frameOf("")); string(output) != version {
				t.Errorf("linked %v: version %s gave %q, %v", linked, version, output, err)
			}
		}
	}
}

func TestAnOutputIsDroppedIfTheProgramChangedWhileItRan(t *testing.T) {
	// It even puts its old text back, so only the stamps can tell.
	path := filepath.Join(t.TempDir(), "reco.sh")
	write(t, path, "cp $0 $0.old; echo >>$0; cat $0.old >$0; exit\n", 0o600)
	_, _, err := allowing(t, cluster.Program{Command: []string{"sh", path}}).runBuild(t.Context(), "p", "", frameOf(""))
	if !errors.Is(err, errEnvironment) || !strings.Contains(err.Error(), path) {
		t.Errorf("got %v", err)
	}
}

func TestAResidentProcessIsNotTakenForTheBuildThatReplacedIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "reco.sh")
	version := func(v string) {
		write(t, path, `while read -r _; do printf '{"attempt":"a-1","size":1}\n`+v+`'; done`, 0o600)
	}
	version("1")
	p := allowing(t, cluster.Program{Command: []string{"sh", path}, Resident: true})
	old, oldID, _ := p.runBuild(t.Context(), "p", "", frameOf(""))
	version("2")
	if _, _, err := p.runBuild(t.Context(), "p", oldID, frameOf("")); !errors.Is(err, errEnvironment) {
		t.Errorf("a pass that keeps to the old build: %v", err)
	}
	output, id, err := p.runBuild(t.Context(), "p", "", frameOf(""))
	if string(old) != "1" || string(output) != "2" || id == oldID || p.offered()["p"] != id {
		t.Errorf("%s from %s, and then %s from %s: %v", old, oldID, output, id, err)
	}
}

func TestASharedProcessIsReplacedWithItsBuild(t *testing.T) {
	spec := goProgram(t, false)
	spec.Shared, spec.Build = true, []string{filepath.Join(t.TempDir(), "libreco.so")}
	write(t, spec.Build[0], "1", 0o600)
	p := allowing(t, spec)
	processAfter := func(text string) *sharedProcess {
		write(t, spec.Build[0], text, 0o600)
		if _, _, err := p.runBuild(t.Context(), "p", "", frameOf("")); err != nil {
			t.Fatal(err)
		}
		return p.shared[sharedKey{program: "p"}]
	}
	if old, fresh := processAfter("1"), processAfter("2"); old == fresh || old.alive() {
		t.Error("the old process lives on")
	}
}

func TestAFileCountsWhateverItsNamesEncoding(t *testing.T) {
	dir, link := t.TempDir(), filepath.Join(t.TempDir(), "current")
	if err := errors.Join(os.Symlink(dir, link), os.WriteFile(filepath.Join(dir, "Ma\xdfe.txt"), nil, 0o600)); err != nil {
		t.Skipf("this filesystem takes only UTF-8: %v", err)
	}
	if b := assert.Must(
		installed(cluster.Program{Command: []string{"cat"}, Build: []string{link}}, dir).look(),
	); len(
		b.stamps,
	) != 1 {
		t.Errorf("the build has the files %v", b.stamps)
	}
}
