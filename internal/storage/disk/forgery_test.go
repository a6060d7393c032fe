package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/memfs"
)

// imitation is what anybody can make from the documents: bytes that look like a frame's record, for the first few data files.
func imitation(format byte, size int) []byte {
	c := newCopy(later.At(7), 7, 30, frame.Primary)
	payload := encode(trailer{Copy: c, Blocks: blockSums{}.add(content(c))})
	var data []byte
	for file := range uint64(8) {
		data = append(data, content(c)...)
		header := binary.LittleEndian.AppendUint32(append([]byte(magicPrefix), format), uint32(len(payload)))
		header = binary.LittleEndian.AppendUint64(header, xxh3.Hash(payload))
		placed := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(slices.Clone(header), file), uint64(len(data)))
		data = slices.Concat(data, binary.LittleEndian.AppendUint64(header, xxh3.Hash(placed)), payload)
	}
	return append(data, make([]byte, size-len(data))...)
}

func TestUsersBytesAreNeverTakenForRecords(t *testing.T) {
	t.Parallel()
	for _, format := range []byte{formatVersion, formatVersion + 1} {
		for _, size := range []int{3000, blockSize, 3 * chunkSize} {
			for _, story := range []string{"unfinished", "log lost"} {
				t.Run(fmt.Sprint(format, size, story), func(t *testing.T) {
					fs, m := memfs.New(), newModel()
					w, err := openMem(t, fs, defaultLimits, Options{}).Create(raw.At(0), -1)
					must(t, err)
					defer w.Abort()
					_, err = w.ReadFrom(bytes.NewReader(imitation(format, size)))
					must(t, errors.Join(err, w.wait()))
					if story == "log lost" {
						c, err := w.Commit(frame.Copy{Mark: frame.Primary})
						must(t, err)
						m = m.after(put(c))
						delete(fs.Names, logName)
					}
					expect(t, openMem(t, fs.Kill(), defaultLimits, Options{}), m)
				})
			}
		}
	}
}

// Each Open mends the others, so the three may be lost in turn.
func TestAnyOneFileKeepsTheSecret(t *testing.T) {
	fs, _, m := stocked(t, 100, blockSize)
	clear(m.notes)
	names := append([]string{logName}, secretNames...)
	for _, kept := range slices.Concat(names[1:], names) {
		fs = fs.Kill()
		for _, name := range names {
			if name != kept {
				must(t, overwrite(fs, name, make([]byte, 2*alignment)))
			}
		}
		fs.Flip(kept, 5)
		expect(t, openMem(t, fs, defaultLimits, Options{}), m)
	}
}

func TestDiskWithoutItsOwnSecretIsLeftAlone(t *testing.T) {
	other, _, _ := stocked(t)
	for _, foreign := range []bool{false, true} {
		fs, _, _ := stocked(t, 100)
		if foreign {
			fs.Names[logName] = other.Names[logName]
		} else {
			for _, name := range append([]string{logName}, secretNames...) {
				delete(fs.Names, name)
			}
		}
		fs.Before = func(step, name string) error {
			if step != "syncdir" {
				t.Errorf("%s of %s", step, name)
			}
			return nil
		}
		if _, err := open(fs, Options{}, defaultLimits); err == nil || brokenDisk(err) == foreign {
			t.Errorf("opening gave %v", err)
		}
	}
}
