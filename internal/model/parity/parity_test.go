package parity

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

type shelf map[frame.Sum][]byte

func (s shelf) open(_ frame.Key, sum frame.Sum, offset int64) (io.ReadCloser, error) {
	return io.NopCloser(bytes.NewReader(s[sum][offset:])), nil
}

// groupOf makes a group of random frames of the given sizes.
func groupOf(parities int, sizes ...[]int) (Group, shelf) {
	random := rand.NewChaCha8([32]byte{})
	g, s := Group{Parities: parities, Rows: make([][]frame.Copy, len(sizes))}, shelf{}
	for row := range sizes {
		for i, size := range sizes[row] {
			data := make([]byte, size)
			random.Read(data)
			c := frame.Describe(frame.Key{Run: 1, Stream: "s", N: uint32(100*row + i)}, data)
			g.Rows[row], s[c.Sum] = append(g.Rows[row], c), data
		}
	}
	return g, s
}

func zeros(size int) []byte { return make([]byte, size) }

func (s shelf) encode(g Group) (sums []frame.Sum) {
	for _, data := range assert.Must(g.Encode(s.open, zeros)) {
		sums, s[frame.SumOf(data)] = append(sums, frame.SumOf(data)), data
	}
	return sums
}

func (s shelf) rebuild(g Group, key frame.Key, parities []frame.Sum, lostRows ...int) ([]byte, error) {
	has := func(k frame.Key) bool { return !slices.Contains(lostRows, int(k.N/100)) }
	open := func(k frame.Key, sum frame.Sum, at int64) (io.ReadCloser, error) {
		assert.That(k.Series().Parity() || has(k), "a lost frame is not read", k)
		return s.open(k, sum, at)
	}
	r, err := NewRebuilder(key, g.Key(), parities, has, open)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	return io.ReadAll(r)
}

func TestAnyRowsAreRebuiltFromAsManyParities(t *testing.T) {
	g, s := groupOf(2, []int{2*chunk + 7}, []int{1, 0, chunk, 99}, []int{0}, []int{chunk - 1, chunk + 2}, []int{500})
	sums := s.encode(g)
	for _, p := range g.places() {
		expect := func(parities []frame.Sum, lost ...int) {
			if got, err := s.rebuild(g, p.Key, parities, lost...); err != nil || !bytes.Equal(got, s[p.Sum]) {
				t.Errorf("%s without the rows %v: %d bytes of %d, %v", p.Key, lost, len(got), p.Size, err)
			}
		}
		expect(sums[:1], p.row)
		expect(sums[1:], p.row)
		for other := range g.Rows {
			expect(sums, p.row, other)
		}
	}
}

func TestTooLittleOrAnotherGroupRebuildsNothing(t *testing.T) {
	g, s := groupOf(1, []int{10}, []int{10}, []int{10})
	sums := s.encode(g)
	if _, err := s.rebuild(g, g.Rows[0][0].Key, slices.Repeat(sums, 2), 0, 1); err == nil {
		t.Error("one parity stands in for two rows")
	}
	if _, err := s.rebuild(g, frame.Key{Run: 2, Stream: "s"}, sums); err == nil {
		t.Error("a frame is rebuilt from a group that lacks it")
	}
	s[g.Rows[1][0].Sum] = nil
	if _, err := s.rebuild(g, g.Rows[0][0].Key, sums, 0); err == nil {
		t.Error("a frame that is cut short passes for whole")
	}
}

// Disks keep parities through upgrades, so this one must rebuild its frames for good.
func TestAStoredParityStillRebuilds(t *testing.T) {
	g, s := groupOf(2, []int{5}, []int{2, 4}, []int{3})
	for i := range g.Parities {
		stored := assert.Must(os.ReadFile(fmt.Sprint("testdata/parity-", i)))
		s[frame.SumOf(stored)] = stored
		for _, p := range g.places() {
			got, err := s.rebuild(g, p.Key, []frame.Sum{frame.SumOf(stored)}, p.row)
			if err != nil || !bytes.Equal(got, s[p.Sum]) {
				t.Errorf("parity %d gives %x for %s: %v", i, got, p.Key, err)
			}
		}
	}
}

func BenchmarkEncode(b *testing.B) {
	g, s := groupOf(1, slices.Repeat([][]int{{50e6}}, 8)...)
	b.SetBytes(8 * 50e6)
	for b.Loop() {
		assert.Must(g.Encode(s.open, zeros))
	}
}
