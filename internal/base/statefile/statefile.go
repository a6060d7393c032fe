// Package statefile has what a cluster's small files share: JSON and a checksum
// that a person can read past, and a way to make a new name durable.
package statefile

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
)

// WithChecksum adds to some lines a last one with their CRC-32, so that damage cannot pass for other contents.
func WithChecksum(lines string) string {
	return fmt.Sprintf("%scrc32 %08x\n", lines, crc32.ChecksumIEEE([]byte(lines)))
}

// OpenDir opens a node's data directory, and makes it if need be. All that the node keeps
// there goes through the result, since the path may later lead to another filesystem.
func OpenDir(path string) (*os.Root, error) {
	if err := errors.Join(os.MkdirAll(path, 0o755), SyncDir(filepath.Dir(path))); err != nil {
		return nil, err
	}
	return os.OpenRoot(path)
}

// Write durably replaces a file in a directory.
func Write(dir *os.Root, name, text string) error {
	if err := renameio.WriteFile(name, []byte(text), 0o644, renameio.WithRoot(dir)); err != nil {
		return err
	}
	f, err := dir.Open(".")
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// SyncDir makes the names in a directory durable, as after a file has been renamed into it.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// JSON is a value of numbers and strings, as a file that people can read.
func JSON(v any) []byte { return append(assert.Must(json.MarshalIndent(v, "", "  ")), '\n') }
