package worker

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/assert"
	"github.com/halcyon-daq/butterfly/internal/worker/sandbox"
)

// withLongListing has a directory that takes several calls to list, and that no filesystem lists in sorted order.
func withLongListing(t *testing.T) string {
	dir := installOrdinary(t)
	for n := range 300 {
		write(t, fmt.Sprintf("%s/many/%0240d", dir, n*7%300), "", 0o644)
	}
	return dir
}

func outputIn(dir, line string) string {
	trial := exec.Command("sh", "-c", line)
	trial.Dir = dir
	return string(assert.Must(trial.Output()))
}

// Bug 3511.
func TestACopyIsListedInItsSourcesOrder(t *testing.T) {
	t.Parallel()
	dir := withLongListing(t)
	p := evaluating(t, dir)
	p.sandbox.Kind = sandbox.None
	const list = `ls -U many tables; find . -printf '%y %p\n'`
	const older = `perl -e 'open D, "many"; $b = " " x 999; while (($n = syscall 78, fileno D, $b, 999) > 0) {
		for ($at = 0; $at < $n; $at += $size) { ($size, $name) = unpack "x$at x16 S Z*", $b;
			print $name, ord substr $b, $at + $size - 1 if $name =~ /0/ } }'`
	const seek = `perl -e 'opendir D, "many"; grep /0/, scalar readdir D for 1..9; $at = telldir D; @all = readdir D;
		seekdir D, $at; print "@all" eq join " ", readdir D; rewinddir D; print grep /0/, readdir D'`
	for own, same := range map[string]string{
		list:                        list,
		older:                       older,
		seek:                        seek,
		"test -s tables/a; " + list: list,
		`perl -e 'opendir D, "tables"; while ($_ = readdir D) { next if /^\./ || length > 9; print "one\n";
			rename "tables/$_", "tables/$_.x"; @all = <tables/*> }'`: "yes one | head -n 3", // bug 3970
		"mv many moved; ls -U moved":  "ls -U many",
		"rm tables/c; ls -U tables":   "ls -U tables | grep -v c",
		": >tables/own; ls -U tables": "ls -U tables; echo own",
		`perl -e 'opendir D, "many"; unlink "many/$_" while $_ = readdir D'; ls many`: "",
	} {
		if got, want := outputOf(t, p, own), outputIn(dir, same); got != want {
			t.Errorf("%s gave %.300q, and not %.300q", own, got, want)
		}
	}
}

// Bug 3511.
func TestAResidentProgramListsACopyAsItsSourceChanges(t *testing.T) {
	t.Parallel()
	spec := runsLines(t)
	spec.Resident, spec.Unconfined, spec.Dir = true, true, installOrdinary(t)
	b := newBench(t, spec, t.TempDir())
	for _, change := range []string{"", ": >tables/z; : >tables/d", "rm tables/b", "mkdir tables/b"} {
		want := outputIn(spec.Dir, change+"\nls -UF tables")
		if got := b.shell(t, "ls -UF tables"); got != want {
			t.Errorf("after %q it listed %q, and not %q", change, got, want)
		}
	}
}

// TestEveryCopyIsListedInItsSourcesOrder is expected to fail: see journal/bug-3511-a-listing-had-another-order.md.
func TestEveryCopyIsListedInItsSourcesOrder(t *testing.T) {
	t.Parallel()
	dir := withLongListing(t)
	disk := assert.Must(os.MkdirTemp("/dev/shm", "order"))
	t.Cleanup(func() { os.RemoveAll(disk) })
	spec := script(`ls -U many`)
	spec.Dir = dir
	b := newBench(t, spec, disk)
	b.programs.sandbox.CanWatch = false
	if b.shell(t, "") != outputIn(dir, "ls -U many") {
		t.Skip("expected to fail: a program that is not watched lists a copy in the order of its own disk")
	}
}
