// Package bundle is the form in which a run leaves for an archive: plain tar files, each with
// consecutive frames of one stream behind an index. docs/archive.md describes the format.
//
// No bundle is kept anywhere in the cluster. Its name, size and adler32 follow from its index, without
// reading a frame, and a store puts its bytes together while it sends them. So archives depend on
// every byte that this file lays out: a change makes all the bundles in them fail their check.
package bundle

import (
	"archive/tar"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"hash/adler32"
	"strconv"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/model/attachment"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

const (
	format = 1
	// MaxFrames bounds the frames of a bundle, and so its index, however small they are.
	MaxFrames = 10_000
	// Header is in every answer that has a bundle, so that no store can pass for an archive.
	Header = "Butterfly-Bundle"

	tarBlock = 512
)

// A Run is what every index says of its run, so that the run can be restored from its bundles alone.
type Run struct {
	Cluster string    `json:"cluster"`
	Number  uint64    `json:"number"`
	Opened  time.Time `json:"opened,omitzero"`
	Period  string    `json:"period,omitempty"`
	// Program, Parameters and OtherKeys are the prompt pass's. The last is the JSON of a client.PassSpec, as the run's record has it.
	Program    string            `json:"program,omitempty"`
	Parameters map[string]string `json:"parameters,omitempty"`
	OtherKeys  json.RawMessage   `json:"other_keys,omitempty"`
	Streams    []string          `json:"streams"`
	// Joined has the length of each stream that has an extent of its own, or that the run did not begin with. Its
	// frames need not begin at 0: it owed those that its bundles have, or list as lost.
	Joined map[string]uint32 `json:"joined,omitempty"`
	// Frames is the length of every other stream. A frame from there on was sent beyond the run's end.
	Frames uint32 `json:"frames"`
	// Corrections counts the changes of the run's end. Of two bundles that differ in it, the greater is the newer.
	Corrections uint32 `json:"corrections,omitempty"`
}

// LengthOf is the end of a stream's frames.
func (r Run) LengthOf(stream string) uint32 {
	if length, joined := r.Joined[stream]; joined {
		return length
	}
	return r.Frames
}

// A Pass is what the index of a bundle of outputs says of them. Its numbers then count tasks, and not frames.
type Pass struct {
	Name      string `json:"name"`
	ProgramID string `json:"program_id"`
	// Keys is the JSON of a client.PassSpec.
	Keys json.RawMessage `json:"keys"`
}

// series is the name of a bundle's members.
func series(run Run, pass *Pass, stream string) frame.Series {
	name := frame.Series{Run: run.Number, Stream: stream}
	if pass != nil {
		name.Pass = pass.Name
	}
	return name
}

// Directory is where a series lies below its run, in an archive and in its bundles.
func Directory(name frame.Series) string {
	if name.Raw() {
		return name.Stream
	}
	return "passes/" + name.Pass + "/" + name.Stream
}

// An Index is the first file in a bundle. Each of the run's frames From, From+1, ... To-1 is in Members or in Lost.
type Index struct {
	Format  int      `json:"format"`
	Run     Run      `json:"run"`
	Pass    *Pass    `json:"pass,omitempty"`
	Stream  string   `json:"stream"`
	From    uint32   `json:"from"`
	To      uint32   `json:"to"`
	Lost    []Loss   `json:"lost"`
	Members []Member `json:"members"`
}

// A Loss is a range of frames that the run should have had.
type Loss struct {
	frame.Range
	Reason string `json:"reason"`
}

// A Member is one file in a bundle.
type Member struct {
	File  string `json:"file"`
	Frame uint32 `json:"frame"`
	// Conflict marks other bytes that were sent under the name of the member before.
	Conflict bool `json:"conflict,omitempty"`
	// Annex marks a tar file with the log and the files of the member before. Its OutputChecksum is that of both.
	Annex  bool  `json:"annex,omitempty"`
	Offset int64 `json:"offset"`
	Size   int64 `json:"size"`
	// A frame has a Checksum, and an output an OutputChecksum, which is the first half of its SHA-256.
	Checksum       string `json:"xxh128,omitempty"`
	OutputChecksum string `json:"sha256_128,omitempty"`
	Adler32        string `json:"adler32"`
	// Attributes are a frame's header, exactly as it was sent. With them, ContentChecksum is its frame.Copy's Sum.
	Attributes      frame.Attributes `json:"attributes,omitempty"`
	ContentChecksum string           `json:"content_checksum,omitempty"`
}

// Content tells apart all that was sent under one frame's name.
func (m Member) Content() string { return cmp.Or(m.ContentChecksum, m.Checksum) }

// Contents are all that decides a bundle's bytes.
type Contents struct {
	Run    Run
	Pass   *Pass `cbor:",omitempty"` // nil for raw frames
	Stream string
	frame.Range
	Lost []Loss
	// Copies are in order of frame, with the served bytes of each before any others.
	Copies []frame.Copy
	// Annexes has the layouts of those outputs that have a log or files.
	Annexes map[uint32]*attachment.Layout `cbor:",omitempty"`
}

// A Bundle is the layout of a tar file.
type Bundle struct {
	// Name ends in a digest of the index. So a bundle whose frames have changed is another file,
	// and an old one in an archive can never be taken for it.
	Name  string
	Size  int64
	Adler uint32
	Parts []Part
}

// A Part is a frame's bytes if Copy is set, and otherwise Text: tar's headers and padding, and the index.
type Part struct {
	Offset int64
	Text   []byte
	Copy   *frame.Copy
	// From and To are the range of the copy's bytes.
	From, To int64
}

// Lay works out where each byte goes.
func (c Contents) Lay() Bundle {
	index := Index{Format: format, Run: c.Run, Stream: c.Stream, From: c.From, To: c.To, Lost: append([]Loss{}, c.Lost...), Members: []Member{}}
	index.Pass = c.Pass
	dir := fmt.Sprintf("run-%d/%s/", c.Run.Number, Directory(series(c.Run, c.Pass, c.Stream)))
	modified := time.Unix(max(c.Run.Opened.Unix(), 1), 0)
	var headers [][]byte
	members := c.members(dir)
	for _, m := range members {
		index.Members, headers = append(index.Members, m.Member), append(headers, tarHeader(m.File, m.Size, modified))
	}

	// The offsets depend on the index's length, which depends on their digits. Both only grow.
	var text, front []byte
	for assumed := -1; assumed != len(front); {
		assumed = len(front)
		offset := int64(assumed)
		for i := range index.Members {
			m := &index.Members[i]
			m.Offset = offset + int64(len(headers[i]))
			offset = m.Offset + m.Size + padding(m.Size)
		}
		text = append(assert.Must(json.MarshalIndent(index, "", " ")), '\n')
		front = append(tarHeader(fmt.Sprintf("%sindex.%06d.json", dir, c.From), int64(len(text)), modified), text...)
		front = append(front, make([]byte, padding(int64(len(text))))...)
	}

	b := Bundle{Name: index.name(text), Adler: 1}
	between := front
	for i, m := range members {
		b.addText(append(between, headers[i]...))
		b.add(m.part, m.Size, m.adler)
		between = make([]byte, padding(m.Size))
	}
	b.addText(append(between, make([]byte, 2*tarBlock)...))
	return b
}

func (b *Bundle) addText(text []byte) {
	b.add(Part{Text: text}, int64(len(text)), adler32.Checksum(text))
}

// add appends a part, and works out the whole's adler32 from the part's (RFC 1950, section 8.2).
func (b *Bundle) add(p Part, size int64, adler uint32) {
	const modulus = 65521
	p.Offset = b.Size
	before := int64(b.Adler&0xffff) + modulus - 1 // the sum of the bytes so far
	low := (before + int64(adler&0xffff)) % modulus
	high := (int64(b.Adler>>16) + int64(adler>>16) + size%modulus*before) % modulus
	b.Parts, b.Size, b.Adler = append(b.Parts, p), b.Size+size, uint32(high<<16|low)
}

func padding(size int64) int64 { return -size & (tarBlock - 1) }

func tarHeader(name string, size int64, modified time.Time) []byte {
	var header bytes.Buffer
	err := tar.NewWriter(&header).WriteHeader(&tar.Header{Typeflag: tar.TypeReg, Name: name, Size: size, Mode: 0o644, ModTime: modified})
	assert.That(err == nil, "tar can hold any frame's name and size", err)
	return header.Bytes()
}

// name is the name of the bundle whose index has this text.
func (x Index) name(text []byte) string {
	digest := sha256.Sum256(text)
	return fmt.Sprintf("%d.%s.%06d-%06d.%x.tar", x.Run.Number, x.Stream, x.From, x.To-1, digest[:8])
}

// RangeOf reads the range of frames from a bundle's name. It is empty for any other name.
func RangeOf(name string) frame.Range {
	fields := strings.Split(name, ".")
	if len(fields) != 5 {
		return frame.Range{}
	}
	from, to, _ := strings.Cut(fields[2], "-")
	first, badFirst := strconv.ParseUint(from, 10, 32)
	last, badLast := strconv.ParseUint(to, 10, 32)
	if badFirst != nil || badLast != nil || first > last || last > frame.MaxN {
		return frame.Range{}
	}
	return frame.Range{From: uint32(first), To: uint32(last) + 1}
}

// part is the contents of a range within c's.
func (c Contents) part(r frame.Range, copies []frame.Copy) Contents {
	part := Contents{Run: c.Run, Pass: c.Pass, Stream: c.Stream, Range: r, Copies: copies}
	for _, f := range copies {
		part.noteAnnex(f.Key.N, c.Annexes[f.Key.N])
	}
	for _, l := range c.Lost {
		if l.From, l.To = max(l.From, r.From), min(l.To, r.To); l.From < l.To {
			part.Lost = append(part.Lost, l)
		}
	}
	return part
}

// Cut divides a stream into bundles that leave no frame number out. Each but the last ends with the
// frame that brings it to `size` bytes of frames, or to MaxFrames.
func (c Contents) Cut(size int64) (bundles []Contents) {
	from, first, frames, filled := c.From, 0, 0, int64(0)
	for i, f := range c.Copies {
		if i == 0 || c.Copies[i-1].Key != f.Key {
			if filled >= size || frames == MaxFrames {
				bundles = append(bundles, c.part(frame.Range{From: from, To: f.Key.N}, c.Copies[first:i]))
				from, first, frames, filled = f.Key.N, i, 0, 0
			}
			frames++
		}
		filled += f.Size
	}
	if from < c.To {
		bundles = append(bundles, c.part(frame.Range{From: from, To: c.To}, c.Copies[first:]))
	}
	return bundles
}
