package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/memfs"
)

// eager makes a checkpoint every few changes.
var eager = limits{logBytes: 1 << 10, loadedPages: 4}

var (
	raw    = frame.Series{Run: 1, Stream: "tpc"}
	output = raw.InPass(frame.Prompt)
	later  = frame.Series{Run: 2, Stream: "tpc"}
)

// openMem opens a Disk that reclaims only when the test says so.
func openMem(t rapid.TB, fs *memfs.FS, limits limits, opt Options) *Disk {
	t.Helper()
	d, err := open(fs, opt, limits)
	if err != nil {
		t.Fatalf("open: %v", err)
	}
	close(d.stopped)
	return d
}

func must(t rapid.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// content derives a copy's bytes from its Adler and Size.
func content(c frame.Copy) []byte {
	data := make([]byte, c.Size)
	_, _ = rand.NewChaCha8([32]byte{byte(c.Adler), byte(c.Adler >> 8), byte(c.Adler >> 16)}).Read(data)
	return data
}

func newCopy(key frame.Key, seed uint32, size int64, mark frame.Mark) frame.Copy {
	c := frame.Copy{Key: key, Adler: seed, Size: size, Closed: int64(seed % 3), Mark: mark}
	c.Sum = c.Key.SumOf(content(c))
	return c
}

func marked(c frame.Copy, mark frame.Mark) frame.Copy { c.Mark = mark; return c }

func write(d *Disk, c frame.Copy) (frame.Copy, error) {
	size := c.Size
	if c.Adler%2 == 1 {
		size = -1
	}
	w, err := d.Create(c.Key, size)
	if err != nil {
		return c, err
	}
	defer w.Abort()
	if _, err := w.ReadFrom(bytes.NewReader(content(c))); err != nil {
		return c, err
	}
	return w.Commit(c)
}

func read(d *Disk, c frame.Copy) ([]byte, error) {
	r, err := d.Read(c.Key, c.Sum)
	if err != nil {
		return nil, err
	}
	var data bytes.Buffer
	_, err = io.Copy(&data, r)
	return data.Bytes(), errors.Join(err, r.Close())
}

type identity struct {
	key frame.Key
	sum frame.Sum
}

// A model is what a disk should have, in the plainest terms.
type model struct {
	copies map[identity]frame.Copy
	notes  map[string][]byte
}

func newModel() model { return model{map[identity]frame.Copy{}, map[string][]byte{}} }

// An action does the same to a disk and to a model.
type action struct {
	name  string
	disk  func(*Disk) error
	model func(model)
}

func (m model) after(a action) model {
	next := model{maps.Clone(m.copies), maps.Clone(m.notes)}
	a.model(next)
	return next
}

func put(c frame.Copy) action {
	return action{fmt.Sprint("put ", c), func(d *Disk) error { _, err := write(d, c); return err }, func(m model) {
		if old, ok := m.copies[identity{c.Key, c.Sum}]; !ok || old.Mark == frame.Released {
			m.copies[identity{c.Key, c.Sum}] = c
		}
	}}
}

func mark(copies ...frame.Copy) action {
	return action{fmt.Sprint("mark ", copies), func(d *Disk) error { return d.Mark(copies...) }, func(m model) {
		for _, c := range copies {
			if old, ok := m.copies[identity{c.Key, c.Sum}]; ok && old.Mark != frame.Released {
				old.Closed = max(old.Closed, c.Closed)
				m.copies[identity{c.Key, c.Sum}] = marked(old, c.Mark)
			}
		}
	}}
}

func remove(c frame.Copy) action {
	return action{fmt.Sprint("delete ", c), func(d *Disk) error { return d.Delete(c) }, func(m model) {
		if m.copies[identity{c.Key, c.Sum}].Mark == c.Mark {
			delete(m.copies, identity{c.Key, c.Sum})
		}
	}}
}

func deleteRun(run uint64) action {
	do := func(d *Disk) error {
		var copies []frame.Copy
		holdings := d.Holdings()
		for _, s := range slices.SortedFunc(maps.Keys(holdings), frame.Series.Compare) {
			if s.Run == run {
				some, err := d.Select(s, holdings[s].All())
				if err != nil {
					return err
				}
				copies = append(copies, some...)
			}
		}
		if err := d.Delete(copies...); err != nil {
			return err
		}
		return d.FinishDeletion(run, everyCopy)
	}
	return action{fmt.Sprint("delete run ", run), do, func(m model) {
		maps.DeleteFunc(m.copies, func(id identity, _ frame.Copy) bool { return id.key.Run == run })
	}}
}

func note(name string, value []byte) action {
	return action{"note " + name, func(d *Disk) error { return d.PutNotes(map[string][]byte{name: value}) }, func(m model) {
		if m.notes[name] = value; value == nil {
			delete(m.notes, name)
		}
	}}
}

var reclaim = action{"reclaim", func(d *Disk) error { d.reclaim(); return nil }, func(model) {}}

func play(t rapid.TB, d *Disk, m model, actions ...action) model {
	t.Helper()
	for _, a := range actions {
		if err := a.disk(d); err != nil {
			t.Fatalf("%s: %v", a.name, err)
		}
		m = m.after(a)
	}
	return m
}

func (m model) holdings() map[frame.Series]frame.Holding {
	holdings, decided := map[frame.Series]frame.Holding{}, map[frame.Key]int{}
	for _, c := range m.copies {
		h := holdings[c.Key.Series()]
		h.Marked[c.Mark] = h.Marked[c.Mark].With(c.Key.N)
		if c.Mark != frame.Released {
			h.Bytes += c.Size
		}
		if c.Mark != frame.Pending {
			if decided[c.Key]++; decided[c.Key] > 1 {
				h.Doubled = h.Doubled.With(c.Key.N)
			}
		}
		holdings[c.Key.Series()] = h
	}
	return holdings
}

// observe reads a whole disk, and checks that it agrees with itself.
func observe(d *Disk) (model, error) {
	m, holdings := newModel(), d.Holdings()
	m.notes = d.Notes()
	for s, h := range holdings {
		copies, err := d.Select(s, h.All())
		if err != nil {
			return m, err
		}
		for _, c := range copies {
			m.copies[identity{c.Key, c.Sum}] = c
			if all, _ := d.Stat(c.Key); !slices.Contains(all, c) || !slices.IsSortedFunc(all, frame.Copy.Compare) {
				return m, fmt.Errorf("%v is listed, but Stat gives %v", c, all)
			}
			data, err := read(d, c)
			if c.Mark == frame.Released && !errors.Is(err, ErrNotFound) ||
				c.Mark != frame.Released && (err != nil || c.Key.SumOf(data) != c.Checksum()) {
				return m, fmt.Errorf("%v reads as %d bytes: %w", c, len(data), err)
			}
		}
	}
	if got, want := fmt.Sprint(holdings), fmt.Sprint(m.holdings()); got != want {
		return m, fmt.Errorf("the holdings are %s, but the copies make %s", got, want)
	}
	return m, nil
}

// between checks that the notes, and each copy, are as in one of two models.
func between(d *Disk, before, after model) error {
	got, err := observe(d)
	if err != nil {
		return err
	}
	for _, m := range []model{got, before, after} {
		for id := range m.copies {
			if c := got.copies[id]; c != before.copies[id] && c != after.copies[id] {
				return fmt.Errorf("found %v, want %v or %v", c, before.copies[id], after.copies[id])
			}
		}
	}
	if !reflect.DeepEqual(got.notes, before.notes) && !reflect.DeepEqual(got.notes, after.notes) {
		return fmt.Errorf("found notes %q, want %q or %q", got.notes, before.notes, after.notes)
	}
	return nil
}

func expect(t rapid.TB, d *Disk, m model) {
	t.Helper()
	must(t, between(d, m, m))
}

func TestDiskAgreesWithModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fs, m := memfs.New(), newModel()
		told := map[frame.Series]frame.Holding{}
		opt := Options{Changed: func(s frame.Series, h frame.Holding) {
			if told[s] = h; h.All().Empty() {
				delete(told, s)
			}
		}}
		limits := rapid.SampledFrom([]limits{eager, defaultLimits}).Draw(t, "limits")
		d := openMem(t, fs, limits, opt)
		anyMark := rapid.Custom(func(t *rapid.T) frame.Mark { return frame.Mark(rapid.IntRange(0, frame.Marks-1).Draw(t, "mark")) })
		fresh := rapid.Custom(func(t *rapid.T) frame.Copy {
			s := rapid.SampledFrom([]frame.Series{raw, output, later}).Draw(t, "series")
			n := rapid.SampledFrom([]uint32{0, 1, pageFrames - 1, pageFrames, 1000, frame.MaxN}).Draw(t, "n")
			size := rapid.SampledFrom([]int64{0, 1, 300, alignment, 9000, blockSize}).Draw(t, "size")
			return newCopy(s.At(n), rapid.Uint32Range(0, 3).Draw(t, "seed"), size, anyMark.Draw(t, "mark"))
		})
		seen := []frame.Copy{fresh.Draw(t, "absent")}
		known := func(t *rapid.T) frame.Copy {
			return marked(rapid.SampledFrom(seen).Draw(t, "copy"), anyMark.Draw(t, "mark"))
		}
		putFresh := func(t *rapid.T) {
			seen = append(seen, fresh.Draw(t, "copy"))
			m = play(t, d, m, put(seen[len(seen)-1]))
		}
		t.Repeat(map[string]func(*rapid.T){
			"put":        putFresh,
			"put more":   putFresh,
			"put again":  func(t *rapid.T) { m = play(t, d, m, put(known(t))) },
			"mark":       func(t *rapid.T) { m = play(t, d, m, mark(known(t), known(t))) },
			"delete":     func(t *rapid.T) { m = play(t, d, m, remove(known(t))) },
			"delete run": func(t *rapid.T) { m = play(t, d, m, deleteRun(later.Run)) },
			"reclaim":    func(*rapid.T) { d.reclaim() },
			"note": func(t *rapid.T) {
				m = play(t, d, m, note("\xffa", rapid.SampledFrom([][]byte{nil, {}, {1}}).Draw(t, "value")))
			},
			"power cut": func(t *rapid.T) {
				fs = fs.PowerCut(0.5, rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)))
				d = openMem(t, fs, limits, opt)
			},
			"": func(t *rapid.T) {
				expect(t, d, m)
				if got, want := fmt.Sprint(told), fmt.Sprint(m.holdings()); got != want {
					t.Fatalf("Changed told of %s, want %s", got, want)
				}
			},
		})
	})
}
