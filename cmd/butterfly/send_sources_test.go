package main

import (
	"context"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/assert"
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

func TestTheEndOfAPipeIsAFrameOnlyOnTheUsersWord(t *testing.T) {
	for _, c := range []struct {
		input string
		end   ending
		ctrlC bool
		want  string
	}{
		{input: "aabb", end: neverShort, want: "aa bb "},
		{input: "aab", end: neverShort, want: "aa error"},
		{input: "a", end: neverShort, want: "error"},
		{input: "a", end: shortLast, want: "a "},
		{input: "a", end: shortLast, ctrlC: true, want: "error"},
		{input: "aab", end: shortLast, want: "aa b "},
		{input: "aab", end: shortLast, ctrlC: true, want: "aa error"},
		{input: "aab", end: endOfFile, want: "aa b "},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			if c.ctrlC { // the writer has heard of it first
				time.AfterFunc(10*time.Millisecond, cancel)
			}
			got := ""
			for data, err := range cut(ctx, strings.NewReader(c.input), 2, c.end) {
				if err != nil {
					got += "error"
					break
				}
				got += string(data) + " "
			}
			if got != c.want {
				t.Errorf("%+v gives %q", c, got)
			}
		})
	}
}

func TestAPipeIsNoFrameUnasked(t *testing.T) {
	for data, err := range cut(t.Context(), strings.NewReader("half"), 50e6, endingOf(new(io.PipeReader), false)) {
		if err == nil {
			t.Errorf("%q is taken for a frame", data)
		}
	}
	fifo := filepath.Join(t.TempDir(), "fifo")
	if err := syscall.Mkfifo(fifo, 0o600); err != nil {
		t.Fatal(err)
	}
	for _, vouched := range []bool{false, true} {
		if _, err := totalSize([]string{fifo}, vouched); (err == nil) != vouched {
			t.Errorf("a FIFO, with --short-last=%t: %v", vouched, err)
		}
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
	if data, err := readWhole(t.Context(), fmt.Sprint("/dev/fd/", r.Fd()), false); err == nil || !strings.Contains(err.Error(), "has no length") {
		t.Errorf("a pipe gives %q and %v", data, err)
	}
}

func following(t *testing.T, dir string) *follower {
	f, err := newFollower(dir, io.Discard)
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
		var all []uint32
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
	expect("[0 1 3]")
}

func TestOnlyWholeFilesAreFollowed(t *testing.T) {
	f := following(t, t.TempDir())
	write := func(name, data string) { renameInto(f.dir, name, data) }
	expect := func(want string) {
		t.Helper()
		if due, err := f.look(); !strings.Contains(fmt.Sprint(due, err), want) {
			t.Fatalf("a look gives %v and %v, not %s", due, err, want)
		}
	}
	for _, name := range []string{"run7-010.raw", "9.h5", "7.s000.000002", "run7_4_raw.hdf5.bz2", ".5", "6.tmp", "README", "notes.h5", "3.raw"} {
		write(name, "a")
	}
	expect("[] <nil>")
	write("3.raw", "ab")
	expect("[2 4 9 10] <nil>")
	expect("[3] <nil>")
	expect("[] <nil>")
	write("3.raw", "abc")
	expect("3.raw has changed since it was sent")
	write("09.log", "a")
	expect("would both be frame 9")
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

func TestAFileIsNotSentUnderAGuessedNumber(t *testing.T) {
	for name, want := range map[string]string{
		"run7.f0012.raw": "cannot tell", "12.f32": "cannot tell", "tpc.f12.raw": "cannot tell", "run7.frame0012.raw": "[12]",
		"run7-000012.raw.sha256": "cannot tell", "12.uint16": "cannot tell", "12.float32": "cannot tell", "12.7z": "cannot tell", "12.raw.1": "cannot tell",
		"12.raw.sha3-256": "cannot tell", "run7.12.raw": "[12]", "run7.tpc.000012.raw": "[12]", "run7.tpc.0012": "[12]", "v1.2-tpc-12.raw": "[12]",
		"12.uint16_le": "cannot tell", "12.f32-be.raw": "cannot tell", "12.x86_64": "cannot tell", "12.utf-8": "cannot tell", "12.raw_v2.gz": "cannot tell",
		"12.16bit_le": "cannot tell", "12.raw_le": "[12]", "run7.s000-12.raw": "[12]", "run7.tpc_000012": "[12]",
		"12.1024x1024.raw": "cannot tell", "tpc-12_512X512.raw": "cannot tell", "12-64x64x8_le.h5": "cannot tell", "1024x1024-12.raw": "[12]", "box12.raw": "[12]",
	} {
		f := following(t, t.TempDir())
		renameInto(f.dir, name, "a")
		f.look()
		if due, err := f.look(); !strings.Contains(fmt.Sprint(due, err), want) {
			t.Errorf("%s gives %v and %v, not %s", name, due, err, want)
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
	if due, err := f.look(); fmt.Sprint(due, err) != "[0 1] <nil>" {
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
	expect := func(vouched bool, named, redirected string) {
		t.Helper()
		if got := list(readFiles(t.Context(), []string{path}, vouched)); got != named {
			t.Errorf("as a FILE it gives %q, not %q", got, named)
		}
		in := assert.Must(os.Open(path))
		defer in.Close()
		if got := list(cut(t.Context(), untilFinished(in, vouched), 2, endOfFile)); got != redirected {
			t.Errorf("as standard input it gives %q, not %q", got, redirected)
		}
	}
	expect(false, "error", "error")
	expect(true, "aab ", "aa b ")
	writer.Close()
	expect(false, "aab ", "aa b ")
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
			for data, err := range readStandardInput(t.Context(), in, records, 8, false) {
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
