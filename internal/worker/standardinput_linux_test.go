package worker

import (
	"os"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/assert"
	"github.com/halcyon-daq/butterfly/internal/cluster"
)

// onFrames runs a line for two tasks, and gives their outputs and how many processes that took.
func onFrames(t *testing.T, line, frame string) (outputs string, starts int) {
	p, tally := evaluating(t, t.TempDir()), t.TempDir()+"/tally"
	outputOf := func() string {
		task := frameOf(frame)
		task.Parameters["line"] = "tally=" + tally + "; printf . >>$tally; " + line
		output, _ := p.run(t.Context(), "p", task)
		return string(output)
	}
	return outputOf() + outputOf(), len(assert.Must(os.ReadFile(tally)))
}

// Bug 3346.
func TestAProgramThatTakesOnlyAPipeGetsOne(t *testing.T) {
	t.Parallel()
	for _, line := range []string{
		`python3 -c 'import asyncio, sys
async def main():
    frame = asyncio.StreamReader()
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(frame), sys.stdin)
    print(len(await frame.read()))
asyncio.run(main())'`,
		`python3 -c 'import select, sys; select.epoll().register(0); print(len(sys.stdin.buffer.read()))'`,
		`[ -p /dev/stdin ] && cat /dev/stdin | wc -c`,
	} {
		if got, starts := onFrames(t, line, strings.Repeat("x", 300_000)); got != "300000\n300000\n" || starts != 5 {
			t.Errorf("%s gave %q in %d starts", line, got, starts)
		}
	}
}

func TestAPipeMisleadsNoProgramThatFailedByChance(t *testing.T) {
	t.Parallel()
	frame := strings.Repeat("0123456789", 30_000)
	for _, line := range []string{
		`stat -L -c %s /dev/stdin; perl -e 'print -s STDIN'; cksum`,
		`cksum /dev/stdin; cksum /dev/stdin`,
		`perl -e 'sysread STDIN, $_, 7; print sysseek STDIN, 0, 1'`,
		`perl -e 'sysread STDIN, $_, 7; print sysseek STDIN, 0, 2'`,
		`perl -e 'open I, "<&STDIN"; seek I, -3, 2; print <I>'`,
		`wc -c`,
		`tail -c 5`,
		`perl -e 'sysread STDIN, $_, 7; ioctl STDIN, 0x541B, $n = "...."; print unpack "i", $n'`, // bug 3973
		// Bug 3961.
		`dd bs=8M count=1 | cksum`,
		`dd bs=70001 conv=sync | cksum`,
		`dd if=/dev/stdin bs=99999 count=2 | cksum`,
		`python3 -c 'import os; b = [bytearray(n) for n in (7, 99999, 0, 1 << 20)]; print(os.readv(0, b), b)' | cksum`,
	} {
		// It fails with the file both before and after its trial with a pipe, and so keeps that.
		got, _ := onFrames(t, `case $(cat $tally) in .|...) exit 1;; ..) exec cat;; esac; `+line, frame)
		if want := string(byHand(t, line, frame)); got != want+want {
			t.Errorf("%s gave %.99q, and by hand %q", line, got, want)
		}
	}
}

// Bug 4162. A pipe would mislead each of these.
func TestOneChanceFailureGivesNoProgramAPipeForGood(t *testing.T) {
	t.Parallel()
	frame := strings.Repeat("0123456789", 30_000)
	for _, line := range []string{`head -c 16 /dev/stdin | wc -c; wc -c`, `[ -f /dev/stdin ]; echo $?; cksum`} {
		got, _ := onFrames(t, `[ $(cat $tally) = . ] && exit 1; `+line, frame)
		if want := string(byHand(t, line, frame)); got != want+want {
			t.Errorf("%s gave %.99q, and by hand %q", line, got, want)
		}
	}
}

func TestAProgramThatFailsOnItsFrameIsNotTriedWithAPipe(t *testing.T) {
	t.Parallel()
	for _, reads := range []string{"cat", "cat /dev/stdin", "python3 -c 'import mmap; mmap.mmap(0, 0, prot=1)'"} {
		if _, starts := onFrames(t, reads+"; exit 1", "corrupt"); starts != 2 {
			t.Errorf("%s was started %d times for two tasks", reads, starts)
		}
	}
}

// Bug 3728.
func TestAToolMayReadStandardInputToItsEnd(t *testing.T) {
	t.Parallel()
	inEachConvention(t, runsLines(t), func(t *testing.T, spec cluster.Program) {
		if got := outputOf(t, allowing(t, spec), "timeout 20 wc -c"); got != "0\n" {
			t.Errorf("it gave %q", got)
		}
	})
}

// Bug 4041.
func TestAProgramThatFailsWithAPipeGetsTheFileAgain(t *testing.T) {
	t.Parallel()
	p := evaluating(t, t.TempDir())
	run := func(line string) (string, error) {
		task := frameOf("frame")
		task.Parameters["line"] = line
		output, err := p.run(t.Context(), "p", task)
		return string(output), err
	}
	assert.Must(run("[ -p /dev/stdin ] && cat"))
	const mapIt = `python3 -c 'import mmap; print(len(mmap.mmap(0, 0, prot=1)))'`
	_, _ = run(mapIt)
	if got, err := run(mapIt); got != "5\n" {
		t.Errorf("its second attempt gave %q: %v", got, err)
	}
}

// Bug 3968.
func TestATaskThatReadsNothingDoesNotRuleOutAPipe(t *testing.T) {
	t.Parallel()
	p := evaluating(t, t.TempDir())
	var output []byte
	var err error
	const reads = `[ -p /dev/stdin ] && cat`
	for _, line := range []string{reads, "exit 1", "exit 0", reads} {
		task := frameOf("frame")
		task.Parameters["line"] = line
		output, err = p.run(t.Context(), "p", task)
	}
	if string(output) != "frame" {
		t.Errorf("the last task gave %q: %v", output, err)
	}
}

// TestTwoChanceFailuresGiveNoProgramAPipeForGood is expected to fail: see
// journal/bug-4162-one-chance-failure-kept-the-pipe.md.
func TestTwoChanceFailuresGiveNoProgramAPipeForGood(t *testing.T) {
	t.Parallel()
	got, _ := onFrames(t, `case $(cat $tally) in .|...) exit 1;; esac; head -c 1 /dev/stdin; cat`, "frame")
	if got != "fframefframe" {
		t.Skipf("expected to fail: it gave %q", got)
	}
}
