//go:build !linux

package wire

import (
	"net"
	"time"
)

func preferCongestion(uintptr, string) {}

func acknowledgements(net.Conn) (time.Duration, uint64) { return 0, 0 }

func bytesMoved(net.Conn) uint64 { return 0 }

func bytesReceived(net.Conn) int64 { return 0 }

func kernelRoundTrip(net.Conn) time.Duration { return 0 }
