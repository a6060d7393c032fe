//go:build !linux

package wakeups

// SetSlack does nothing here.
func SetSlack() {}
