package main

import (
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// widenPipe spares a pipe's two ends most of their turns. It fails harmlessly on any other file.
func widenPipe(file *os.File) { _, _ = unix.FcntlInt(file.Fd(), unix.F_SETPIPE_SZ, 1<<20) }

// prefault has another processor map a large frame's memory while it is being read. It changes no byte.
func prefault(memory []byte) {
	const step = 1 << 20 // each call holds up any other that maps memory
	if len(memory) > step {
		go func() {
			for part := range slices.Chunk(memory[step:], step) {
				_ = unix.Madvise(part, unix.MADV_POPULATE_WRITE) // or else the read does it
			}
		}()
	}
}
