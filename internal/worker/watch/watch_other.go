//go:build !linux || !(amd64 || arm64)

package watch

import (
	"errors"
	"os"
)

// Submit cannot be done here.
func Submit(int, Extras) error { return errors.ErrUnsupported }

// Serve has nothing to tell here.
func Serve(int, *os.File, func(Event)) {}
