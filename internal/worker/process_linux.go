package worker

import "syscall"

// ownGroup also has the kernel kill the program if the worker is killed.
func ownGroup() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
