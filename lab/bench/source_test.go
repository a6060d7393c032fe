package bench

import (
	"bytes"
	"compress/flate"
	"slices"
	"testing"
)

func TestFramesAreNewIncompressibleAndRepeatable(t *testing.T) {
	const size = 64 * stampEvery
	s := newSource(1, 0, []int{size, size})
	first, second := slices.Clone(s.frame(0)), slices.Clone(s.frame(1))
	if !bytes.Equal(s.frame(0), first) {
		t.Error("a frame cannot be made again")
	}
	for i := 0; i < size; i += stampEvery {
		if bytes.Equal(first[i:i+stampEvery], second[i:i+stampEvery]) {
			t.Fatalf("two frames share the block at %d", i)
		}
	}
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.BestCompression)
	w.Write(first)
	if w.Close(); packed.Len() < size*99/100 {
		t.Errorf("%d bytes pack into %d", size, packed.Len())
	}
}

func TestReadingBackCanFail(t *testing.T) {
	for stored, same := range map[string]bool{"frame": true, "frime": false, "fram": false, "frames": false} {
		if err := expect(bytes.NewReader([]byte(stored)), []byte("frame")); (err == nil) != same {
			t.Errorf("%q gave %v", stored, err)
		}
	}
}
