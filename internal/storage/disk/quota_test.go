package disk

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Bug 5011. Under a quota, the filesystem calls room free that it will not give.
func TestADiskThatRefusesCopiesReportsNoRoomUntilOneFits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(t, "a")
		m.drives["a"].SetFull(true)
		if err := m.put(newCopy(raw.At(0), 0, 1<<20, frame.Primary)); !errors.Is(err, ErrFull) {
			t.Fatalf("the copy got %v", err)
		}
		time.Sleep(time.Minute)
		if _, free := m.Usage(); m.SureRoom() != 0 || free == 0 {
			t.Errorf("%d bytes are reported, of %d that are called free", m.SureRoom(), free)
		}
		m.drives["a"].SetFull(false)
		time.Sleep(time.Second)
		if m.SureRoom() == 0 {
			t.Error("the room that has come back is not reported")
		}
	})
}
