//go:build !linux

package handover

import "os"

// File returns one without a name that has a copy of a frame, and is open only for reading.
func File(frame []byte) (*os.File, error) {
	file, err := os.CreateTemp("", "frame")
	if err != nil {
		return nil, err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if _, err := file.Write(frame); err != nil {
		return nil, err
	}
	return os.Open(file.Name())
}
