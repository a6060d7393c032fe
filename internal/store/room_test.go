package store

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/storage"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
	"github.com/halcyon-daq/butterfly/lab/memfs"
)

// A smallDrive has room for so many bytes of copies, beside what a disk keeps for its index.
type smallDrive struct {
	*memfs.FS
	size int64
}

func (d smallDrive) Free() (int64, error) { return 12*frame.MiB + d.size - d.Taken("data"), nil }

// storeOn makes as much of a store as keeps outputs. It needs synctest's clock.
func storeOn(t *testing.T, sizes map[string]int64) *store {
	array := assert.Must(disk.OpenArray(t.Context(), slices.Sorted(maps.Keys(sizes)), disk.ArrayOptions{
		Open: func(dir string, options disk.Options) (*disk.Disk, error) {
			options.FS = smallDrive{memfs.New(), sizes[dir]}
			return disk.Open(dir, options)
		},
	}))
	t.Cleanup(array.Close)
	n := &node.Node{Config: cluster.NewLive(&cluster.Config{}), Self: &cluster.Node{Name: "store"}}
	return &store{Node: n, storage: &storage.Host{Disk: array}}
}

// keepOutputs has a pass store outputs of 64 KiB until it is refused.
func (s *store) keepOutputs(pass string) (kept uint32) {
	data := make([]byte, 64<<10)
	for ; ; kept++ {
		output := frame.Describe(frame.Key{Run: 1, Pass: pass, Stream: "s", N: kept}, data)
		output.Mark = frame.Pending
		if time.Sleep(10 * time.Second); s.write(output, bytes.NewReader(data)) != nil {
			return kept
		}
	}
}

func TestOnePassLeavesRoomForOtherLaterPasses(t *testing.T) {
	var greedy, other, prompt uint32
	synctest.Test(t, func(t *testing.T) {
		s := storeOn(t, map[string]int64{"only": 2 * frame.MiB})
		greedy, other, prompt = s.keepOutputs("greedy"), s.keepOutputs("other"), s.keepOutputs(frame.Prompt)
	})
	if greedy == 0 || prompt == 0 {
		t.Fatalf("the first pass stored %d outputs, and the prompt pass then %d", greedy, prompt)
	}
	if other == 0 {
		t.Errorf("one pass stored %d outputs, and the next none", greedy)
	}
}

func TestALaterPassLeavesRoomForFramesOnEachDisk(t *testing.T) {
	const size = 2 * frame.MiB
	var room []int64
	synctest.Test(t, func(t *testing.T) {
		s := storeOn(t, map[string]int64{"a": size, "b": size})
		s.keepOutputs("greedy")
		for _, v := range s.storage.Disk.Volumes() {
			_, free := v.Usage()
			room = append(room, free)
		}
	})
	if float64(slices.Min(room)) < cluster.FrameReserve*size {
		t.Errorf("two disks of %d bytes have %v left", size, room)
	}
}

func TestRoomIsPromisedOnceAndToFramesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := storeOn(t, map[string]int64{"a": 2 * frame.MiB, "b": 2 * frame.MiB})
		promise := func(class link.Class, size int64, want error, what string) (release func()) {
			t.Helper()
			release, err := s.promise(frame.Key{Run: 1, Stream: "s"}, class, size*frame.KiB)
			if !errors.Is(err, want) {
				t.Fatalf("%s got %v, want %v", what, err, want)
			}
			return release
		}
		promise(link.FrameClass, 3000, disk.ErrFull, "a frame that fits no one disk")
		promise(link.BackfillClass, 1500, nil, "the first backfill")
		release := promise(link.BackfillClass, 1500, nil, "the second")
		promise(link.BackfillClass, 1500, disk.ErrFull, "the third")
		release()
		promise(link.BackfillClass, 1500, nil, "the third, once the second was given up")
		promise(link.FrameClass, 1500, nil, "a new frame")
	})
}
