// Package attachment is the form in which an attempt's log and files are stored: as a tar file behind its output.
//
//	output | tar: files/NAME ..., log, index.json | trailer
//
// Stores and keepers take the whole for one object, so it is committed, copied, repaired and deleted as one. An output
// with no log and no files has no annex, and is stored as it is. Only readers take an object apart.
package attachment

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

const (
	// MaxLog bounds a log.
	MaxLog = 256 << 10
	// MaxFiles bounds the files of one attempt.
	MaxFiles = 1000

	maxName  = 255
	maxIndex = MaxFiles * (6*maxName + 256) // JSON may take six bytes for one
	block    = 512                          // tar's
)

// ErrMalformed is for an annex that no honest worker makes.
var ErrMalformed = errors.New("the output's log and files are malformed")

// A Part is a range of an object: its output, or a file.
type Part struct {
	Name     string `json:"name"`
	Offset   int64  `json:"offset"`
	Size     int64  `json:"size"`
	Checksum string `json:"sha256_128"`
	Adler    uint32 `json:"adler32"`
}

const addressFormat = "%d-%d-%08x-%32s"

// Address is how a keeper's redirect names the part to a store.
func (p Part) Address() string {
	return fmt.Sprintf(addressFormat, p.Offset, p.Size, p.Adler, p.Checksum)
}

// ParseAddress reads an Address within an object of some size.
func ParseAddress(address string, size int64) (p Part, _ error) {
	if _, err := fmt.Sscanf(address, addressFormat, &p.Offset, &p.Size, &p.Adler, &p.Checksum); err != nil ||
		!p.within(size) {
		return p, ErrMalformed
	}
	return p, nil
}

func (p Part) within(size int64) bool { return p.Offset >= 0 && p.Size >= 0 && p.Size <= size-p.Offset }

// A Layout is what a result says of an object that has an annex. It is the worker's word, so two objects are proven
// to be the same only by their own checksums.
type Layout struct {
	_ struct{} `cbor:",toarray"`
	// Size, Sum and Adler describe the output.
	Size  int64
	Sum   frame.Sum
	Adler uint32
	// AnnexAdler is of all that follows it.
	AnnexAdler uint32
	LogSize    int64
	// The index lists the files with their checksums. Without files there is none.
	Files     int
	IndexSize int64
	IndexSum  frame.Sum
}

// Output describes the output within an object. With a nil layout, that is all of it.
func (l *Layout) Output(object frame.Copy) frame.Copy {
	if l != nil {
		object.Size, object.Sum, object.Adler = l.Size, l.Sum, l.Adler
	}
	return object
}

// IndexOffset is where the index begins, in an object of some size.
func (l *Layout) IndexOffset(size int64) int64 { return indexOffset(size, l.IndexSize) }

func indexOffset(size, indexSize int64) int64 {
	return size - trailerSize - 2*block - padded(indexSize)
}

// LogOffset is where the log begins.
func (l *Layout) LogOffset(size int64) int64 {
	end := l.IndexOffset(size)
	if l.Files > 0 {
		end -= block
	}
	return end - padded(l.LogSize)
}

func padded(size int64) int64 { return size + -size&(block-1) }

// Check refuses a layout that is out of bounds.
func (l *Layout) Check() error {
	if l != nil && (min(l.Size, l.LogSize, l.IndexSize, int64(l.Files)) < 0 ||
		l.LogSize > MaxLog || l.Files > MaxFiles || l.IndexSize > maxIndex) {
		return ErrMalformed
	}
	return nil
}

// Fits reports whether an object of some size can have the layout.
func (l *Layout) Fits(size int64) bool { return l == nil || size > 0 && l.Size <= l.LogOffset(size) }

// CheckName refuses what cannot be a file's name in a directory, a listing and an address alike.
func CheckName(name string) error {
	odd := func(r rune) bool { return r == '/' || unicode.IsControl(r) }
	if name == "" || name == "." || name == ".." || len(name) > maxName ||
		!utf8.ValidString(name) || strings.ContainsFunc(name, odd) {
		return fmt.Errorf("%.80q is not a file's name: use up to %d bytes of UTF-8, with no slash or control character",
			name, maxName)
	}
	return nil
}

// ParseIndex lists the files of an object of some size.
func ParseIndex(index []byte, size int64) (files []Part, _ error) {
	if json.Unmarshal(index, &files) != nil || len(files) > MaxFiles {
		return nil, ErrMalformed
	}
	for _, f := range files {
		if CheckName(f.Name) != nil || !f.within(size) {
			return nil, ErrMalformed
		}
	}
	return files, nil
}
