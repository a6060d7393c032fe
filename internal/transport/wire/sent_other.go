//go:build !linux

package wire

import "net"

func awaitKernel(*net.TCPConn) error { return nil }
