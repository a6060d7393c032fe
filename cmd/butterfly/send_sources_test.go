package main

import (
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
)

func TestRecordsThatAreCutShortAreNotSent(t *testing.T) {
	const whole = "\x00\x00\x00\x02ab\x00\x00\x00\x00"
	for rest, wantError := range map[string]bool{"": false, "\x00\x00": true, "\x00\x00\x00\x01": true, "\xff\xff\xff\xffc": true} {
		var got []string
		failed := false
		for data, err := range readRecords(strings.NewReader(whole + rest)) {
			if failed = err != nil; failed {
				break
			}
			got = append(got, string(data))
		}
		if fmt.Sprintf("%q", got) != `["ab" ""]` || failed != wantError {
			t.Errorf("with %q after two records, there are %q, and failure is %t", rest, got, failed)
		}
	}
}

// Bug 110.
func TestTheEndOfAPipeIsNeverAFrame(t *testing.T) {
	for input, want := range map[string]string{"aabb": "aa bb ", "aab": "aa error", "a": "error"} {
		got := ""
		for data, err := range readStandardInput(t.Context(), strings.NewReader(input), false, 2) {
			if err != nil {
				got += "error"
				break
			}
			got += string(data) + " "
		}
		if got != want {
			t.Errorf("%s gives %q", input, got)
		}
	}
	fifo := filepath.Join(t.TempDir(), "fifo")
	if err := syscall.Mkfifo(fifo, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := totalSize([]string{fifo}); err == nil {
		t.Error("a FIFO is taken for a file")
	}
	if send, _, _ := root.Find([]string{"send"}); send.Flag("short-last") != nil {
		t.Error("a flag lets a dead writer's bytes be a frame")
	}
}

// Bug 903: file put reads its file in this way, and nobody vouches for it.
func TestAPipeIsNoWholeFile(t *testing.T) {
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	w.WriteString("half")
	w.Close()
	if data, err := readWhole(
		fmt.Sprint("/dev/fd/", r.Fd()),
	); err == nil ||
		!strings.Contains(err.Error(), "has no length") {
		t.Errorf("a pipe gives %q and %v", data, err)
	}
}

func following(t *testing.T, dir string) *follower {
	f, err := newFollower(dir, assert.Must(parsePattern("{frame}.raw")), io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(f.writes.close)
	return f
}

func renameInto(dir, name, data string) {
	os.WriteFile(filepath.Join(dir, ".new"), []byte(data), 0o600)
	os.Rename(filepath.Join(dir, ".new"), filepath.Join(dir, name))
}

func TestAWritersPauseIsNotTheEndOfItsFile(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells of writes")
	}
	dir := t.TempDir()
	begunBefore, err := os.Create(filepath.Join(dir, "0.raw"))
	if err != nil {
		t.Fatal(err)
	}
	begunBefore.WriteString("half")
	f := following(t, dir)
	expect := func(want string) {
		t.Helper()
		var all []string
		for range 3 {
			due, err := f.look()
			if all = append(all, due...); err != nil {
				t.Fatal(err)
			}
		}
		if fmt.Sprint(all) != want {
			t.Fatalf("%v are due, not %s", all, want)
		}
	}
	os.WriteFile(filepath.Join(dir, "1.raw"), []byte("half"), 0o600)
	os.WriteFile(filepath.Join(dir, "2.raw"), nil, 0o600)
	expect("[]")
	begunBefore.WriteString(" and half")
	begunBefore.Close()
	expect("[]")

	os.Rename(filepath.Join(dir, "0.raw"), filepath.Join(dir, "0.raw.tmp"))
	os.Rename(filepath.Join(dir, "0.raw.tmp"), filepath.Join(dir, "0.raw"))
	renameInto(dir, "1.raw", "whole")
	os.WriteFile(filepath.Join(dir, ".3"), []byte("whole"), 0o600)
	os.Link(filepath.Join(dir, ".3"), filepath.Join(dir, "3.raw"))
	expect("[0.raw 1.raw 3.raw]")
}

func TestAFollowerStopsWhenItsDirectoryIsReplaced(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells how files are written")
	}
	for name, replace := range map[string]func(link, dir string){
		"removed":  func(_, dir string) { os.Remove(dir); os.Mkdir(dir, 0o700) },
		"moved":    func(_, dir string) { os.Rename(dir, dir+".old"); os.Mkdir(dir, 0o700) },
		"relinked": func(link, _ string) { os.Remove(link); os.Symlink(t.TempDir(), link) },
	} {
		link, dir := filepath.Join(t.TempDir(), "link"), filepath.Join(t.TempDir(), "data")
		os.Mkdir(dir, 0o700)
		os.Symlink(dir, link)
		f := following(t, link)
		replace(link, dir)
		os.WriteFile(filepath.Join(link, "1.raw"), []byte("half"), 0o600)
		f.look()
		if due, err := f.look(); len(due) > 0 || err == nil {
			t.Errorf("once the directory is %s, %v is due, with the error %v", name, due, err)
		}
	}
}

