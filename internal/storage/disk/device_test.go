package disk

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/memfs"
)

// A cachedFS has the right bytes in its page cache, whatever its device gives.
type cachedFS struct{ *misreading }

func (fs cachedFS) Open(name string, direct bool) (file, error) {
	if direct {
		return fs.misreading.Open(name, direct)
	}
	return fs.filesystem.Open(name, direct)
}

// Bug 2004.
func TestThePageCacheDoesNotVouchForASuspect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device, c := &misreading{filesystem: memfs.New()}, newCopy(raw.At(0), 0, 20_000, frame.Primary)
		options := ArrayOptions{Open: Open, Options: Options{FS: cachedFS{device}}}
		a, err := OpenArray(t.Context(), []string{"a"}, options)
		must(t, err)
		defer a.Close()
		play(t, a.volumes[0].disk, newModel(), put(c))
		device.times.Store(1000)
		if _, err := a.Reread(c.Key, c.Sum); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("rereading gave %v", err)
		}
		if time.Sleep(10 * time.Second); a.Holdings()[raw].Has(0) {
			t.Error("a copy that is rotten on the device was taken back")
		}
	})
}
