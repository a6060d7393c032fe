//go:build !linux

package local

import "syscall"

// nodeAttributes keeps a terminal's Ctrl-C from the node, so that nodes stop in order.
func nodeAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
