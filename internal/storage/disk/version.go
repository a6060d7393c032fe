package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
)

// ErrFormat means that a directory was written in a format that this program does not read.
var ErrFormat = errors.New("unknown disk format")

// firstFormatTag stands in an envelope's header where later formats have their number.
const firstFormatTag = 'y'

func formatError(version int) error {
	return fmt.Errorf("%w: the files are in format %d, and this program reads only format %d; nothing was changed. "+
		"Use the build that wrote them, or give this node another directory", ErrFormat, version, formatVersion)
}

// checkFormat refuses another format. It goes by the start of the log or of a secret's file. Only if those are all
// lost does it search the log and the data files for a header of an older format, which a user could have imitated.
func checkFormat(fs filesystem) error {
	var version int
	var err error
	look := func(name string, id uint64, length int64) {
		if version == 0 && err == nil {
			version, err = formatOf(fs, name, id, length)
		}
	}
	for _, name := range append([]string{logName}, secretNames...) {
		look(name, 0, headerSize)
	}
	look(logName, 0, maxSegment)
	if version == 0 && err == nil {
		var files []uint64
		files, err = listData(fs)
		for _, id := range files {
			look(dataName(id), id, maxSegment)
		}
	}
	if version != 0 && version != formatVersion {
		return formatError(version)
	}
	if errors.Is(err, os.ErrNotExist) { // a new disk
		return nil
	}
	return err
}

// formatOf gives the format of a file, or 0 if it is absent or has no plain header within some length.
func formatOf(fs filesystem, name string, id uint64, length int64) (version int, err error) {
	f, err := fs.Open(name, false)
	if errors.Is(err, os.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return 0, err
	}
	from := place{file: id}
	if id != 0 && size > maxSegment {
		from.offset = longFileTail(size)
	}
	data, _, err := readAround(f, from.offset, min(size, from.offset+length))
	for at := 0; at+headerSize <= len(data); at++ {
		header := data[at : at+headerSize]
		if string(header[:len(magicPrefix)]) != magicPrefix || binary.LittleEndian.Uint64(header[16:]) != from.plus(int64(at)).plainChecksum(header) {
			continue
		}
		if tag := header[len(magicPrefix)]; tag != firstFormatTag {
			return int(tag), nil
		}
		return 1, nil
	}
	return 0, err
}
