package local

import "syscall"

// nodeAttributes keeps a terminal's Ctrl-C from the node, so that nodes stop in
// order, and has the kernel end the node if its parent is killed outright.
func nodeAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
