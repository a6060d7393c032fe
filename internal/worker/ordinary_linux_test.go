package worker

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// ordinaryPrograms are lines for a shell, which read a frame and the files of installOrdinary.
var ordinaryPrograms = map[string]string{
	"a checksum":               `sha256sum`,
	"a pipeline":               `gzip -n | gzip -d | wc -c`,
	"a reader that has enough": `yes | head -n 2; cat | head -c 5`,
	"a scratch file":           `cat >>frame.raw; mkdir parts; split -b 70000 frame.raw parts/; wc -c parts/*`,
	"a temporary file":         `f=$(mktemp); cat >"$f"; cksum <"$f"; rm "$f"`,
	"its own tool":             `PATH=$PWD/bin:$PATH; factor; bin/factor`,
	"its own interpreter":      `bin/macro`,
	"a link":                   `cat current/gains; readlink current`,
	"a search":                 `find calib -type f | sort`,
	"a file above":             `cat $BUTTERFLY_DIR/../common/geometry`,
	"an edited setting":        `sed -i s/1/2/ calib/cuts; cat calib/cuts`,
	"a helper that it kills":   `sleep 60 & kill $!; sleep 60 & kill -KILL $!; wait; echo done`,
	"a fallback":               `false || echo plain`,
	"a copy of its settings":   `cp -a calib "$TMPDIR"; tar c calib/v1 | tar xO; cat "$TMPDIR/calib/v1/gains"`,
	"a link from elsewhere":    `ln -s "$PWD/tables" "$TMPDIR/t"; cd "$TMPDIR"; cat t/a`,
	"a path through /proc":     `cat /proc/self/cwd/tables/b`,
	"the newest directory":     `ls -t periods; stat -c '%a %Y' periods periods/*`, // bug 2116
	// Bug 2115.
	"the frame's size":               `stat -L -c '%s %F' /dev/stdin`,
	"the frame read twice":           `cksum /dev/stdin; cksum /dev/stdin`,
	"a seek in the frame":            `perl -e 'seek STDIN, -3, 2; print tell STDIN, <STDIN>'`,
	"a second opening of the output": `echo head; echo body | sort -o /dev/stdout`, // bug 3341
}

// installOrdinary returns a program's dir.
func installOrdinary(t *testing.T) string {
	dir := filepath.Join(t.TempDir(), "release")
	write(t, filepath.Join(dir, "bin/factor"), "#!/bin/sh\necho calibrated\n", 0o755)
	write(t, filepath.Join(dir, "bin/macro"), "#!lib/interpreter\n", 0o755)
	write(t, filepath.Join(dir, "lib/interpreter"), "#!/bin/sh\necho $1\n", 0o755)
	write(t, filepath.Join(dir, "calib/v1/gains"), "gain 1 1 1\n", 0o644)
	write(t, filepath.Join(dir, "calib/cuts"), "cut 1 1 1\n", 0o644)
	write(t, filepath.Join(dir, "../common/geometry"), "barrel\n", 0o644)
	for i, name := range []string{"b", "c", "a"} {
		write(t, filepath.Join(dir, "tables", name), name, 0o644)
		period, made := filepath.Join(dir, "periods", name), time.Unix(1e9+int64(i), 0)
		assert.Must(0, errors.Join(os.MkdirAll(period, 0o750), os.Chtimes(period, made, made)))
		assert.Must(0, os.Chtimes(filepath.Dir(period), made, made))
	}
	assert.Must(0, os.Symlink("calib/v1", filepath.Join(dir, "current")))
	return dir
}

// byHand runs a line in the real dir, with no worker's code: program <frame | cat
func byHand(t *testing.T, line, frame string) []byte {
	files := t.TempDir()
	write(t, filepath.Join(files, "frame"), frame, 0o644)
	trial := exec.Command("sh", "-c", `BUTTERFLY_DIR=$PWD sh -c "$0" <"$1/frame" | cat >"$1/output"`, line, files)
	trial.Dir, trial.Env = installOrdinary(t), append(os.Environ(), "TMPDIR="+t.TempDir())
	if said, err := trial.CombinedOutput(); err != nil {
		t.Fatalf("by hand: %v: %s", err, said)
	}
	return assert.Must(os.ReadFile(filepath.Join(files, "output")))
}

// wrapsLines is a resident or shared program that makes the same trial of the parameter "line".
const wrapsLines = `import tempfile
def trial(task):
    with tempfile.TemporaryFile() as frame:
        os.pwrite(frame.fileno(), task.data, 0)
        return subprocess.check_output(task.parameters["line"], shell=True, stdin=frame)`

