package program

import (
	"io"
	"os"
	"strings"
	"unsafe"
)

// readData reads a frame into memory of its own, which the function may keep. The collector uses that again once
// nothing refers to it. To clear it first, and to fault it in by small pages, would cost almost as much as the read.
func readData(in io.Reader, size int64) ([]byte, error) {
	if size == 0 {
		return []byte{}, nil
	}
	var uncleared strings.Builder // no other part of the standard library allocates without clearing
	uncleared.Grow(int(size))
	uncleared.WriteByte(0)
	data := unsafe.Slice(unsafe.StringData(uncleared.String()), size)
	adviseHugePages(data)
	if _, err := io.ReadFull(in, data); err != nil {
		return nil, io.ErrUnexpectedEOF
	}
	return data, nil
}

// readToEnd is io.ReadAll, with one copy if the input is a file.
func readToEnd(in io.Reader) ([]byte, error) {
	file, ok := in.(*os.File)
	if !ok {
		return io.ReadAll(in)
	}
	info, err := file.Stat()
	position, seekErr := file.Seek(0, io.SeekCurrent)
	if err != nil || seekErr != nil || !info.Mode().IsRegular() || info.Size() <= position {
		return io.ReadAll(in)
	}
	return readData(in, info.Size()-position)
}