// Nobody looks while frames wait for a buffer that is down, and the kernel queues only 16,384 events.
func TestAFollowerOutlastsBusyWriters(t *testing.T) {
	f := following(t, t.TempDir())
	var files [2]*os.File
	for i := range files {
		files[i], _ = os.Create(filepath.Join(f.dir, fmt.Sprint(i, ".tmp")))
	}
	for i := range 20_000 {
		files[i%2].WriteString("a")
		if i%500 == 0 {
			time.Sleep(50 * time.Millisecond)
		}
	}
	for i, file := range files {
		file.Close()
		os.Rename(file.Name(), filepath.Join(f.dir, fmt.Sprint(i, ".raw")))
	}
	if _, err := f.look(); err != nil {
		t.Fatal(err)
	}
	if due, err := f.look(); fmt.Sprint(due, err) != "[0.raw 1.raw] <nil>" {
		t.Fatalf("a look gives %v and %v", due, err)
	}
}

func TestAFileThatIsOpenForWritingIsNoFrame(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells of writers")
	}
	path := filepath.Join(t.TempDir(), "0.raw")
	writer := assert.Must(os.Create(path))
	defer writer.Close()
	writer.WriteString("aab")
	list := func(frames iter.Seq2[[]byte, error]) (got string) {
		for data, err := range frames {
			if err != nil {
				return got + "error"
			}
			got += string(data) + " "
		}
		return got
	}
	expect := func(named, redirected string) {
		t.Helper()
		if got := list(readFiles([]string{path})); got != named {
			t.Errorf("as a FILE it gives %q, not %q", got, named)
		}
		in := assert.Must(os.Open(path))
		defer in.Close()
		if got := list(readStandardInput(t.Context(), in, false, 2)); got != redirected {
			t.Errorf("as standard input it gives %q, not %q", got, redirected)
		}
	}
	expect("error", "error")
	writer.Close()
	expect("aab ", "aa b ")
}

func TestTheZerosOfASizedFileAreNotSent(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells of writers")
	}
	for _, records := range []bool{false, true} {
		path := filepath.Join(t.TempDir(), "frames")
		writer := assert.Must(os.Create(path))
		defer writer.Close()
		if err := writer.Truncate(8); err != nil {
			t.Fatal(err)
		}
		first := func() ([]byte, error) {
			in := assert.Must(os.Open(path))
			defer in.Close()
			for data, err := range readStandardInput(t.Context(), in, records, 8) {
				return data, err
			}
			return nil, nil
		}
		writer.WriteString("\x00\x00\x00\x04ab")
		if data, err := first(); err == nil {
			t.Errorf("with records %v, %q was taken for a frame", records, data)
		}
		writer.WriteString("cd")
		writer.Close()
		if data, err := first(); err != nil || !strings.HasSuffix(string(data), "abcd") {
			t.Errorf("with records %v, the finished file gave %q, %v", records, data, err)
		}
	}
}
