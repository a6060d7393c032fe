package main

import (
	"os"

	"golang.org/x/sys/unix"
)

// widenPipe spares a pipe's two ends most of their turns. It fails harmlessly on any other file.
func widenPipe(file *os.File) { _, _ = unix.FcntlInt(file.Fd(), unix.F_SETPIPE_SZ, 1<<20) }
