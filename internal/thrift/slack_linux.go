package thrift

import (
	"os"
	"strconv"
	"syscall"
)

// SetSlack gives every thread the slack, which new ones inherit. If it fails, the process only costs more.
func SetSlack() {
	_, _, err := syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(slack), 0)
	if err == 0 {
		return
	}
	// A build with cgo cannot do that. This way takes CAP_SYS_NICE.
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		_ = os.WriteFile("/proc/"+thread.Name()+"/timerslack_ns", strconv.AppendInt(nil, int64(slack), 10), 0)
	}
}
