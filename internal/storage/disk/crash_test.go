package disk

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/memfs"
)

// story takes every kind of step: both lanes, a file of its own, checkpoints, punches and removals.
func story() []action {
	var small []frame.Copy
	var actions []action
	for n := range uint32(5) {
		small = append(small, newCopy(raw.At(n*40), n, int64(n)*3000, frame.Pinned))
		actions = append(actions, put(small[n]))
	}
	medium := newCopy(later.At(0), 8, blockSize+1, frame.Extra)
	large := newCopy(later.At(1), 10, chunkSize+5, frame.Primary)
	winner, loser := newCopy(output.At(0), 1, 700, frame.Pending), newCopy(output.At(0), 2, 700, frame.Pending)
	return append(actions,
		note("lost", []byte("0-4")), put(winner), put(loser), put(medium), put(newCopy(later.At(2), 8, blockSize, frame.Primary)),
		mark(marked(winner, frame.Primary)), remove(loser),
		mark(marked(small[2], frame.Released), marked(small[3], frame.Released)), reclaim,
		put(large), remove(medium), reclaim, deleteRun(later.Run), reclaim,
		put(small[3]), note("lost", nil), deleteRun(raw.Run), reclaim, put(small[1]),
		note("backup", make([]byte, largeNote)), note("backup", make([]byte, largeNote+1)), note("backup", []byte("small")),
	)
}

// survives checks every way in which a filesystem may come back from this moment.
func survives(t *testing.T, fs *memfs.FS, random *rand.Rand, before, after model) error {
	t.Helper()
	for _, chance := range []float64{0, 0.5} {
		d := openMem(t, fs.PowerCut(chance, random), eager, Options{})
		d.reclaim()
		if err := between(d, before, after); err != nil {
			return fmt.Errorf("after a power cut that kept %v of unsynced writes: %w", chance, err)
		}
	}
	// What the next process shows after a kill must itself be durable.
	fs = fs.Kill()
	d := openMem(t, fs, eager, Options{})
	d.reclaim()
	shown, err := observe(d)
	if err = errors.Join(err, between(d, before, after)); err != nil {
		return fmt.Errorf("after a kill: %w", err)
	}
	if err := between(openMem(t, fs.PowerCut(0, random), eager, Options{}), shown, shown); err != nil {
		return fmt.Errorf("after a kill, a start and a power cut: %w", err)
	}
	next := play(t, d, shown, note("next", []byte{1}))
	if err := between(openMem(t, fs.PowerCut(0, random), eager, Options{}), next, next); err != nil {
		return fmt.Errorf("after a kill, a start, a change and a power cut: %w", err)
	}
	return nil
}

func TestCrashAtEveryStep(t *testing.T) {
	t.Parallel()
	fs, random := memfs.New(), rand.New(rand.NewPCG(1, 2))
	var mu sync.Mutex
	var moments []*memfs.FS
	steps := map[string]int{}
	fs.Before = func(step, _ string) error {
		mu.Lock()
		defer mu.Unlock()
		moments = append(moments, fs.Kill())
		steps[step]++
		return nil
	}
	d, m := openMem(t, fs, eager, Options{}), newModel()
	must(t, survives(t, fs, random, m, m))
	for _, a := range story() {
		next := play(t, d, m, a)
		for i, moment := range moments {
			if err := survives(t, moment, random, m, next); err != nil {
				t.Fatalf("%s, step %d: %v", a.name, i, err)
			}
		}
		if err := survives(t, fs, random, next, next); err != nil {
			t.Fatalf("%s, once acknowledged: %v", a.name, err)
		}
		m, moments = next, nil
	}
	t.Log(steps)
	if steps["rename"] < 3 || steps["punch"] == 0 || steps["remove"] == 0 {
		t.Errorf("the story no longer takes every kind of step: %v", steps)
	}
}

// A failed step may fail its call. It must not fail the next, nor let either lie.
func TestErrorAtEveryStep(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(3, 4))
	for doomed := int64(1); ; doomed++ {
		fs := memfs.New()
		d, m := openMem(t, fs, eager, Options{}), newModel()
		var steps atomic.Int64
		fs.Before = func(string, string) error {
			if steps.Add(1) == doomed {
				return syscall.EIO
			}
			return nil
		}
		for _, a := range story() {
			next, earlier := m.after(a), steps.Load()
			if a.disk(d) != nil {
				d.reclaim()
				if err := errors.Join(between(d, m, next), survives(t, fs, random, m, next), a.disk(d)); err != nil {
					t.Fatalf("%s failed at step %d: %v", a.name, doomed, err)
				}
			}
			if m = next; earlier < doomed && doomed <= steps.Load() {
				if err := between(openMem(t, fs.PowerCut(0, random), eager, Options{}), m, m); err != nil {
					t.Fatalf("%s succeeded after a fault at step %d: %v", a.name, doomed, err)
				}
			}
		}
		expect(t, openMem(t, fs.PowerCut(0, random), eager, Options{}), m)
		if steps.Load() < doomed {
			return
		}
	}
}

