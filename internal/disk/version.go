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

// checkFormat refuses another format. It goes by the first intact header: in the log, or failing that in a data file.
func checkFormat(fs filesystem) error {
	version, err := formatOf(fs, logName, 0)
	if version == 0 && err == nil {
		var files []uint64
		files, err = listData(fs)
		for i := 0; i < len(files) && version == 0 && err == nil; i++ {
			version, err = formatOf(fs, dataName(files[i]), files[i])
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

// formatOf gives the format of a file, or 0 if it is absent or has no intact header.
func formatOf(fs filesystem, name string, id uint64) (version int, err error) {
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
	data, _, err := readAround(f, from.offset, min(size, from.offset+maxSegment))
	for at := 0; at+headerSize <= len(data); at++ {
		header := data[at : at+headerSize]
		if string(header[:len(magicPrefix)]) != magicPrefix || binary.LittleEndian.Uint64(header[16:]) != from.plus(int64(at)).checksum(header) {
			continue
		}
		if tag := header[len(magicPrefix)]; tag != firstFormatTag {
			return int(tag), nil
		}
		return 1, nil
	}
	return 0, err
}
