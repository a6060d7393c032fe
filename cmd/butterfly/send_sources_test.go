package main

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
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

func TestOnlyWholeFilesAreFollowed(t *testing.T) {
	f := follower{dir: t.TempDir(), sent: map[uint32]fs.FileInfo{}}
	write := func(name, data string) { os.WriteFile(filepath.Join(f.dir, name), []byte(data), 0o600) }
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

func TestAFileIsNotSentUnderAGuessedNumber(t *testing.T) {
	for name, want := range map[string]string{
		"run7.f0012.raw": "cannot tell", "12.f32": "cannot tell", "tpc.f12.raw": "cannot tell", "run7.frame0012.raw": "[12]",
	} {
		f := follower{dir: t.TempDir(), sent: map[uint32]fs.FileInfo{}}
		os.WriteFile(filepath.Join(f.dir, name), []byte("a"), 0o600)
		f.look()
		if due, err := f.look(); !strings.Contains(fmt.Sprint(due, err), want) {
			t.Errorf("%s gives %v and %v, not %s", name, due, err, want)
		}
	}
}
