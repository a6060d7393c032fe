// Package statefile has what a cluster's small files share: JSON and a checksum
// that a person can read past, and a way to make a new name durable.
package statefile

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"

	"github.com/halcyon-daq/butterfly/internal/assert"
)

// WithChecksum adds to some lines a last one with their CRC-32, so that damage cannot pass for other contents.
func WithChecksum(lines string) string {
	return fmt.Sprintf("%scrc32 %08x\n", lines, crc32.ChecksumIEEE([]byte(lines)))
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
