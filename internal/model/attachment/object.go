package attachment

import (
	"archive/tar"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// The trailer lets an object be taken apart without its result. It is the sizes of the output and of the index, and
// then magic. An output that itself ends in magic always gets an annex, so none is mistaken for one.
const (
	magic       = "butterfly annex 1\x00\x9d\x41\xe6\x0b\x7c\xd2\x58\xa3\x1f\xc4\x86\x3e\xf1\x6a"
	trailerSize = 8 + 8 + int64(len(magic))
)

// A File is one that a program has left in its output directory.
type File struct {
	Name string
	Data []byte
}

// Pack gives the object to store under a key. Its layout is nil if it is just the output.
func Pack(key frame.Key, output []byte, files []File, log []byte) ([]byte, *Layout) {
	if len(files) == 0 && len(log) == 0 && !bytes.HasSuffix(output, []byte(magic)) {
		return output, nil
	}
	main := frame.Describe(key, output)
	l := &Layout{Size: main.Size, Sum: main.Sum, Adler: main.Adler, LogSize: int64(len(log)), Files: len(files)}
	room := len(log) + 8*block
	for _, f := range files {
		room += len(f.Data) + 5*block
	}
	object := bytes.NewBuffer(append(make([]byte, 0, len(output)+room), output...))
	archive := tar.NewWriter(object)
	add := func(name string, data []byte) (offset int64) {
		err := archive.WriteHeader(&tar.Header{Typeflag: tar.TypeReg, Name: name, Size: int64(len(data)), Mode: 0o644})
		offset = int64(object.Len())
		_, unwritten := archive.Write(data)
		assert.That(errors.Join(err, unwritten) == nil, "tar can hold any file", name)
		return offset
	}
	var parts []Part
	for _, f := range files {
		c := frame.Describe(key, f.Data)
		parts = append(parts, Part{f.Name, add("files/"+f.Name, f.Data), c.Size, c.Sum.String(), c.Adler})
	}
	if len(log) > 0 {
		add("log", log)
	}
	if len(files) > 0 {
		index := assert.Must(json.Marshal(parts))
		add("index.json", index)
		l.IndexSize, l.IndexSum = int64(len(index)), key.SumOf(index)
	}
	assert.That(archive.Close() == nil, "every member is whole", key)
	trailer := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(l.Size)), uint64(l.IndexSize))
	object.Write(append(trailer, magic...))
	adler := frame.NewAdler()
	adler.Write(object.Bytes()[l.Size:])
	l.AnnexAdler = adler.Sum32()
	return object.Bytes(), l
}

// PackWithin is Pack, but shortens the log, or leaves it out, so that the object has at most limit bytes.
// It never cuts an output or a file, so the object may be larger even so.
func PackWithin(limit int64, key frame.Key, output []byte, files []File, log []byte) ([]byte, *Layout) {
	object, l := Pack(key, output, files, log)
	excess := int64(len(object)) - limit
	if excess <= 0 || len(log) == 0 {
		return object, l
	}
	room := int(padded(l.LogSize)-padded(excess)) - len(cutMark)
	if room <= 0 {
		return Pack(key, output, files, nil)
	}
	head := room / 4
	return Pack(key, output, files, slices.Concat(log[:head], []byte(cutMark), log[len(log)-(room-head):]))
}

const cutMark = "\n[cut to fit max_output]\n"

// Unpack says how much of an object is its output, and where its files are.
func Unpack(object io.ReaderAt, size int64) (outputSize int64, files []Part, _ error) {
	if size < trailerSize {
		return size, nil, nil
	}
	trailer := make([]byte, trailerSize)
	if _, err := object.ReadAt(trailer, size-trailerSize); err != nil || !bytes.HasSuffix(trailer, []byte(magic)) {
		return size, nil, err
	}
	output := Part{Size: int64(binary.BigEndian.Uint64(trailer))}
	index := Part{Size: int64(binary.BigEndian.Uint64(trailer[8:]))}
	index.Offset = indexOffset(size, index.Size)
	switch {
	case !output.within(size) || !index.within(size) || index.Size > maxIndex:
		return 0, nil, ErrMalformed
	case index.Size == 0:
		return output.Size, nil, nil
	}
	text := make([]byte, index.Size)
	if _, err := object.ReadAt(text, index.Offset); err != nil {
		return 0, nil, err
	}
	files, err := ParseIndex(text, size)
	return output.Size, files, err
}
