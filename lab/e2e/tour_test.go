package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/halcyon-daq/butterfly/lab/bench"
	"github.com/halcyon-daq/butterfly/lab/localtest"
)

// alone runs a command that starts a cluster of its own, and must leave nothing behind.
func alone(t *testing.T, binary string, args ...string) outcome {
	inParallel(t)
	temp := t.TempDir()
	cmd := exec.Command(binary, args...)
	cmd.Env = append(os.Environ(), "TMPDIR="+temp)
	o := finish(t, cmd)
	if o.code != 0 {
		t.Fatal(o)
	}
	if left := must(os.ReadDir(temp)); len(left) > 0 {
		t.Errorf("it left %v", left)
	}
	return o
}

func TestDemo(t *testing.T) {
	o := alone(t, localtest.Binary(t), "demo")
	if !o.says("/#token=", "Corbel: no answer", "run 1: 128 frames identical", "run 2: 64 frames identical", "run 2, calibrated", "all streams at once: 32") {
		t.Error(o)
	}
	for line := range strings.Lines(o.out) {
		link := strings.Contains(line, "/#token=") // which would not work if it were broken in two
		if len([]rune(line)) > 80 && !link || strings.Contains(line, "\x1b") {
			t.Errorf("%q is too wide, or not plain text", line)
		}
	}
}

func TestBench(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("bench needs Linux")
	}
	o := alone(t, localtest.Lab(t), "bench", "--frame-size", "1MB", "--size-sigma", "1", "--bytes", "100MB", "--json")
	r := decode[bench.Report](t, o.out)[0]
	if r.Frames != 100 || min(r.GBPerSecond, r.CPUPerGB, r.FloorGBPerSecond, r.FloorCPUPerGB) <= 0 || min(r.PeakRSS["buffer"], r.PeakRSS["store"]) <= 0 {
		t.Errorf("got %+v", r)
	}
}

func TestThePhysicistsPageAsWritten(t *testing.T) {
	inParallel(t)
	examples := t.TempDir()
	if o := finish(t, exec.Command("go", "build", "-buildvcs=false", "-o", examples, "../../examples/pedestals/cmd/...")); o.code != 0 {
		t.Fatal(o)
	}
	page := must(os.ReadFile("../../docs/physicists.md"))
	var script strings.Builder
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(page, -1) {
		script.Write(block[1])
	}

	shell := exec.Command("bash", "-e", "-o", "pipefail", "-c", script.String())
	shell.Dir, shell.SysProcAttr = t.TempDir(), &syscall.SysProcAttr{Setpgid: true}
	shell.Env = []string{"PATH=" + examples + ":" + filepath.Dir(localtest.Binary(t)) + ":" + os.Getenv("PATH")}
	o := finish(t, shell)
	_ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) // the cluster, if the page stopped short of its end
	widths := regexp.MustCompile(`the line is ([0-9.]+)`).FindAllStringSubmatch(o.err, -1)
	finished := o.says("Pass retry of run 1 is complete: 6 results", "Pass sample of run 1 is complete: 4 results")
	if o.code != 0 || len(widths) != 2 || !finished {
		t.Fatal(o)
	}
	if before, after := must(strconv.ParseFloat(widths[0][1], 64)), must(strconv.ParseFloat(widths[1][1], 64)); before < 20 || after > 7 {
		t.Errorf("the page says from 25 to 6, but the width went from %v to %v", before, after)
	}
}
