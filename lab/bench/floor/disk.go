package floor

import (
	"os"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	writeSize = 8 << 20
	blockSize = 4096
)

// A disk appends frames to a file. One half of its memory is filled while the other is written.
type disk struct {
	file    *os.File // nil if nothing is written
	halves  [2][]byte
	filled  int // of the first half
	writing errgroup.Group
}

func newDisk(dir string, reserve int64) (*disk, error) {
	// Mapped memory has the alignment that direct writes need. It goes with the process.
	memory, err := unix.Mmap(-1, 0, 2*writeSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, err
	}
	preferHugePages(memory)
	d := &disk{halves: [2][]byte{memory[:writeSize], memory[writeSize:]}}
	d.writing.SetLimit(1)
	if dir != "" {
		d.file, err = createDirect(dir, reserve)
	}
	return d, err
}

// next is the memory for a frame's next bytes.
func (d *disk) next(size int) []byte {
	if d.file == nil {
		return d.halves[0][:size]
	}
	if full := d.halves[0]; d.filled == len(full) {
		d.writing.Go(func() error { _, err := d.file.Write(full); return err })
		d.halves, d.filled = [2][]byte{d.halves[1], full}, 0
	}
	d.filled += size
	return d.halves[0][d.filled-size : d.filled]
}

// sync makes the frame durable.
func (d *disk) sync() error {
	if err := d.writing.Wait(); err != nil || d.file == nil {
		return err
	}
	if _, err := d.file.Write(d.halves[0][:(d.filled+blockSize-1)/blockSize*blockSize]); err != nil {
		return err
	}
	d.filled = 0
	return syncData(d.file)
}

func (d *disk) close() { _ = d.file.Close() } // all that counts has been synced
