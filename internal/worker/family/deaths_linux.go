package family

import (
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/preempt"
)

// A shell may ignore the death of a child, as in `reco | gzip`. So the worker keeps a pidfd for each process that
// begins or may be reaped, which tells how that ended even after its parent has reaped it.

// follow keeps a pidfd for a process other than the first. The caller holds mu.
func (f *Family) follow(pid int) {
	if _, known := f.followed[pid]; known || pid == f.first || f.followed == nil {
		return
	}
	if fd, err := unix.PidfdOpen(pid, 0); err == nil {
		f.followed[pid] = fd
	} else if syscall.Kill(pid, 0) != syscall.ESRCH {
		f.stopped = true // how it ends will not be known
	}
}

// noteDeaths takes in how the followed processes have ended. Linux before 6.15 does not say, and then any may have
// been stopped. The caller holds mu.
func (f *Family) noteDeaths() {
	for pid, fd := range f.followed {
		if !hasEnded(fd) {
			continue
		}
		status, known := exitStatus(fd)
		if !known {
			status, known = zombieStatus(pid)
		}
		if !known { // it may have been reaped between the two
			status, known = exitStatus(fd)
		}
		f.stopped = f.stopped || !known || slices.Contains(preempt.Signals, os.Signal(Signal(status)))
		if unix.PidfdSendSignal(fd, 0, nil, 0) == unix.ESRCH {
			unix.Close(fd)
			delete(f.followed, pid)
			delete(f.aside, pid)
		}
	}
}

func hasEnded(pidfd int) bool {
	for {
		if n, err := unix.Poll([]unix.PollFd{{Fd: int32(pidfd), Events: unix.POLLIN}}, 0); err != unix.EINTR {
			return n != 0
		}
	}
}

func exitStatus(pidfd int) (_ syscall.WaitStatus, known bool) {
	info := unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}
	err := unix.IoctlPidfdInfo(pidfd, &info)
	return syscall.WaitStatus(info.Exit_code), err == nil && info.Mask&unix.PIDFD_INFO_EXIT != 0
}

// unfollow closes the pidfds, for good.
func (f *Family) unfollow() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, fd := range f.followed {
		unix.Close(fd)
	}
	f.followed = nil
}
