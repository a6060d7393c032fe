//go:build !linux

package worker

import "os"

func beingWritten(*os.File) bool { return false }

func unread(*os.File) int { return 0 }

func blockedOn(*os.File, int) bool { return false }

func watchWriters(string) *os.File { return nil }
