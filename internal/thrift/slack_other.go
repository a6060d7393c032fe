//go:build !linux

package thrift

func setSlack() {}
