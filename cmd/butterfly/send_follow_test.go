package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
)

// Bugs 5002 and 5003.
func TestOnlyNamesThatMatchThePatternAreFrames(t *testing.T) {
	const no = "0 false <nil>"
	for text, names := range map[string]map[string]string{
		"run7-{frame}.raw": {
			"run7-000012.raw": "12 true", "run7-000012.raw.partial": no, "run7-000001.raw.5eaf2417.partial": no,
			"run7-000012.raw.json": no, "run8-000012.raw": no, "xrun7-1.raw": no, "run7-.raw": no, "run7-1x.raw": no,
			"run7-4294967295.raw": "too large",
		},
		"*{frame}.h5":       {"run7_f12.h5": "12 true", "12.h5": "12 true", ".run7_f12.h5": no},
		"{frame}*":          {"12_16bit.raw": "12 true"},
		"run7{frame}.f32":   {"run7003.f32": "3 true"},
		"*-{frame}-*.raw":   {"a-3-b.raw": "3 true", "a-3-4-b.raw": "be frame 3 or 4"},
		"[!t]?-{frame}.raw": {"ab-3.raw": "3 true", "tb-3.raw": no},
		"*.raw":             {"a.raw": "0 true", ".a.raw": no, "a.raw.tmp": no},
	} {
		for name, want := range names {
			if got := fmt.Sprintln(assert.Must(parsePattern(text)).match(name)); !strings.Contains(got, want) {
				t.Errorf("under %s, %s gives %s, not %s", text, name, got, want)
			}
		}
	}
	malformed := []string{"", "{frame}-{frame}", "{Frame}.raw", "*.{raw,dat}", "dir/{frame}", "[a{frame}", "*.["}
	for _, text := range malformed {
		if _, err := parsePattern(text); err == nil {
			t.Errorf("%q is taken for a pattern", text)
		}
	}
}

func TestOnlyWholeFilesAreFollowed(t *testing.T) {
	f := following(t, t.TempDir())
	expect := func(want string) {
		t.Helper()
		if due, err := f.look(); !strings.Contains(fmt.Sprint(due, err), want) {
			t.Fatalf("a look gives %v and %v, not %s", due, err, want)
		}
	}
	for _, name := range []string{"010.raw", "9.raw", "9.raw.json", ".5.raw", "6.raw.partial", "README", "3.raw"} {
		renameInto(f.dir, name, "a")
	}
	expect("[] <nil>")
	renameInto(f.dir, "3.raw", "ab")
	expect("[9.raw 010.raw] <nil>")
	expect("[3.raw] <nil>")
	renameInto(f.dir, "09.raw", "a") // its number is taken
	expect("[] <nil>")
	expect("[] <nil>")
	renameInto(f.dir, "3.raw", "abc")
	expect("3.raw has changed since it was sent")
}

// Bug 2401.
func TestNoRemovedOrOddFileStopsTheStream(t *testing.T) {
	f, sent := following(t, t.TempDir()), ""
	for _, name := range []string{"0.raw", "1.raw", "2.raw", "02.raw", "002.raw", "9999999999.raw", "4.raw"} {
		renameInto(f.dir, name, "a")
	}
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	for next, err := range f.frames(ctx) {
		if err != nil {
			if said := err.Error(); sent != "04" || !strings.Contains(said, "99.raw") ||
				!strings.Contains(said, "02.raw") {
				t.Errorf("it sent %q, and ended with %v", sent, err)
			}
			break
		}
		sent += fmt.Sprint(next.n)
		os.Remove(filepath.Join(f.dir, "1.raw"))
		interrupt()
	}
}

func TestNoRestartGivesAFileASecondNumber(t *testing.T) {
	dir := t.TempDir()
	record := filepath.Join(dir, "numbers")
	add := func(name string, age time.Duration) {
		renameInto(dir, name, name)
		os.Chtimes(filepath.Join(dir, name), time.Time{}, time.Now().Add(-age))
	}
	expect := func(first uint32, want ...string) {
		t.Helper()
		f := assert.Must(newFollower(dir, assert.Must(parsePattern("*")), io.Discard))
		defer f.close()
		f.numbers = assert.Must(openNumbering(record, first))
		if _, err := openNumbering(record, first); err == nil {
			t.Error("two commands number the same files")
		}
		for next, err := range f.frames(t.Context()) {
			if got := fmt.Sprintf("%d %s", next.n, next.data); err != nil || got != want[0] {
				t.Fatalf("it gives %q and %v, not %q", got, err, want[0])
			}
			if want = want[1:]; len(want) == 0 {
				break
			}
		}
	}
	add("z", 3*time.Hour)
	add("two\nlines", 2*time.Hour)
	add("a", time.Hour)
	expect(5, "5 z", "6 two\nlines")

	os.Remove(filepath.Join(dir, "z"))
	add("older", 4*time.Hour)
	torn := assert.Must(os.OpenFile(record, os.O_APPEND|os.O_WRONLY, 0))
	torn.WriteString(`7 "`)
	torn.Close()
	expect(0, "7 older", "6 two\nlines", "8 a")
	expect(100, "7 older", "6 two\nlines", "8 a")
}
