package volume

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	blkioRoot  = "/sys/fs/cgroup/blkio"
	blkioLimit = "blkio.throttle.write_bps_device"
)

// CanThrottle says why a limit on the rate would fail on this machine, or returns nil.
func CanThrottle() error {
	_, err := limitFiles()
	return err
}

// limitFiles lists where a device's limit must be written: the cgroup that our
// children inherit, and the root, to which the kernel charges its own writeback.
func limitFiles() ([]string, error) {
	cgroups, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return nil, err
	}
	files := []string{filepath.Join(blkioRoot, blkioLimit)}
	for line := range strings.Lines(string(cgroups)) {
		if _, own, ok := strings.Cut(strings.TrimSpace(line), ":blkio:"); ok && own != "/" {
			files = append(files, filepath.Join(blkioRoot, own, blkioLimit))
		}
	}
	for _, file := range files {
		if err := unix.Access(file, unix.W_OK); err != nil {
			return nil, fmt.Errorf("limiting a disk's rate (needs cgroup v1's blkio controller): %s: %w", file, err)
		}
	}
	return files, nil
}

// throttle limits writes to one device, in bytes a second. 0 lifts the limit.
func throttle(device *os.File, rate int64) error {
	files, err := limitFiles()
	if err != nil {
		if rate == 0 {
			return nil // there can be none to lift
		}
		return err
	}
	var stat unix.Stat_t
	if err := unix.Fstat(int(device.Fd()), &stat); err != nil {
		return err
	}
	rule := fmt.Appendf(nil, "%d:%d %d", unix.Major(stat.Rdev), unix.Minor(stat.Rdev), rate)
	for _, file := range files {
		err = errors.Join(err, os.WriteFile(file, rule, 0))
	}
	return err
}
