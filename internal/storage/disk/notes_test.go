package disk

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
	"github.com/halcyon-daq/butterfly/internal/storage/disk/vfs"
	"github.com/halcyon-daq/butterfly/lab/memfs"
)

const scaledMB = 1e6 / 20

// A steadyFS takes as long to sync a file as 150 MB/s need for what was written to it.
type steadyFS struct{ vfs.FS }

type steadyFile struct {
	vfs.File
	dirty *atomic.Int64
}

func (fs steadyFS) Create(name string, direct bool) (vfs.File, error) {
	f, err := fs.FS.Create(name, direct)
	return steadyFile{f, new(atomic.Int64)}, err
}

func (f steadyFile) WriteAt(p []byte, offset int64) (int, error) {
	f.dirty.Add(int64(len(p)))
	return f.File.WriteAt(p, offset)
}

func (f steadyFile) Sync() error {
	time.Sleep(time.Duration(f.dirty.Swap(0)) * time.Second / (150 * scaledMB))
	return f.File.Sync()
}

// A sound disk of 150 MB/s gets three keepers' full backups once a minute, beside a frame a second. Sizes and the rate are both a twentieth of the true ones.
func TestBackupsOfTheLedgerHangNoSoundDisk(t *testing.T) {
	// 1 is the control. 54 is what 1,100 runs make whose 64 KiB of parameters are base64.
	for _, megabytes := range []int{1, 54, 100, 200} {
		t.Run(fmt.Sprint(megabytes, " MB"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var left atomic.Int64
				a, err := OpenArray(t.Context(), []string{"a"}, ArrayOptions{
					Open: func(dir string, opt Options) (*Disk, error) {
						opt.FS = steadyFS{newDrive()}
						return Open(dir, opt)
					},
					ServiceChanged: func(c ServiceChange) {
						if c.Left {
							left.Add(1)
						}
					},
				})
				must(t, err)
				defer a.Close()
				m, done := &machine{Array: a, t: t}, make(chan struct{})
				go func() {
					defer close(done)
					for i := range 30 {
						_ = a.PutNotes(map[string][]byte{fmt.Sprint("ledger/keeper-", i%3, "/0"): bytes.Repeat([]byte{byte(i)}, megabytes*scaledMB)})
						time.Sleep(20 * time.Second)
					}
				}()
				var worst time.Duration
				failed := 0
				for n := range uint32(600) {
					began := time.Now()
					if m.put(newCopy(raw.At(n), n, 100, frame.Primary)) != nil {
						failed++
					}
					worst = max(worst, time.Since(began))
					time.Sleep(time.Second)
				}
				<-done
				t.Logf("in ten minutes the disk left service %d times; %d frames failed, and one waited %s", left.Load(), failed, worst)
				if left.Load() > 0 || failed > 0 || worst > timing.PeerSilence {
					t.Fail()
				}
			})
		})
	}
}

func TestALargeNoteOutlastsAFlippedBitAndLeavesNoFileBehind(t *testing.T) {
	fs, note := memfs.New(), bytes.Repeat([]byte{1}, largeNote)
	files := func() []string {
		names, err := fs.List(".")
		must(t, err)
		return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, noteFilePrefix) })
	}
	d := openMem(t, fs, eager, Options{})
	must(t, d.PutNotes(map[string][]byte{"backup": make([]byte, largeNote)}))
	must(t, d.PutNotes(map[string][]byte{"backup": note}))
	if len(files()) != 1 {
		t.Fatalf("one note has the files %v", files())
	}
	fs.Flip(files()[0], largeNote/2)
	fs = fs.Kill()
	d = openMem(t, fs, eager, Options{})
	if notes := d.Notes(); len(notes) != 1 || !bytes.Equal(notes["backup"], note) {
		t.Error("the note is not as it was put")
	}
	if must(t, d.PutNotes(map[string][]byte{"backup": nil})); len(files())+len(d.Notes()) > 0 {
		t.Errorf("a deleted note leaves %v", files())
	}
}
