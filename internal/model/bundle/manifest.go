package bundle

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/adler32"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

const (
	// manifests is the archive's directory for all that is no bundle.
	manifests = "manifests/"
	// maxManifest is room for a stream of ten million frames, each with the longest attributes.
	maxManifest = 12 << 30
	// LeftOut stands in an index for a frame that is in another bundle, or was not yet saved.
	LeftOut = "left_out"
)

// ErrNoManifest will not pass by itself.
var ErrNoManifest = errors.New("the archive has lost this manifest, or has it damaged")

var manifestEncoding = assert.Must(cbor.EncOptions{Sort: cbor.SortCanonical, Time: cbor.TimeRFC3339NanoUTC}.EncMode())

// A Manifest is all that an archive has of one stream. The bundles' names and bytes follow from it.
type Manifest struct {
	Bundles []Contents
}

// File says where a bundle belongs in an archive.
func (c Contents) File() File {
	b, dir := c.Lay(), Directory(series(c.Run, c.Pass, c.Stream))
	return File{fmt.Sprintf("%d/%s/%s", c.Run.Number, dir, b.Name), b.Size, frame.FormatAdler(b.Adler)}
}

// Frames is the numbers of the bundle's members.
func (c Contents) Frames() frame.Set {
	var numbers []frame.Range
	for _, f := range c.Copies {
		numbers = append(numbers, frame.Range{From: f.Key.N, To: f.Key.N + 1})
	}
	return frame.Join(numbers)
}

// Frames is the numbers of all the bundles' members.
func (m Manifest) Frames() (frames frame.Set) {
	for _, c := range m.Bundles {
		frames = frames.Union(c.Frames())
	}
	return frames
}

// Lacking picks those of some copies whose bytes no bundle has under their names.
func (m Manifest) Lacking(copies []frame.Copy) []frame.Copy {
	has := map[uint32][]frame.Sum{}
	for _, c := range m.Bundles {
		for _, f := range c.Copies {
			has[f.Key.N] = append(has[f.Key.N], f.Sum)
		}
	}
	return slices.DeleteFunc(slices.Clone(copies), func(f frame.Copy) bool {
		return slices.Contains(has[f.Key.N], f.Sum)
	})
}

// ToAdd picks all the copies of those frames whose contents no one bundle has together.
func (m Manifest) ToAdd(copies []frame.Copy) []frame.Copy {
	byFrame := map[uint32][]frame.Copy{}
	for _, f := range copies {
		byFrame[f.Key.N] = append(byFrame[f.Key.N], f)
	}
	var together frame.Set
	for _, c := range m.Bundles {
		var namesakes []frame.Copy
		for n := range c.Frames().All() {
			namesakes = append(namesakes, byFrame[n]...)
		}
		apart := Contents{Copies: Manifest{[]Contents{c}}.Lacking(namesakes)}
		together = together.Union(c.Frames().Minus(apart.Frames()))
	}
	return slices.DeleteFunc(slices.Clone(copies), func(f frame.Copy) bool { return together.Has(f.Key.N) })
}

// Restores reports whether a restore would take the bundles for all of a stream, in the run as it is now.
func (m Manifest) Restores(run Run, stream string) bool {
	var all Collection
	all.Add(Index{Run: run})
	for _, c := range m.Bundles {
		x := Index{Run: c.Run, Stream: c.Stream, From: c.From, To: c.To, Lost: c.Lost}
		for _, f := range c.Copies {
			x.Members = append(x.Members, Member{Frame: f.Key.N})
		}
		all.Add(x)
	}
	return all.Lacks(stream).Empty()
}

func (m Manifest) encode() []byte { return assert.Must(manifestEncoding.Marshal(m)) }

// Sum is the checksum by which a manifest is found.
func (m Manifest) Sum() frame.Sum { return frame.SumOf(m.encode()) }

// Copies lists all the bundles' members.
func (m Manifest) Copies() (copies []frame.Copy) {
	for _, c := range m.Bundles {
		copies = append(copies, c.Copies...)
	}
	return copies
}

// Having picks the bundles that have any of some frames.
func (m Manifest) Having(frames frame.Set) Manifest {
	none := func(c Contents) bool { return c.Frames().Intersect(frames).Empty() }
	return Manifest{slices.DeleteFunc(slices.Clone(m.Bundles), none)}
}

// Files lists the bundles' files.
func (m Manifest) Files() (files []File) {
	for _, c := range m.Bundles {
		files = append(files, c.File())
	}
	return files
}

// ReplacedBy is another manifest, with those of this one's bundles that have copies which it lacks.
func (m Manifest) ReplacedBy(next Manifest) Manifest {
	needless := func(c Contents) bool { return len(next.Lacking(c.Copies)) == 0 }
	if len(next.Lacking(m.Copies())) == 0 {
		return next
	}
	return Manifest{append(slices.DeleteFunc(slices.Clone(m.Bundles), needless), next.Bundles...)}
}

