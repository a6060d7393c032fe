package worker

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/assert"
)

// Bug 3406.
func TestViewOfAHugeDirHasNoEdge(t *testing.T) {
	t.Parallel()
	needOverlays(t)
	for _, line := range []string{
		"find .. -xdev -name cuts",
		"du -ax .. | cut -f 2 | grep cuts",
		"tar c --one-file-system --exclude field -C .. . | tar t | grep cuts",
		"ls .. >&2; cp -rx tables ../t; cp /dev/stdin ../t/d <calib/cuts; cat ../t/*",
	} {
		_, p := withHugeFile(t)
		if got, want := outputOf(t, p, line), byHand(t, line, ""); got != string(want) {
			t.Errorf("%s gave %q, and by hand %q", line, got, want)
		}
	}
}

// Bug 3635.
func TestViewOfAHugeDirShowsWhatATaskHasJustKeptThere(t *testing.T) {
	t.Parallel()
	for _, line := range []string{
		"[ -e kept ] || echo new >$D/kept; cat kept",
		"[ -d cache ] || { mkdir $D/cache; echo new >$D/cache/x; }; cat cache/x",
		"cat tables/a >&2; echo new >$D/next; mv $D/next $D/tables/a; cat tables/a",
		"cat tables/a >&2; rm -r $D/tables; [ -e tables/a ] || echo new",
	} {
		if dir, p := withHugeFile(t); outputOf(t, p, "D="+dir+"; "+line) != "new\n" {
			t.Errorf("%s missed the change", line)
		}
	}
}

// underALock runs a line, and fails if that was cut short before. It also counts the runs.
func underALock(t *testing.T, p runner, line string) (output string, runs int) {
	lock := t.TempDir() + "/lock"
	output = outputOf(t, p, "mkdir "+lock+" || exit; printf . >>"+lock+".runs; ("+line+"); rmdir "+lock)
	return output, len(assert.Must(os.ReadFile(lock + ".runs")))
}

// Bug 3407.
func TestViewOfAHugeDirKillsNoProgramMidway(t *testing.T) {
	t.Parallel()
	needOverlays(t)
	const rename = `perl -e 'rename shift, "moved" or print $!' `
	for line, wanted := range map[string]int{
		rename + "tables; cat moved/*; ls -d tables; :":                          1,
		"rm calib/cuts; echo >calib/own; " + rename + "calib; find moved | sort": 1,
		rename + "periods; ls -t moved":                                          1,
		"exec 3>>tables/a; " + rename + "tables; echo more >&3; cat moved/a":     1,
		"cd tables; mv ../tables ../moved; cat a":                                2,
	} {
		dir, p := withHugeFile(t)
		if got, runs := underALock(t, p, line); got != string(byHand(t, line, "")) || runs != wanted {
			t.Errorf("%s gave %q in %d runs", line, got, runs)
		}
		assert.Must(os.Stat(dir + "/tables/a"))
	}
}

// installForAll fills a dir that is too large to copy, and in which anybody may write.
func installForAll(t *testing.T, dir string) {
	for _, name := range []string{"field", "share/deep/log", "share/cuts"} {
		write(t, dir+"/"+name, "old\n", 0o644)
	}
	for name := range strings.FieldsSeq(". share share/deep share/deep/log") {
		assert.Must(0, os.Chmod(dir+"/"+name, 0o777))
	}
	assert.Must(0, errors.Join(os.Truncate(dir+"/field", 8<<40), os.Symlink("cuts", dir+"/share/link")))
}

// Bug 3967.
func TestViewOfAHugeDirFollowsARenameOfTheRealDirectory(t *testing.T) {
	t.Parallel()
	needOverlays(t)
	dir, p := withHugeFile(t)
	if roots := os.Getenv("ROOTS_RENAMED_DIR"); roots != "" {
		dir, p = roots, evaluating(t, roots)
	} else {
		installForAll(t, dir)
	}
	line := "find share >/dev/null; mv " + dir + "/share/deep " + dir + "/share/moved; find share -name log"
	line += "; mv " + dir + "/share/moved " + dir + "/share/deep; find share -name log" // bug 3971
	if got, _ := underALock(t, p, line); got != "share/moved/log\nshare/deep/log\n" {
		t.Errorf("it found %q", got)
	}
}

// Bug 3407.
func TestViewOfAnotherUsersHugeDirKillsNoProgramMidway(t *testing.T) {
	t.Parallel()
	dir := os.Getenv("ROOTS_HUGE_DIR")
	if dir == "" {
		t.Skip("TestTheViewsOfAnOrdinaryUser runs it")
	}
	needOverlays(t)
	for line, want := range map[string]string{
		"cd share/deep; ls; echo own >x; cat x":                   "log\nown\n",
		"cd share/deep; cat log; echo own >>log; cat log":         "old\nold\nown\n",
		"sed -i s/old/own/ share/cuts; cat share/link":            "own\n",
		"rm -r share/deep; mkdir share/deep; ls share/deep share": "share:\ncuts\ndeep\nlink\n\nshare/deep:\n",
		`perl -e 'rename "share", "s"'; cat s/link s/deep/log`:    "old\nold\n",
		"tar cf $TMPDIR/a share && echo whole":                    "whole\n", // bug 3963
		": >share/x; tar cf $TMPDIR/a share && echo whole":        "whole\n",
		"(: <>field) || head -n 1 field":                          "old\n",
	} {
		if got, runs := underALock(t, evaluating(t, dir), line); got != want || runs != 1 {
			t.Errorf("%s gave %q in %d runs", line, got, runs)
		}
	}
}
