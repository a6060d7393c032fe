package worker

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
)

// Bug 1141. Each process says what it finds, and when its copy of a file was made. It leaves some litter, and crashes.
func TestTheSuccessorOfACrashedResidentProgramNeedsNoNewCopyOfItsDir(t *testing.T) {
	t.Parallel()
	needOverlays(t)
	spec := script(`read line; echo $(ls . "$TMPDIR"/* 2>/dev/null; stat -c %w constants) >&2
		: >litter; : >"$TMPDIR"/litter; sleep 0.05; exit 3`)
	spec.Resident, spec.Dir = true, t.TempDir()
	write(t, filepath.Join(spec.Dir, "constants"), "1", 0o600)
	p := allowing(t, spec)
	crash := func() string {
		_, err := p.run(t.Context(), "p", frameOf(""))
		if strings.Contains(fmt.Sprint(err), "litter") {
			t.Fatalf("a process found the files of the last: %v", err)
		}
		return fmt.Sprint(err)
	}
	eventually(t, "two processes use one copy", func() bool {
		found := crash()
		return strings.Contains(found, "constants") && crash() == found
	})
}
