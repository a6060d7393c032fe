//go:build !linux

package main

// A writeWatch hears nothing here, so a follower goes by its listings alone.
type writeWatch struct{}

func watchWrites(string) (*writeWatch, error) { return &writeWatch{}, nil }

func (*writeWatch) close() {}

func (*writeWatch) since(_, _ func(name string)) error { return nil }

func openForWriting(string) bool { return false }
