package disk

import (
	"errors"
	"fmt"
)

var errLogFull = errors.New("the log cannot grow")

// The log keeps room ahead of its end, for when somebody fills the filesystem.
// New copies may not use it, and notes may not use the last of it: there must
// always be room to log the deletions that make more.
const (
	reserve         = 4 << 20
	deletionReserve = 1 << 20
	reserveStep     = 1 << 20
)

// A logFile is a snapshot of the index and then batches of changes, each in a
// mirrored envelope.
type logFile struct {
	file      file
	secret    secret
	end       int64
	allocated int64
	due       int64 // the end at which to try a checkpoint
	retry     int64 // after a checkpoint failed, the end before which to try no other
}

// makeRoom checks that n bytes can be appended, and leave spare bytes allocated.
func (l *logFile) makeRoom(n, spare int64) error {
	if l.end+n+reserve <= l.allocated {
		return nil
	}
	size := alignUp(l.end + n + reserve + reserveStep)
	err := l.file.Allocate(l.allocated, size-l.allocated)
	if err == nil {
		l.allocated = size
	} else if l.end+n+spare > l.allocated {
		return fmt.Errorf("%w: %w", errLogFull, err)
	}
	return nil
}

// append makes a payload durable. After a failure the end stays where it was:
// the next batch overwrites this one, and so no sync is asked to vouch for
// bytes that an earlier sync failed to write.
func (l *logFile) append(payload []byte) error {
	data := l.secret.appendEnvelope(nil, payload, place{offset: l.end}, mirrored)
	if _, err := l.file.WriteAt(data, l.end); err != nil {
		return err
	}
	if err := l.file.Sync(); err != nil {
		return err
	}
	l.end += int64(len(data))
	return nil
}

func (d *Disk) closeLog() error {
	if d.log == nil {
		return nil
	}
	f := d.log.file
	d.log = nil
	return f.Close()
}
