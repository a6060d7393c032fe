// Package preempt is what workers and programs agree on about the signals that stop a batch job.
package preempt

import (
	"os"
	"os/signal"
	"syscall"
)

// Signals are those with which batch systems stop a job, or warn it that they will.
var Signals = []os.Signal{
	syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP, syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGXCPU,
}

// Uncatch lets the Signals kill this process, as they do a program in C, until signal.Notify is next called.
//
// A worker holds back the outputs of a program that catches one, and Go's runtime catches them all unasked.
func Uncatch() {
	for _, s := range Signals {
		if !signal.Ignored(s) {
			setDefault(s.(syscall.Signal))
		}
	}
}