func TestRecordIsKeptWhileTheLogMayNameIt(t *testing.T) {
	fs := memfs.New()
	d, a := openMem(t, fs, defaultLimits, Options{}), put(newCopy(raw.At(0), 0, chunkSize+1, frame.Primary))
	fs.Before = func(step, name string) error {
		if step == "sync" && name == newLogName { // the name that the log was created under
			return syscall.EIO
		}
		return nil
	}
	if a.disk(d) == nil {
		t.Fatal("a commit succeeded without its sync")
	}
	d.reclaim()
	expect(t, openMem(t, fs.Kill(), defaultLimits, Options{}), newModel().after(a))

	fs.Before = nil
	if play(t, d, newModel(), note("a", []byte{1}), reclaim); fs.Taken(dataDir) > 0 {
		t.Errorf("%d bytes are left after the failed batch was overwritten", fs.Taken(dataDir))
	}
}

// Here writers share segments and syncs, of which some fail.
func TestPowerCutUnderLoadKeepsWhatWasAcknowledged(t *testing.T) {
	t.Parallel()
	fs := memfs.New()
	d := openMem(t, fs, limits{logBytes: 16 << 10, loadedPages: 64}, Options{})
	var steps atomic.Int64
	fs.Before = func(string, string) error {
		if steps.Add(1)%37 == 0 {
			return syscall.EIO
		}
		return nil
	}
	var mu sync.Mutex
	var kept []frame.Copy
	cuts := map[*memfs.FS]int{}
	var writers sync.WaitGroup
	for w := range uint32(32) {
		writers.Go(func() {
			for i := range uint32(40) {
				c := newCopy(raw.At(i*32+w), i, []int64{100, 5000, blockSize}[(w+i)%3], frame.Pinned)
				if _, err := write(d, c); err != nil {
					continue
				}
				if i%4 != 0 {
					_ = d.Mark(marked(c, frame.Released))
					d.reclaim()
					continue
				}
				mu.Lock()
				if kept = append(kept, c); len(kept)%40 == 0 {
					cuts[fs.PowerCut(0.3, rand.New(rand.NewPCG(uint64(i), 0)))] = len(kept)
				}
				mu.Unlock()
			}
		})
	}
	writers.Wait()
	if len(cuts) == 0 {
		t.Fatal("too few writes succeeded")
	}
	for cut, acknowledged := range cuts {
		found, err := observe(openMem(t, cut, eager, Options{}))
		must(t, err)
		for _, c := range kept[:acknowledged] {
			if found.copies[identity{c.Key, c.Sum}] != c {
				t.Fatalf("%v was acknowledged, and is gone", c)
			}
		}
	}
}

func TestFullDisk(t *testing.T) {
	t.Parallel()
	fs := memfs.New()
	d := openMem(t, fs, eager, Options{})
	old, extra := newCopy(raw.At(0), 0, 500, frame.Pinned), newCopy(later.At(0), 0, 500, frame.Extra)
	m := play(t, d, newModel(), put(old), put(extra))

	fs.SetFull(true)
	var refused []action
	for n, size := range []int64{0, 100, blockSize, 2 * chunkSize} {
		refused = append(refused, put(newCopy(raw.At(uint32(n+1)), 0, size, frame.Pinned)))
		if err := refused[n].disk(d); !errors.Is(err, ErrFull) {
			t.Fatalf("%d bytes: got %v, want ErrFull", size, err)
		}
	}
	fs = fs.PowerCut(0, rand.New(rand.NewPCG(0, 0)))
	d = openMem(t, fs, eager, Options{})

	// Notes go on until they reach the room that is kept for deletions.
	notes := 0
	for ; ; notes++ {
		a := note("lost", fmt.Appendf(nil, "%10000d", notes))
		if err := a.disk(d); errors.Is(err, ErrFull) {
			break
		}
		m = m.after(a)
	}
	if notes < 100 {
		t.Errorf("only %d notes fit", notes)
	}
	m = play(t, d, m, mark(marked(old, frame.Released)), remove(extra), reclaim)
	expect(t, d, m)

	fs.SetFull(false)
	m = play(t, d, m, append(refused, note("lost", nil))...)
	must(t, survives(t, fs, rand.New(rand.NewPCG(0, 0)), m, m))
}

func TestFirstOpenOnFullDisk(t *testing.T) {
	fs := memfs.New()
	fs.SetFull(true)
	d, a := openMem(t, fs, eager, Options{}), note("a", []byte{1})
	if err := a.disk(d); !errors.Is(err, ErrFull) {
		t.Fatalf("got %v, want ErrFull", err)
	}
	fs.SetFull(false)
	expect(t, d, play(t, d, newModel(), a))
}
