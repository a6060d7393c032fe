//go:build !linux

package floor

import (
	"errors"
	"os"
)

func createDirect(string, int64) (*os.File, error) {
	return nil, errors.New("the floor needs Linux's direct writes")
}

func syncData(file *os.File) error { return file.Sync() }

func preferHugePages([]byte) {}
