package frame

import (
	"bytes"
	"hash/adler32"
	"io"
	"testing"
)

func FuzzAdlerAgreesWithStandardLibrary(f *testing.F) {
	f.Add([]byte{}, uint16(0), uint16(0))
	f.Add([]byte{0xff}, uint16(60000), uint16(5535)) // the sums closest to overflow
	f.Add([]byte("a pattern whose length is odd"), uint16(999), uint16(33))
	f.Fuzz(func(t *testing.T, pattern []byte, repeats, cut uint16) {
		data := bytes.Repeat(pattern[:min(len(pattern), 64)], int(repeats))
		at := min(int(cut), len(data))
		h := NewAdler()
		_, _ = h.Write(data[:at])
		_, _ = h.Write(data[at:])
		if got, want := h.Sum32(), adler32.Checksum(data); got != want {
			t.Fatalf("got %08x, want %08x", got, want)
		}
	})
}

func BenchmarkChecksums(b *testing.B) {
	data := bytes.Repeat([]byte("0123456789abcdef"), 1<<16)
	for name, h := range map[string]io.Writer{"adler": NewAdler(), "adler-stdlib": adler32.New(), "xxh3": NewHasher(), "sha256": Key{Pass: Prompt}.Hasher()} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				_, _ = h.Write(data)
			}
		})
	}
}
