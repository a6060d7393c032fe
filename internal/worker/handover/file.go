package handover

import (
	"errors"
	"io"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// fileTime is that of every frame's file, in seconds. gzip puts it into its output, and refuses zero.
const fileTime = 1e9

// piece is so little that it is still in the processor's cache when it is hashed and copied.
const piece = 256 << 10

var pieces = sync.Pool{New: func() any { return new([piece]byte) }}

// Copy writes `size` bytes to a file in large calls, and allocates nothing for them.
func Copy(to *os.File, from io.Reader, size int64) error {
	memory := pieces.Get().(*[piece]byte)
	defer pieces.Put(memory)
	for ; size > 0; size -= piece {
		n, err := io.ReadFull(from, memory[:min(size, piece)])
		if err == nil {
			_, err = to.Write(memory[:n])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ReadToFile puts a frame in a new file without a name, which is on the disk of dir, or in memory if that is empty.
// No file is used for a second frame, since a program could keep its descriptor or its pages.
func ReadToFile(dir string, from io.Reader, size int64) (*Buffer, error) {
	var writer, reader *os.File
	var err error
	if dir == "" {
		writer, reader, err = createInMemory()
	} else {
		writer, reader, err = createIn(dir)
	}
	if err != nil {
		return nil, err
	}
	if err = Copy(writer, from, size); err == nil {
		err = unix.Futimes(int(writer.Fd()), []unix.Timeval{{Sec: fileTime}, {Sec: fileTime}})
	}
	if err = errors.Join(err, writer.Close()); err != nil {
		reader.Close()
		return nil, err
	}
	b := &Buffer{file: reader, size: size}
	b.users.Store(1)
	return b, nil
}

// createIn makes a file without a name, and opens it for writing and, apart from that, for reading.
func createIn(dir string) (writer, reader *os.File, err error) {
	if writer, err = os.CreateTemp(dir, "_frame"); err != nil {
		return nil, nil, err
	}
	defer os.Remove(writer.Name())
	if reader, err = os.Open(writer.Name()); err != nil {
		writer.Close()
	}
	return writer, reader, err
}

// File is the one that has the frame, open only for reading. It is nil if the frame is in Bytes. Release closes it.
func (b *Buffer) File() *os.File {
	if b == nil {
		return nil
	}
	return b.file
}
