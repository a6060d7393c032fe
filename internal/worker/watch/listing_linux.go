//go:build amd64 || arm64

package watch

import (
	"encoding/binary"
	"fmt"
	"iter"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// noteListing reports whether a call reads a directory. If the listener has the entries, they are put in the thread's
// memory, and the call only moves the directory's position on.
func (t *tracer) noteListing(n *call) bool {
	if !slices.Contains(listingCalls, uint32(n.number)) {
		return false
	}
	e := Event{Kind: Uses, Thread: n.thread, Use: Lists, Listing: &Listing{Dir: n.descriptor()}}
	e.Path, _ = os.Readlink(n.descriptor()) // the call then fails
	info := describe(n.thread, fmt.Sprint("fdinfo/", int32(n.arguments[0])))
	if _, err := fmt.Sscanf(string(info), "pos: %d", &e.Listing.Position); err != nil {
		return true
	}
	if t.note(e); e.Listing.Rest.Load() == nil {
		return true
	}
	result, next := n.putEntries(*e.Listing.Rest.Load(), e.Listing.Position)
	t.corrections[n.thread] = seekInstead(n.thread, next, result)
	return true
}

// putEntries gives the thread as many as it has room for. It returns the call's result, and the position after them.
func (n *call) putEntries(entries iter.Seq[Entry], position int64) (result, next int64) {
	var records []byte
	next = position
	for entry := range entries {
		record := n.recordOf(entry)
		if len(records)+len(record) <= int(uint32(n.arguments[2])) {
			records, next = append(records, record...), entry.Next
		} else if len(records) == 0 {
			return -int64(unix.EINVAL), position
		} else {
			break
		}
	}
	if len(records) > 0 && !n.write(n.arguments[1], records) {
		return -int64(unix.EFAULT), position
	}
	return int64(len(records)), next
}

// recordOf makes a struct linux_dirent64, or the older one, whose type comes last.
func (n *call) recordOf(e Entry) []byte {
	const head = 18
	record := make([]byte, (head+len(e.Name)+2+7)&^7)
	binary.NativeEndian.PutUint64(record, e.Inode)
	binary.NativeEndian.PutUint64(record[8:], uint64(e.Next))
	binary.NativeEndian.PutUint16(record[16:], uint16(len(record)))
	if n.number == unix.SYS_GETDENTS64 {
		record[head] = e.Type
		copy(record[head+1:], e.Name)
	} else {
		record[len(record)-1] = e.Type
		copy(record[head:], e.Name)
	}
	return record
}
