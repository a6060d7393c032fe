//go:build !linux

package wire

import "net"

func preferBBR(uintptr) {}

func bytesMoved(net.Conn) uint64 { return 0 }
