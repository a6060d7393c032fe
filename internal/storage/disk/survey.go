package disk

import (
	"errors"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// maxSurveyed bounds the files that a Survey remembers. They hold 1.6 TB.
const maxSurveyed = 100_000

// A Survey rereads small copies by the chunk of their file. They lie in the order of their coming, so a stream's
// next one is far away, and reading it alone would cost a seek. The records in a chunk are checked against their
// trailers, which needs no index. A Survey only vouches for copies: one that it cannot vouch for must be Reread.
//
// It remembers what it has read, so it is for one pass over the disk, and one goroutine.
type Survey struct {
	volume *Volume
	files  map[uint64]surveyed
}

// surveyed is the chunks of a file that have been read, and the bytes of the sound records that begin in them.
type surveyed struct{ chunks, sound frame.Set }

// A Located is a copy, and where it lies.
type Located struct {
	frame.Copy
	at extent
}

// NewSurvey begins a pass over the volume.
func (v *Volume) NewSurvey() *Survey { return &Survey{v, map[uint64]surveyed{}} }

// Select is Volume.Select.
func (s *Survey) Select(series frame.Series, frames frame.Set) ([]Located, error) {
	all, err := call(s.volume, func() (all []Located, _ error) {
		add := func(e entry) { all = append(all, Located{e.copy(series), e.At}) }
		err := s.volume.disk.eachEntry(series, frames, add)
		return all, err
	}, nil)
	if errors.Is(err, ErrOutOfService) {
		return nil, nil
	}
	return all, err
}

// Packed reports whether the copy shares its chunk with others.
func (c Located) Packed() bool { return !direct(c.Size) && c.at.File != 0 && c.at.end() <= maxSegment }

func (c Located) chunk() uint32 { return uint32(c.at.Offset / chunkSize) }

func (e extent) bytes() frame.Range { return frame.Range{From: uint32(e.Offset), To: uint32(e.end())} }

// HasRead reports whether the copy is packed, and its chunk has been read.
func (s *Survey) HasRead(c Located) bool {
	return c.Packed() && s.files[c.at.File].chunks.Has(c.chunk())
}

// Vouches reports whether the copy has been read from the device, and was sound.
func (s *Survey) Vouches(c Located) bool {
	return c.Packed() && frame.Set{c.at.bytes()}.Minus(s.files[c.at.File].sound).Empty()
}

// Read reads the chunk of a packed copy, and returns the size of all the copies that it has found sound.
func (s *Survey) Read(c Located) (size int64) {
	if len(s.files) >= maxSurveyed {
		clear(s.files)
	}
	from := place{c.at.File, int64(c.chunk()) * chunkSize}
	puts, _ := call(s.volume, func() ([]change, error) { return s.volume.disk.recordsNear(from), nil }, nil)
	var sound frame.Set
	for _, put := range puts {
		if at := put.Entry.At; from.offset <= at.Offset && at.Offset < from.offset+chunkSize {
			sound, size = frame.Extend(sound, at.bytes()), size+put.Entry.Size
		}
	}
	known := s.files[from.file]
	s.files[from.file] = surveyed{known.chunks.With(c.chunk()), known.sound.Union(sound)}
	return size
}

// recordsNear is records, for as much as the device gives of a chunk and of the small record that may end beyond it.
func (d *Disk) recordsNear(from place) []change {
	f, err := d.fs.Open(dataName(from.file), true)
	if err != nil {
		return nil
	}
	defer f.Close()
	data := makeAligned(chunkSize + blockSize + slack)
	n, _ := f.ReadAt(data, from.offset)
	return d.secret.records(data[:max(n, 0)], from)
}
