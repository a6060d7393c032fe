package worker

import (
	"os"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// On a tmpfs, a write to a mapped page that was first read changes none of the file's times.
func TestAProgramCannotChangeAPassesFileThroughAMapping(t *testing.T) {
	memory, err := os.MkdirTemp("/dev/shm", "")
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(memory) })
	const edit = `import mmap, sys; f = open(sys.argv[1], "r+b"); mmap.mmap(f.fileno(), 0)[0] += 1`
	b := newBench(t, script(`f=$BUTTERFLY_FILE_GAINS; [ $BUTTERFLY_PASS != study ] || python3 -c '`+edit+`' $f; cat $f`), memory)
	job := protocol.Job{Files: map[string]protocol.Input{"gains": b.input(7)}}
	b.try(t.Context(), "study", "a", job)
	if report, output := b.try(t.Context(), "prompt", "b", job); output != raw.At(7).String() {
		t.Errorf("the prompt task read %q, and is %s: %s", output, report.State, report.Error)
	}
}
