package frame

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"slices"

	"github.com/zeebo/xxh3"
)

// A Sum is the checksum of a frame or an output. Key.Hasher says of which kind.
type Sum [16]byte

// SumOf is the XXH3-128 of bytes that are already in memory, as `xxhsum -H2` prints it.
func SumOf(data []byte) Sum { return xxh3.Hash128(data).Bytes() }

func (s Sum) String() string { return hex.EncodeToString(s[:]) }

// ParseSum reads 32 hexadecimal digits.
func ParseSum(text string) (Sum, error) {
	var s Sum
	raw, err := hex.DecodeString(text)
	if err != nil || len(raw) != len(s) {
		return s, fmt.Errorf("checksum %.80q is not 32 hexadecimal digits", text)
	}
	return Sum(raw), nil
}

// A Hasher checksums bytes as they pass.
type Hasher struct {
	io.Writer
	// Sum is the checksum of all that was written so far.
	Sum func() Sum
}

// NewHasher starts an XXH3-128.
func NewHasher() Hasher {
	h := xxh3.New()
	return Hasher{h, func() Sum { return h.Sum128().Bytes() }}
}

// Hasher starts the checksum of a copy with this key. A checksum is also a name, and an output
// comes from a worker, which may have been stolen. So an output's is the first half of its SHA-256:
// nobody can make other bytes that pass for it. Frames and packs need only be safe from accidents.
func (k Key) Hasher() Hasher {
	if k.trusted() {
		return NewHasher()
	}
	h := sha256.New()
	return Hasher{h, func() Sum { return Sum(h.Sum(nil)) }}
}

// SumOf is the checksum of a copy with this key and these bytes.
func (k Key) SumOf(data []byte) Sum {
	if k.trusted() {
		return SumOf(data)
	}
	sum := sha256.Sum256(data)
	return Sum(sum[:])
}

func (k Key) trusted() bool {
	return k.Series().Raw() || k.Stream == PackStream || k.Series().Parity()
}

// A Mark says why a machine has a copy, and so when it may drop it.
type Mark uint8

// The first three marks are a buffer's. The others are a store's, the strongest first.
const (
	Unpinned Mark = iota // may go once the frame is held, or at both sites
	Pinned               // may go only once the frame is at both sites
	Released             // the bytes are gone; the name and checksum are remembered
	Primary              // the site's copy; goes only when its run is deleted
	Extra                // a second copy in one site, until the other site has one
	Pending              // an output that the ledger has not yet named winner or loser

	// Marks is the number of marks.
	Marks = iota
)

func (m Mark) String() string {
	if m >= Marks {
		return fmt.Sprintf("mark(%d)", uint8(m))
	}
	return [Marks]string{"unpinned", "pinned", "released", "primary", "extra", "pending"}[m]
}

// A Copy describes a frame or an output on one machine. Key and Sum together
// identify the bytes: a key has several sums when attempts race for one
// output, or when other bytes were sent under a frame's name.
type Copy struct {
	_      struct{} `cbor:",toarray"`
	Key    Key
	Sum    Sum    // of the bytes and the attributes; see Checksum
	Adler  uint32 // adler32, for grid tools; computed once, where the bytes enter
	Size   int64
	Closed int64 // when the bytes entered, in Unix milliseconds
	Mark   Mark
	Origin Origin `cbor:"-"` // see MarshalCBOR

	Attributes Attributes `cbor:"-"` // only a raw frame has any
}

// Compare is the order in which the contents of one name are listed. It may rest on the clocks, so it does not
// show which came first: FirstContent does.
func (c Copy) Compare(o Copy) int {
	return cmp.Or(c.Origin.Compare(o.Origin), cmp.Compare(c.Closed, o.Closed), bytes.Compare(c.Sum[:], o.Sum[:]))
}

// After is the copy, marked as having come after another, and listed after it.
func (c Copy) After(o Copy) Copy {
	c.Origin = c.Origin&^originMask | followed
	return c.ListedAfter(o)
}

// ListedAfter is the copy, changed as little as it must be to be listed after another.
func (c Copy) ListedAfter(o Copy) Copy {
	if c.Origin.Compare(o.Origin) < 0 {
		c.Origin |= Unvouched
	}
	if c.Compare(o) < 0 {
		c.Closed = o.Closed + 1
	}
	return c
}

// A Holding is what one machine has of one series.
type Holding struct {
	_       struct{}   `cbor:",toarray"`
	Marked  [Marks]Set // the frames that have a copy with each mark
	Doubled Set        // the frames that have copies with different sums, Pending ones aside
	Bytes   int64      // of all copies but the Released
	// Offline is the frames whose bytes are on a disk that is out of service. They are no use now, but not destroyed.
	Offline Set
}

// Good is the frames whose bytes are here, leaving out undecided outputs.
func (h Holding) Good() Set {
	return h.Marked[Primary].Union(h.Marked[Extra]).Union(h.Marked[Pinned]).Union(h.Marked[Unpinned])
}

// All is the frames that have a copy with any mark.
func (h Holding) All() (all Set) {
	for _, marked := range h.Marked {
		all = all.Union(marked)
	}
	return all
}

// Has reports whether a frame is in All.
func (h Holding) Has(n uint32) bool {
	return slices.ContainsFunc(h.Marked[:], func(s Set) bool { return s.Has(n) })
}

// Equal reports whether two holdings say the same.
func (h Holding) Equal(o Holding) bool {
	return h.Bytes == o.Bytes && h.Doubled.Equal(o.Doubled) && h.Offline.Equal(o.Offline) && slices.EqualFunc(h.Marked[:], o.Marked[:], Set.Equal)
}

// FormatAdler writes an adler32 as grid tools do: always eight hexadecimal digits.
func FormatAdler(sum uint32) string { return fmt.Sprintf("%08x", sum) }

// Describe is the copy that has the given bytes. Its Closed and Mark are the caller's to set.
func Describe(key Key, data []byte) Copy {
	adler := NewAdler()
	adler.Write(data)
	return Copy{Key: key, Sum: key.SumOf(data), Adler: adler.Sum32(), Size: int64(len(data))}
}
