// Package vfs is the little that package disk needs of a filesystem. It stands
// alone so that tests and the simulation can bring one that lives in memory.
package vfs

import (
	"errors"
	"io"
)

// ErrFull means that the filesystem has no room. The same call may succeed later.
var ErrFull = errors.New("disk is full")

// An FS is the only way from a Disk to its directory, so that tests can
// break every step. Any call that needs room may fail with ErrFull.
type FS interface {
	// Create and Open give a file for reading and writing. A direct one bypasses
	// the page cache, and takes only aligned offsets, lengths and memory.
	Create(name string, direct bool) (File, error)
	Open(name string, direct bool) (File, error)
	Rename(from, to string) error
	Link(from, to string) error
	Remove(name string) error
	Mkdir(dir string) error
	List(dir string) ([]string, error)
	SyncDir(dir string) error
	Free() (int64, error)
}

// A File is an open file of an FS.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// WriteRun writes several parts, one after the other, as one operation.
	WriteRun(parts [][]byte, offset int64) error
	Size() (int64, error)
	Sync() error
	// Allocate takes room for a range, and Punch gives it back. Both do nothing
	// where the filesystem cannot.
	Allocate(offset, length int64) error
	Punch(offset, length int64) error
}
