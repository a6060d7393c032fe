package volume

import (
	"errors"
	"fmt"
	"os"
	"os/exec"

	"golang.org/x/sys/unix"
)

const sector = 4096

// newImage makes a sparse file with no name, which goes with its last user.
func newImage(dir string, size int64) (*os.File, error) {
	image, err := os.OpenFile(dir, unix.O_TMPFILE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	if err := image.Truncate(size); err != nil {
		return nil, errors.Join(err, image.Close())
	}
	return image, nil
}

// attach makes a block device of an image. The kernel takes it apart again
// when it is neither open nor mounted.
func attach(image *os.File) (*os.File, error) {
	control, err := os.OpenFile("/dev/loop-control", os.O_RDWR, 0)
	if err != nil {
		return nil, fmt.Errorf("making a loop device (needs /dev/loop-control): %w", err)
	}
	defer control.Close()
	config := unix.LoopConfig{Fd: uint32(image.Fd()), Size: sector}
	config.Info.Flags = unix.LO_FLAGS_AUTOCLEAR | unix.LO_FLAGS_DIRECT_IO
	for {
		n, err := unix.IoctlRetInt(int(control.Fd()), unix.LOOP_CTL_GET_FREE)
		if err != nil {
			return nil, fmt.Errorf("finding a free loop device: %w", err)
		}
		device, err := os.OpenFile(fmt.Sprintf("/dev/loop%d", n), os.O_RDWR, 0)
		if err == nil {
			if err = unix.IoctlLoopConfigure(int(device.Fd()), &config); err == nil {
				return device, nil
			}
			_ = device.Close()
		}
		// These two mean that another program took the device first.
		if !errors.Is(err, unix.EBUSY) && !errors.Is(err, unix.ENXIO) {
			return nil, fmt.Errorf("attaching loop device %d: %w", n, err)
		}
	}
}

// format runs a mkfs program on an image.
func format(image *os.File, program string, args ...string) error {
	cmd := exec.Command(program, append(args, "/proc/self/fd/3")...)
	cmd.ExtraFiles = []*os.File{image}
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, output)
	}
	return nil
}