// None of these programs needs more than it declares, so a trial must also give what the program gives by hand.
func TestAProgramGivesWhatTryGives(t *testing.T) {
	t.Parallel()
	frame, wanted := strings.Repeat("0123456789", 30_000), map[string][]byte{}
	for name, line := range ordinaryPrograms {
		wanted[name] = byHand(t, line, frame)
	}
	inEachConvention(t, served(t, wrapsLines, "trial"), func(t *testing.T, spec cluster.Program) {
		rounds := 1 // a process that lives on keeps its own files
		if !spec.Resident && !spec.Shared {
			rounds, spec.Command = 2, script(`eval "$BUTTERFLY_PARAM_LINE"`).Command
		}
		spec.Dir = installOrdinary(t)
		p, input := allowing(t, spec), filepath.Join(t.TempDir(), "frame")
		write(t, input, frame, 0o600)
		for name, line := range ordinaryPrograms {
			trial := Trial{Program: "p", Frame: frameOf("").Frame, Paths: []string{input}}
			trial.Parameters["line"] = line
			tried, err := Try(t.Context(), p.node.Config.Now(), trial)
			if err != nil || !bytes.Equal(tried.Output, wanted[name]) {
				t.Errorf("a trial of %s gave %.200q, and by hand %.200q: %v", name, tried.Output, wanted[name], err)
			}
			for range rounds {
				task := frameOf(frame)
				task.Parameters["line"] = line
				if output, err := p.run(t.Context(), "p", task); err != nil || !bytes.Equal(output, tried.Output) {
					t.Errorf("%s gave %.200q, and its trial %.200q: %v", name, output, tried.Output, err)
				}
			}
		}
	})
}

// BenchmarkFrameOnStandardInput is what it costs to give a large frame to a process of its own.
func BenchmarkFrameOnStandardInput(b *testing.B) {
	p := allowing(b, cluster.Program{Command: []string{"dd", "of=/dev/null", "bs=1M"}, Dir: b.TempDir()})
	for b.Loop() {
		task := frameOf("")
		task.memory = assert.Must(p.allowed()["p"].frames.Take(50_000_000))
		task.Data = task.memory.Bytes
		clear(task.Data)
		assert.Must(p.run(b.Context(), "p", task))
		task.memory.Release()
	}
}

// Bug 3346.
func TestAFrameHasOneTime(t *testing.T) {
	t.Parallel()
	p := evaluating(t, t.TempDir())
	const line = "stat -L -c %y /dev/stdin; sleep 0.02"
	if first, second := outputOf(t, p, line), outputOf(t, p, line); first != second {
		t.Errorf("it had %q, and then %q", first, second)
	}
}

func TestAnUnwatchedOutputHasNoBannerAndIsBounded(t *testing.T) {
	t.Parallel()
	p := allowing(t, served(t, `print("Welcome", flush=True)`, `lambda task: task.data`))
	p.sandbox.CanWatch = false
	if output, err := p.run(t.Context(), "p", frameOf("hits")); string(output) != "hits" {
		t.Errorf("the output is %q: %v", output, err)
	}
	p = evaluating(t, t.TempDir())
	p.sandbox.CanWatch = false
	if _, err := runLine(t, p, "head -c 40000000 /dev/zero; sleep 999", 0); !errors.Is(err, errLargeOutput) {
		t.Errorf("an output without end gave %v", err)
	}
}

// BenchmarkView is what a start costs with a dir of many files, of which the program uses some.
func BenchmarkView(b *testing.B) {
	for _, files := range []int{0, 40} {
		dir := b.TempDir()
		for i := range files {
			assert.Must(0, os.WriteFile(filepath.Join(dir, strconv.Itoa(i)), make([]byte, 10_000), 0o600))
		}
		for _, line := range []string{"true", "cat - $(ls) | cksum", "/usr/bin/python3 -I -c 'import asyncio'"} {
			for _, unconfined := range []bool{false, true} {
				name := fmt.Sprintf("files=%d/%.4s/unconfined=%v", files, filepath.Base(line), unconfined)
				b.Run(name, func(b *testing.B) {
					p := allowing(b, cluster.Program{Command: script(line).Command, Dir: dir, Unconfined: unconfined})
					assert.Must(p.run(b.Context(), "p", frameOf("")))
					for b.Loop() {
						assert.Must(p.run(b.Context(), "p", frameOf("")))
					}
				})
			}
		}
	}
}
