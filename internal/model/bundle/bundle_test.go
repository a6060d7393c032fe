package bundle

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"hash/adler32"
	"io"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A stream is some contents, and the bytes of their frames.
type stream struct {
	Contents
	bytes map[frame.Sum][]byte
}

func newStream(name string) *stream {
	run := Run{Cluster: "halcyon", Number: 7, Opened: time.UnixMilli(1_800_000_000_123).UTC(), Period: "1s", Streams: []string{name}}
	return &stream{Contents{Run: run, Stream: name}, map[frame.Sum][]byte{}}
}

// add appends one frame, with all the different bytes that were sent under its name. With none it is lost.
func (s *stream) add(sent ...[]byte) {
	for _, data := range sent {
		c := frame.Describe(frame.Key{Run: 7, Stream: s.Stream, N: s.To}, data)
		s.Copies, s.bytes[c.Sum] = append(s.Copies, c), data
	}
	if len(sent) == 0 {
		s.Lost = append(s.Lost, Loss{frame.Range{From: s.To, To: s.To + 1}, "throttled"})
	}
	s.To++
	s.Run.Frames++
}

func (s *stream) assemble(b Bundle) (file []byte) {
	for _, part := range b.Parts {
		if file = append(file, part.Text...); part.Copy != nil {
			file = append(file, s.bytes[part.Copy.Sum]...)
		}
	}
	return file
}

func example() (Bundle, []byte) {
	s := newStream("tpc-0")
	s.add([]byte("first"))
	s.add()
	s.add(bytes.Repeat([]byte("x"), 512), []byte("other bytes"))
	s.add([]byte{})
	b := s.Lay()
	return b, s.assemble(b)
}

// If this fails, every bundle that is in an archive has lost its name. A new Go's tar or JSON could do that too.
func TestTheFormatStays(t *testing.T) {
	b, file := example()
	const want = "7.tpc-0.000000-000003.520ee701bc8b1625.tar be0a72fce7d76f2729135e60f495252529caf4aa60fd86fb6d8d2b08868541b9"
	if got := fmt.Sprintf("%s %x", b.Name, sha256.Sum256(file)); got != want {
		t.Errorf("the example is now %s", got)
	}
}

func TestBundlesHoldAWholeStream(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newStream(strings.Repeat("s", rapid.SampledFrom([]int{4, 64}).Draw(t, "name")))
		data := rapid.Custom(func(t *rapid.T) []byte {
			return bytes.Repeat([]byte{rapid.Byte().Draw(t, "byte")}, rapid.SampledFrom([]int{0, 1, 511, 512, 65521, 70000}).Draw(t, "size"))
		})
		for range rapid.IntRange(0, 12).Draw(t, "frames") {
			s.add(rapid.SliceOfNDistinct(data, 0, 2, frame.SumOf).Draw(t, "sent")...)
		}
		var listed frame.Set
		members := 0
		for _, c := range s.Cut(rapid.Int64Range(1, 200_000).Draw(t, "bundle size")) {
			b := c.Lay()
			file := s.assemble(b)
			if int64(len(file)) != b.Size || adler32.Checksum(file) != b.Adler || RangeOf(b.Name) != c.Range || c.From != listed.End() {
				t.Fatalf("%s is not as it is described, or does not follow frames %s", b.Name, listed)
			}
			r, err := NewReader(bytes.NewReader(file))
			if err != nil || r.Name != b.Name {
				t.Fatal(b.Name, err)
			}
			for _, l := range r.Index.Lost {
				listed = listed.Union(frame.Span(l.From, l.To))
			}
			if err := r.Each(io.Discard, func(m Member) error {
				if frame.SumOf(file[m.Offset:][:m.Size]).String() != m.Checksum {
					return fmt.Errorf("%s is not at its offset", m.File)
				}
				listed, members = listed.With(m.Frame), members+1
				return nil
			}); err != nil {
				t.Fatal(err)
			}
		}
		if !listed.Equal(frame.Span(0, s.To)) || members != len(s.Copies) {
			t.Fatalf("the indexes list frames %s of %d, and %d members of %d", listed, s.To, members, len(s.Copies))
		}
	})
}

func TestSmallFramesMakeSeveralBundles(t *testing.T) {
	s := newStream("s000")
	for range MaxFrames + 1 {
		s.add(nil)
	}
	if cut := s.Cut(10e9); len(cut) != 2 || len(cut[0].Copies) != MaxFrames {
		t.Errorf("%d bundles", len(cut))
	}
}
