//go:build !linux

package worker

import "os"

func beingWritten(*os.File) bool { return false }

func unread(*os.File) int { return 0 }

func watchWriters(string) *os.File { return nil }

func wasDeniedPrivileges(int) bool { return false }

func givesLeases(*os.File) bool { return false }
