// Package statefile has what the small files in a node's data directory share: a
// checksum that a person can read past, and a way to make a new name durable.
package statefile

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"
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
