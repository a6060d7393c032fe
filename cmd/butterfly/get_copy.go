package main

import (
	"io"
	"os"
)

// copyPiece is how much is written in one call. A read gives only one TLS record, of 16 KiB.
const copyPiece = 1 << 20

// copyAhead is io.Copy that reads the next piece while it writes the last.
func copyAhead(w io.Writer, r io.Reader, expected int64) error {
	size := min(max(expected, 0)+1, copyPiece)
	piece, other := make([]byte, size), []byte(nil)
	written := make(chan error, 1)
	written <- nil
	for {
		n, err := readPiece(piece, r)
		if err := <-written; err != nil {
			return err
		}
		if err != nil {
			_, failure := w.Write(piece[:n])
			if err == io.EOF { //nolint:errorlint // a broken connection's error may wrap it
				return failure
			}
			return err
		}
		go func(piece []byte) {
			_, err := w.Write(piece)
			written <- err
		}(piece)
		if other == nil {
			other = make([]byte, size)
		}
		piece, other = other, piece
	}
}

// readPiece is io.ReadFull that passes every error on as it is, also one that comes with the last byte.
func readPiece(piece []byte, r io.Reader) (n int, err error) {
	for n < len(piece) && err == nil {
		var more int
		more, err = r.Read(piece[n:])
		n += more
	}
	return n, err
}

// A syncedLater is a file whose disk begins on each large write at once, so that the sync has little left to wait for.
type syncedLater struct{ file *os.File }

func (s syncedLater) Write(piece []byte) (int, error) {
	n, err := s.file.Write(piece)
	if n >= copyPiece {
		beginWriteback(s.file)
	}
	return n, err
}
