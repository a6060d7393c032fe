package main

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"testing"
	"testing/iotest"
)

func TestACopyHasEveryByteAndEveryError(t *testing.T) {
	broken := fmt.Errorf("the connection broke: %w", io.EOF)
	for _, size := range []int64{0, 1, copyPiece - 1, copyPiece, 2 * copyPiece, 3*copyPiece + 7} {
		data := make([]byte, size)
		rand.Read(data)
		for end, want := range map[error]error{io.EOF: nil, broken: broken} {
			var copied bytes.Buffer
			err := copyAhead(&copied, iotest.DataErrReader(&endsWith{bytes.NewReader(data), end}), size)
			if !errors.Is(err, want) || !bytes.Equal(copied.Bytes(), data) {
				t.Errorf("%d bytes and %v gave %d bytes and %v", size, end, copied.Len(), err)
			}
		}
		if err := copyAhead((*os.File)(nil), bytes.NewReader(data), size); err == nil {
			t.Errorf("%d bytes could not be written, and that was no error", size)
		}
	}
}

type endsWith struct {
	*bytes.Reader
	end error
}

func (e *endsWith) Read(p []byte) (int, error) {
	if e.Len() == 0 {
		return 0, e.end
	}
	return e.Reader.Read(p)
}
