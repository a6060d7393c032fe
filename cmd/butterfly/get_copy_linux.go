package main

import (
	"os"

	"golang.org/x/sys/unix"
)

func beginWriteback(file *os.File) {
	_ = unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE) // the sync reports what has failed
}
