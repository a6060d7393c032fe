package disk

import "github.com/halcyon-daq/butterfly/internal/model/frame"

// Usage is the bytes of all copies, and the bytes that the filesystem has free.
func (d *Disk) Usage() (used, free int64) {
	free, _ = d.fs.Free()
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.index.used, free
}

// Stat lists every copy under a key.
func (d *Disk) Stat(key frame.Key) ([]frame.Copy, error) {
	return d.Select(key.Series(), frame.SetOf(key.N))
}
