package wakeups

/*
#include <signal.h>
#include <sys/prctl.h>

static unsigned long wanted;

static void set_own_slack(int signal) { prctl(PR_SET_TIMERSLACK, wanted, 0, 0, 0); }

// It returns the signal that makes a thread take the slack, or 0.
static int slack_on_signal(unsigned long nanoseconds) {
	struct sigaction action = {.sa_handler = set_own_slack, .sa_flags = SA_ONSTACK | SA_RESTART};
	wanted = nanoseconds;
	return sigaction(SIGRTMAX - 1, &action, 0) == 0 ? SIGRTMAX - 1 : 0;
}
*/
import "C"

import (
	"os"
	"strconv"
	"syscall"
)

// SetSlack gives every thread the slack, which new ones inherit. If it fails, the process only costs more.
//
// With cgo Go has no AllThreadsSyscall, and only a privileged thread may set another's slack. So each gets a signal.
func SetSlack() {
	signal := syscall.Signal(C.slack_on_signal(C.ulong(slack)))
	told := map[string]bool{}
	for before := -1; before < len(told); { // a thread may start another before it has been told
		before = len(told)
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			if id, _ := strconv.Atoi(thread.Name()); !told[thread.Name()] {
				told[thread.Name()] = true
				_ = syscall.Tgkill(os.Getpid(), id, signal) // it may have ended
			}
		}
	}
}
