package main

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
)

// diskWithFrames has three, and gives the data file of the last, and where that frame begins in it.
func diskWithFrames(t *testing.T, size int) (dir, file string, offset int64) {
	dir = t.TempDir()
	d := assert.Must(disk.Open(dir, disk.Options{}))
	var data []byte
	for n := range uint32(3) {
		data = bytes.Repeat([]byte{'a' + byte(n)}, size)
		w := assert.Must(d.Create(frame.Key{Run: 1, Stream: "s", N: n}, int64(size)))
		assert.Must(w.ReadFrom(bytes.NewReader(data)))
		assert.Must(w.Commit(frame.Copy{Mark: frame.Pinned}))
	}
	assert.Must(0, d.Close())
	for name, content := range filesUnder(dir) {
		if at := strings.Index(content, string(data)); at >= 0 {
			file, offset = name, int64(at)
		}
	}
	return dir, file, offset
}

// filesUnder gives each file's content, followed by the time of its last change.
func filesUnder(dir string) map[string]string {
	files := map[string]string{}
	assert.Must(0, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			files[path] = string(assert.Must(os.ReadFile(path))) + info.ModTime().String()
		}
		return err
	}))
	return files
}

func damage(fault, dir, file string, offset int64) error {
	switch fault {
	case "flip":
		f := assert.Must(os.OpenFile(file, os.O_WRONLY, 0))
		assert.Must(f.WriteAt([]byte{1}, offset+10))
		return f.Close()
	case "cut":
		return os.Truncate(file, offset+10)
	case "empty":
		return os.Truncate(file, 0)
	case "remove":
		return os.Remove(file)
	case "unlog":
		return os.Remove(filepath.Join(dir, "log"))
	default: // a node runs, and reads the last frame
		d := assert.Must(disk.Open(dir, disk.Options{}))
		for _, c := range assert.Must(d.Select(frame.Series{Run: 1, Stream: "s"}, frame.SetOf(2))) {
			if r, err := d.Read(c.Key, c.Sum); err == nil {
				_, err = r.WriteTo(new(bytes.Buffer))
				_ = errors.Join(err, r.Close())
			}
		}
		return d.Close()
	}
}

// Bugs 2207 and 2613.
func TestSalvageChangesNothingAndSucceedsOnlyWithEveryFrame(t *testing.T) {
	for faults, frames := range map[string]int{
		"": 3, "unlog": 3, "unlog run": 3, "flip": 2, "cut": 2, "remove": 0, "flip unlog": 2, "cut unlog": 2,
		"flip run": 2, "cut run": 2, "remove run": 0, "flip run unlog run": 2, "flip unlog run": 2, "empty unlog": 0,
	} {
		for _, size := range []int{2000, 1_100_000} {
			dir, file, offset := diskWithFrames(t, size)
			for fault := range strings.FieldsSeq(faults) {
				assert.Must(0, damage(fault, dir, file, offset))
			}
			before, list := filesUnder(dir), new(strings.Builder)
			from := assert.Must(disk.OpenToRead(dir, disk.Options{}))
			err := errors.Join(salvage(from, t.TempDir(), list), from.Close())
			if written := strings.Count(list.String(), "\n"); written < frames || (err == nil) != (frames == 3) {
				t.Errorf("%q, %d bytes: it wrote %d frames, and ended with %v", faults, size, written, err)
			}
			if !maps.Equal(before, filesUnder(dir)) {
				t.Errorf("%q, %d bytes: it wrote to the disk", faults, size)
			}
		}
	}
}