// ExtendedBy is the manifest with more bundles. One with no frames is added only if it describes the run or its losses
// otherwise than they do.
func (m Manifest) ExtendedBy(more Manifest) Manifest {
	return Manifest{slices.Concat(m.Bundles, slices.DeleteFunc(slices.Clone(more.Bundles), m.tells))}
}

func (m Manifest) tells(news Contents) bool {
	untold, lost := frame.Span(news.From, news.To), trueLosses(news.Lost)
	for _, c := range m.Bundles {
		if bytes.Equal(assert.Must(json.Marshal(c.Run)), assert.Must(json.Marshal(news.Run))) {
			untold, lost = untold.Minus(frame.Span(c.From, c.To)), lost.Minus(trueLosses(c.Lost))
		}
	}
	return len(news.Copies) == 0 && untold.Union(lost).Empty()
}

// trueLosses is the frames that are lost, and not merely LeftOut.
func trueLosses(losses []Loss) (frames frame.Set) {
	for _, l := range losses {
		if l.Reason != LeftOut {
			frames = frames.Union(frame.Span(l.From, l.To))
		}
	}
	return frames
}

// LostFrames is those that were on record as lost when the bundle was made.
func (x Index) LostFrames() frame.Set { return trueLosses(x.Lost) }

// IndexSender sends a bundle that has no frames, and so needs no store.
func (c Contents) IndexSender() Sender { return senderOf(c.Lay().Parts[0].Text) }

// Of is the contents with only some of their copies. Every other expected frame is listed as LeftOut, or as lost.
func (c Contents) Of(copies []frame.Copy, expected frame.Set) Contents {
	c.Copies = copies
	return c.listing(expected, LeftOut)
}

// listing gives a reason for those of some frames that are neither among the copies nor listed already.
func (c Contents) listing(frames frame.Set, reason string) Contents {
	c.Lost = slices.Clone(c.Lost)
	rest := frames.Minus(c.Frames())
	for _, l := range c.Lost {
		rest = rest.Minus(frame.Span(l.From, l.To))
	}
	for _, r := range rest {
		c.Lost = append(c.Lost, Loss{r, reason})
	}
	slices.SortFunc(c.Lost, func(a, b Loss) int { return cmp.Compare(a.From, b.From) })
	return c
}

// Unknown is the reason that a bundle gives for frames which only a silent buffer could account for when it was made.
const Unknown = "unknown"

// WithUnknown lists as Unknown those of some frames that are in the contents' range, and that they do not account for.
func (c Contents) WithUnknown(frames frame.Set) Contents {
	return c.listing(frames.Intersect(frame.Span(c.From, c.To)), Unknown)
}

func manifestPath(stream frame.Series, sum frame.Sum) string {
	return fmt.Sprintf("%s%d/%s.%s.cbor", manifests, stream.Run, stream.Stream, sum)
}

// IsManifest is false for a bundle.
func (f File) IsManifest() bool { return strings.HasPrefix(f.Path, manifests) }

func fileOf(path string, data []byte) File {
	return File{path, int64(len(data)), frame.FormatAdler(adler32.Checksum(data))}
}

func senderOf(data []byte) Sender {
	return func(ctx context.Context, u Upload) (Sent, error) {
		return u.Do(ctx, bodyOf(data[u.Offset:][:u.Size]))
	}
}

// File says where a stream's manifest belongs in an archive, and how it is sent.
func (m Manifest) File(stream frame.Series) (File, Sender) {
	data := m.encode()
	return fileOf(manifestPath(stream, frame.SumOf(data)), data), senderOf(data)
}

// Manifest reads one. It may be ErrStaging. One that was staged stays pinned until its run is abandoned.
func (a *Archive) Manifest(ctx context.Context, stream frame.Series, sum frame.Sum) (m Manifest, _ error) {
	f := File{Path: manifestPath(stream, sum)}
	online, err := a.stage(ctx, []File{f})
	if len(online) > 0 {
		m, err = a.ReadManifest(ctx, stream, sum)
	}
	if IsLost(err) {
		err = ErrNoManifest
	}
	if err != nil {
		return m, fmt.Errorf("%s: %w", f.Path, err)
	}
	return m, nil
}

// ReadManifest reads one that is on disk.
func (a *Archive) ReadManifest(ctx context.Context, stream frame.Series, sum frame.Sum) (m Manifest, _ error) {
	access, err := a.ReadAccess(ctx, File{Path: manifestPath(stream, sum)})
	if err != nil {
		return m, err
	}
	resp, err := access.request(a.http, http.MethodGet).ask(ctx)
	if errors.Is(err, errAbsent) {
		return m, ErrNoManifest
	} else if err != nil {
		return m, err
	}
	defer resp.Body.Close()
	data, err := io.ReadAll(io.LimitReader(resp.Body, maxManifest))
	if err != nil {
		return m, err
	}
	if frame.SumOf(data) != sum {
		return m, ErrNoManifest
	}
	err = cbor.Unmarshal(data, &m)
	return m, err
}
