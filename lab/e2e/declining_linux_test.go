package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Bugs 3323, 3601 and 3603.
func TestABufferWithAFullDiskRelaysWhileAStoreAnswers(t *testing.T) {
	u := newUser(t, leanShape())
	buffer := u.Config.Select("", cluster.Buffer)[0]
	must(0, u.Kill(buffer.Name))
	if err := unix.Mount("none", buffer.Dir, "tmpfs", 0, "size=64m,mode=755"); err != nil {
		t.Skipf("cannot mount a tmpfs: %v", err)
	}
	t.Cleanup(func() { _ = u.Kill(buffer.Name); _ = unix.Unmount(buffer.Dir, unix.MNT_DETACH) })
	must(0, u.StartNode(buffer.Name))
	must(0, u.WaitReady(t.Context(), buffer.Name))
	if err := os.WriteFile(filepath.Join(buffer.Dir, "filler"), make([]byte, 64*frame.MiB), 0o600); err == nil {
		t.Fatal("the disk is not full")
	}
	u.eventually(0, "status", "There is almost no room on the disk of "+buffer.Name) // bug 3482

	o, key, data := u.outsider(), frame.Key{Run: 1, Stream: "s000"}, noise(3*frame.MiB)
	url := "https://" + buffer.Addr + "/v1/" + key.String() + "?elsewhere=true"
	until(t, func() error {
		if status, answer := o.ask(http.MethodPut, url, data); status/100 != 2 {
			return fmt.Errorf("beside sound sites, a frame is answered %d: %s", status, answer)
		}
		return nil
	})

	u.each("", cluster.Store, u.Kill)
	key.N++
	go o.ask(http.MethodPut, "https://"+buffer.Addr+"/v1/"+key.String()+"?wait=1h", data) // until the buffer is killed
	u.eventually(0, "status", "Senders are waiting for room")
	key.N++
	o.offerAt(buffer, key, "?elsewhere=true&wait=1h", data, http.StatusInsufficientStorage)
}
