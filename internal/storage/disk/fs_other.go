//go:build !linux

package disk

import "os"

// Away from Linux a Disk is as durable, but it goes through the page cache,
// keeps no reserve, and frees a segment only when all of it is garbage.

func tune(*os.File, bool)    {}
func preferHugePages([]byte) {}

func (f osFile) syncData() error           { return classify(f.File.Sync()) }
func (f osFile) Allocate(_, _ int64) error { return nil }
func (f osFile) Punch(_, _ int64) error    { return nil }
