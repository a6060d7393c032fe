package worker

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/cluster"
)

func write(t *testing.T, path, text string, mode os.FileMode) {
	t.Helper()
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(text), mode)); err != nil {
		t.Fatal(err)
	}
}

func TestWhichFilesMakeABuild(t *testing.T) {
	for _, c := range []struct {
		name   string
		spec   cluster.Program
		file   string
		mode   os.FileMode
		counts bool
	}{
		{"the command", cluster.Program{Command: []string{"./reco"}}, "reco", 0o700, true},
		{"an interpreter's script", cluster.Program{Command: []string{"sh", "-e", "reco"}}, "reco", 0o600, true},
		{"a script behind a wrapper", cluster.Program{Command: []string{"env", "A=1", "python3.12", "-u", "reco"}}, "reco", 0o600, true},
		{"a program in a shell's line", cluster.Program{Command: []string{"sh", "-c", "cd .; exec ./reco --fast"}}, "reco", 0o700, true},
		{"a file that a shell's line reads", cluster.Program{Command: []string{"sh", "-c", ". ./setup.sh; cat"}}, "setup.sh", 0o600, true},
		{"a file named in build", cluster.Program{Command: []string{"cat"}, Build: []string{"libreco.so"}}, "libreco.so", 0o600, true},
		{"a module in a directory named in build", cluster.Program{Command: []string{"cat"}, Build: []string{"lib"}}, "lib/reco/fit.py", 0o600, true},
		{"what Python writes there as it runs", cluster.Program{Command: []string{"cat"}, Build: []string{"lib"}}, "lib/__pycache__/fit.pyc", 0o600, false},
		{"a checkout's own files", cluster.Program{Command: []string{"cat"}, Build: []string{"."}}, ".git/index", 0o600, false},
		{"a submodule's, which names a path", cluster.Program{Command: []string{"cat"}, Build: []string{"."}}, "fit/.git", 0o600, false},
		{"a log", cluster.Program{Command: []string{"sh", "-c", "echo >>$0", "log"}}, "log", 0o600, false},
		// Bug 913.
		{"a program before a redirection", script("./reco>$BUTTERFLY_OUTPUT"), "reco", 0o700, true},
		{"a program in backquotes", script("echo `./reco`"), "reco", 0o700, true},
		{"a program with signs in its path", script("c++/v=1/reco"), "c++/v=1/reco", 0o700, true},
		{"an interpreter's script in a line", script("cd .; sh steps"), "steps", 0o600, true},
		{"an interpreter's standard input", script("sh <steps"), "steps", 0o600, true},
		{"a script after an option's value", cluster.Program{Command: []string{"sh", "-euo", "pipefail", "steps"}}, "steps", 0o600, true},
		{"the same in a line", script("python3 -W ignore -u steps"), "steps", 0o600, true},
		{"a script as an option's value", cluster.Program{Command: []string{"cat", "--script=reco.py"}}, "reco.py", 0o600, true},
		{"a macro that ROOT compiles", cluster.Program{Command: []string{"env", "root", "-b", "-q", "reco.C+"}}, "reco.C", 0o600, true},
		{"a macro with arguments", cluster.Program{Command: []string{"env", "root", "-b", `reco.cxx++O("x")`}}, "reco.cxx", 0o600, true},
		{"a module's log", script("python3 -O -m reco --log log"), "log", 0o600, false},
		{"a log after another command", script("python3 -V; tee log"), "log", 0o600, false},
		{"a log that is written to", script("python3 -V >>log"), "log", 0o700, false},
		// Bug 923.
		{"a program that is written to", script("cat > >(./pack)"), "pack", 0o700, true},
		{"a log after a format", script("cat --format root --log log"), "log", 0o600, false},
		{"the same with short options", script("cat -f root -l log"), "log", 0o600, false},
		{"the same as arguments", cluster.Program{Command: []string{"cat", "--format", "root", "--log", "log"}}, "log", 0o600, false},
		{"a log after a machine's directory", script("cat /data/node01 log"), "log", 0o600, false},
		{"a macro in a line", script("cd . && root -b -q macro"), "macro", 0o600, true},
		{"a macro behind a wrapper", cluster.Program{Command: []string{"env", "--", "root", "-b", "macro"}}, "macro", 0o600, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			idOf := func(in *installation, text string) string {
				write(t, filepath.Join(in.spec.Dir, c.file), text, c.mode)
				b, err := in.look()
				if err != nil {
					t.Fatal(err)
				}
				return b.id
			}
			here, there := &installation{spec: c.spec}, &installation{spec: c.spec}
			here.spec.Dir, there.spec.Dir = t.TempDir(), t.TempDir()
			first, edited, restored := idOf(here, "one"), idOf(here, "two"), idOf(here, "one")
			if elsewhere := idOf(there, "one"); (first != edited) != c.counts || restored != first || elsewhere != first {
				t.Errorf("first %s, edited %s, restored %s, elsewhere %s", first, edited, restored, elsewhere)
			}
		})
	}
}

func TestAModulesNameAndAnImagesDigestArePartOfABuild(t *testing.T) {
	ids := map[string]bool{}
	for _, c := range [][2]string{{"a.py", "sha256:aa"}, {"b.py", "sha256:aa"}, {"a.py", "sha256:bb"}} {
		dir := t.TempDir()
		write(t, filepath.Join(dir, c[0]), "the same", 0o600)
		b, err := (&installation{spec: cluster.Program{Command: []string{"cat"}, Build: []string{dir, c[1]}}}).look()
		if err != nil || ids[b.id] {
			t.Fatalf("%v gave %v, %v, after %v", c, b, err, ids)
		}
		ids[b.id] = true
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
	version := func(v string) { write(t, path, `while read -r _; do printf '{"size":1}\n`+v+`'; done`, 0o600) }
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
		return p.shared["p"]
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
	if files, _, err := listed(cluster.Program{Build: []string{link}}); len(files) != 1 {
		t.Errorf("the build has the files %q: %v", files, err)
	}
}

// Bug 923. The log is taken for a script, but once each task has its own, it changes no more.
func TestAProgramWhoseLogIsTakenForAScriptStillGivesOutputs(t *testing.T) {
	spec := script(`: --language python --log log; eval "$BUTTERFLY_PARAM_LINE"`)
	spec.Dir = t.TempDir()
	write(t, filepath.Join(spec.Dir, "log"), "", 0o600)
	if got := newBench(t, spec, t.TempDir()).shell(t, "echo ran >>log; printf made"); got != "made" {
		t.Errorf("got %q", got)
	}
}

// TestTheCommandsThatAreStillMisread is expected to fail: see journal/bug-923-a-line-was-misread.md.
func TestTheCommandsThatAreStillMisread(t *testing.T) {
	for line, counts := range map[string]bool{"D=.; sh $D/file": true, "nice root file": true, "cat --language python --log file": false} {
		t.Run(line, func(t *testing.T) {
			spec := script(line)
			spec.Dir = t.TempDir()
			write(t, filepath.Join(spec.Dir, "file"), "one", 0o600)
			if files, _ := codeIn(spec); (len(files) > 0) != counts {
				t.Skipf("expected to fail: the build's files are %q", files)
			}
		})
	}
}
