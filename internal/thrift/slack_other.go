//go:build !linux

package thrift

// SetSlack does nothing here.
func SetSlack() {}
