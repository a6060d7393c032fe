package worker

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

func python(lines ...string) cluster.Program {
	text := "import ctypes, os, signal, subprocess, time\n" + strings.Join(lines, "\n")
	return cluster.Program{Command: []string{"python3", "-c", text}}
}

// Bug 1520.
func TestAProgramWorksAsIfItWereNotWatched(t *testing.T) {
	t.Parallel()
	for name, spec := range map[string]cluster.Program{
		"with a fast timer": python(
			"signal.signal(signal.SIGALRM, lambda *_: 0); signal.setitimer(0, 0.001, 0.001)",
			"for _ in range(5000): os.lstat('/'); signal.signal(signal.SIGTERM, signal.SIG_DFL)",
			"signal.setitimer(0, 0); print('right')"),
		"a shell whose children end": script(
			`for i in $(seq 100); do sleep 0.01 & [ -L /proc/self ] || exit; done; wait; echo right`),
		"a child ends during one long write": python(
			"reader = subprocess.Popen('sleep 0.4; wc -c >&2', shell=True, stdin=subprocess.PIPE)",
			"brief = subprocess.Popen(['sleep', '0.2'])",
			"if os.write(reader.stdin.fileno(), bytes(1 << 20)) == 1 << 20: print('right')"),
		"a child ends during a wait (bug 1580)": python(
			"libc, brief = ctypes.CDLL(None), subprocess.Popen(['sleep', '0.1'])",
			"if libc.epoll_wait(libc.epoll_create(1), bytes(99), 1, 400) == 0: print('right')"),
		"a child ends while it waits for all": python(
			"import socket; ours, theirs = socket.socketpair()",
			"slow = subprocess.Popen('printf ri; sleep 0.4; printf ght', shell=True, stdout=theirs)",
			"brief = subprocess.Popen(['sleep', '0.2']); print(ours.recv(5, socket.MSG_WAITALL).decode())"),
		"a thread becomes another program (bug 1581)": python(
			"import threading; threading.Thread(target=os.execvp, args=('echo', ['echo', 'right'])).start()"),
		"a stopped child stays so": script(
			`sleep 0.1 & kill -STOP $!; sleep 0.5; grep -qi 'State:.t' /proc/$!/status && echo right
			kill -CONT $!; wait`),
		"it interrupts a helper": script("timeout -s INT 0.1 sleep 60; echo right"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			spec.Dir = t.TempDir()
			output, err := allowing(t, spec).run(t.Context(), "p", frameOf(""))
			// The watch cuts these two calls short each time, so the program is refused with the line to add.
			cutShort := strings.HasSuffix(name, "one long write") || strings.HasSuffix(name, "waits for all")
			if spec.Unwatched = cutShort && strings.Contains(fmt.Sprint(err), addUnwatched); spec.Unwatched {
				output, err = allowing(t, spec).run(t.Context(), "p", frameOf(""))
			}
			if string(output) != "right\n" {
				t.Errorf("the output is %q: %v", output, err)
			}
		})
	}
}

// Bug 3964. The first program outlasts its timeout, and spends most of that time in the watch.
func TestTheWatchsOwnTimeDoesNotCountTowardsTheTimeout(t *testing.T) {
	const seeks = `perl -MTime::HiRes=time -e 'open F, "/etc/passwd"; $end = time + 2;
		sysseek F, 0, 0 while time < $end'`
	for line, sound := range map[string]bool{seeks: true, "sleep 999": false, "while sleep 0.1; do :; done": false} {
		spec := script(line)
		spec.Timeout = 1500 * time.Millisecond
		_, _, err := allowing(t, spec).runBuild(t.Context(), "p", "", frameOf(""))
		if sound && err != nil || !sound && !errors.Is(err, errTimeout) {
			t.Errorf("%s gave %v", line, err)
		}
	}
}

// Bug 1582.
func TestPagesThatAProgramPassedOnKeepTheirFrame(t *testing.T) {
	t.Parallel()
	passOnPages(t, false, "os.splice(0, os.open(%q, 1), 1)\nwhile os.read(0, 1 << 20): pass")
	passOnPages(t, true, `while open(0, "rb", 0, closefd=False).readline():
    left = (1 << 20) - os.splice(0, os.open(%q, 1), 1)
    while left: left -= len(os.read(0, left))
    print('{"attempt": "a-1", "size": 0}', flush=True)`)
}

func passOnPages(t *testing.T, resident bool, text string) {
	service := filepath.Join(t.TempDir(), "service")
	assert.Must(0, syscall.Mkfifo(service, 0o600))
	slow := assert.Must(os.OpenFile(service, os.O_RDWR, 0))
	defer slow.Close()
	spec := python(fmt.Sprintf(text, service))
	spec.Dir, spec.Resident = t.TempDir(), resident
	p := allowing(t, spec)
	for _, first := range []byte("ab") {
		task := frameOf("")
		task.memory = assert.Must(p.allowed()["p"].frames.Take(1 << 20))
		task.Data, task.memory.Bytes[0] = task.memory.Bytes, first
		assert.Must(p.run(t.Context(), "p", task))
		task.memory.Release()
	}
	got := make([]byte, 2)
	if assert.Must(slow.Read(got)); string(got) != "ab" {
		t.Errorf("the service read %q", got)
	}
}

func BenchmarkWatchedCall(b *testing.B) {
	spec := script(fmt.Sprintf("for i in $(seq %d); do [ ! -L /etc/passwd ]; done", b.N))
	if _, err := allowing(b, spec).run(b.Context(), "p", frameOf("")); err != nil {
		b.Fatal(err)
	}
}
