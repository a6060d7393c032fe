package disk

import (
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// Bug 5011.
func TestAFilesystemWithoutInodesHasNoRoom(t *testing.T) {
	dir := t.TempDir()
	if err := unix.Mount("none", dir, "tmpfs", 0, "size=100m,nr_inodes=10"); err != nil {
		t.Skipf("cannot mount a tmpfs: %v", err)
	}
	t.Cleanup(func() { must(t, unix.Unmount(dir, unix.MNT_DETACH)) })
	root, err := os.OpenRoot(dir)
	must(t, err)
	defer root.Close()
	if free, err := (osFS{root}).Free(); free == 0 || err != nil {
		t.Fatalf("the empty filesystem has %d bytes free: %v", free, err)
	}
	for n := 0; err == nil; n++ {
		err = root.WriteFile(fmt.Sprint(n), nil, 0o600)
	}
	if free, err := (osFS{root}).Free(); free != 0 || err != nil {
		t.Errorf("%d bytes are called free: %v", free, err)
	}
}
