package disk

import (
	"bytes"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/memfs"
)

func TestAttributesOutlastTheIndex(t *testing.T) {
	t.Parallel()
	attributes := frame.Attributes(`{"k": "` + strings.Repeat("x", frame.MaxAttributes-9) + `"}`)
	for name, harm := range map[string]func(fs *memfs.FS, emptyLog []byte){
		"nothing is lost":       func(*memfs.FS, []byte) {},
		"the log is lost":       func(fs *memfs.FS, _ []byte) { delete(fs.Names, logName) },
		"the log's end is lost": func(fs *memfs.FS, emptyLog []byte) { rewind(t, fs, emptyLog) },
	} {
		t.Run(name, func(t *testing.T) {
			fs, m := memfs.New(), newModel()
			d := openMem(t, fs, defaultLimits, Options{})
			emptyLog := bytes.Clone(fs.Bytes(logName))
			for n, size := range []int64{0, 300, blockSize, chunkSize + 1} {
				c := newCopy(raw.At(uint32(n)), uint32(n), size, frame.Primary)
				m = play(t, d, m, put(c)) // the same bytes without attributes are another content
				c.Sum, c.Attributes = attributes.Mix(c.Sum), attributes
				m = play(t, d, m, put(c))
			}
			fs = fs.Kill()
			harm(fs, emptyLog)
			d = openMem(t, fs, defaultLimits, Options{})
			expect(t, d, m)
			must(t, d.checkpoint())
			expect(t, openMem(t, fs.Kill(), defaultLimits, Options{}), m)
		})
	}
}

// rewind gives the log an earlier content.
func rewind(t *testing.T, fs *memfs.FS, earlier []byte) {
	f, err := fs.Create(newLogName, false)
	must(t, err)
	_, err = f.WriteAt(earlier, 0)
	must(t, err)
	must(t, fs.Rename(newLogName, logName))
}
