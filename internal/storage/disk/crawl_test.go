package disk

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/memfs"
)

// Bug 1635.
func TestOfDisksThatAreAllSlowTheLeastBusyIsChosen(t *testing.T) {
	busy := candidate{volume: &Volume{Dir: "busy"}, free: 1 << 40, lag: 2 * SlowAt, needs: time.Minute}
	idle := candidate{volume: &Volume{Dir: "idle"}, free: 1 << 40, lag: 2 * SlowAt}
	for page := range uint32(20) {
		if chosen := choose([]candidate{busy, idle}, raw.At(page*pageFrames), 1e6); chosen != idle.volume {
			t.Fatalf("page %d goes to the busy disk", page)
		}
	}
}

func TestABurstOfSmallCopiesIsSpreadOverDisksOfUnknownSpeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, copies := newMachine(t, "a", "b"), map[string]int{}
		for n := range uint32(6) {
			w, err := m.Create(raw.At(n), 1e6)
			must(t, err)
			defer w.Abort()
			copies[w.Dir()]++
		}
		if copies["a"] != 3 {
			t.Errorf("the disks got %v", copies)
		}
	})
}

// Bug 1636.
func TestOnlyACrawlingDiskWritesACopyInHalves(t *testing.T) {
	const size = 100_000
	for seconds, want := range map[float64]int{0.01: 1, 6: 2} {
		fs, writes := memfs.New(), 0
		d := openMem(t, fs, defaultLimits, Options{})
		m := play(t, d, newModel(), put(newCopy(raw.At(0), 0, size, frame.Primary)))
		d.backlog.written, d.backlog.busy = size, seconds
		fs.Before = func(step, name string) error {
			if step == "write" && filepath.Dir(name) == dataDir {
				writes++
			}
			return nil
		}
		if m = play(t, d, m, put(newCopy(raw.At(1), 1, size, frame.Primary))); writes != want {
			t.Errorf("the last copy took %v s, and this one %d writes", seconds, writes)
		}
		expect(t, openMem(t, fs.Kill(), defaultLimits, Options{}), m)
	}
}
