package buffer

import (
	"bytes"
	"io"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
)

func roomyDisk(int64) bool { return true }

func TestUploadsOfUnknownLengthShareALimitOfMemory(t *testing.T) {
	const limit = 4 * headBlock
	budget := newHeadBudget(limit, roomyDisk)
	first, second := head{budget: budget}, head{budget: budget}
	_, _ = first.Write(make([]byte, limit-headBlock))
	for range 2 {
		if n, err := second.Write(make([]byte, limit)); n != limit || err != nil {
			t.Fatalf("the upload was stopped after %d bytes: %v", n, err)
		}
	}
	if !second.dropped || len(second.blocks) > 0 {
		t.Errorf("the second keeps %d blocks", len(second.blocks))
	}
	if _, _ = first.Write(make([]byte, headBlock)); first.dropped {
		t.Error("an upload that fits is not kept")
	}
	first.free()
	if second.free(); len(budget.blocks) != 0 {
		t.Errorf("%d bytes are still counted", len(budget.blocks))
	}
}

// Bug 856. Each upload stalls just before its end, so all are under way at once.
func TestRelayedUploadsOfUnknownLengthWaitForMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 10 * headBlock
		data := bytes.Repeat([]byte("0123456"), headBlock)
		budget, sources := newHeadBudget(limit, roomyDisk), make([]*bytes.Reader, 12)
		end, ending := io.Pipe()
		for i := range sources {
			sources[i] = bytes.NewReader(data)
			go func() {
				u := upload{size: -1, body: io.MultiReader(sources[i], end), adler: frame.NewAdler()}
				u.progress = new(progress)
				read := head{budget: budget}
				defer read.free()
				if got, err := u.readWhole(t.Context(), &read); err != nil || !bytes.Equal(got, data) {
					t.Errorf("an upload gave %d bytes of %d: %v", len(got), len(data), err)
				}
			}()
		}
		synctest.Wait()
		taken := 0
		for _, source := range sources {
			taken += len(data) - source.Len()
		}
		if most := limit + len(data) + len(sources)*headBlock; taken > most {
			t.Errorf("%d bytes are in memory, and at most %d may be", taken, most)
		}
		ending.Close()
		synctest.Wait()
	})
}

// Bug 1102.
func TestAnUploadOfUnknownLengthCanBeRelayedWhileOthersHoldAllMemory(t *testing.T) {
	budget := newHeadBudget(headBlock, func(int64) bool { return false })
	relayed := head{budget: budget, onlyCopy: true, request: t.Context()}
	onItsWayToDisk := head{budget: budget, request: t.Context()}
	for _, h := range []*head{&relayed, &onItsWayToDisk} {
		if _, err := h.Write(make([]byte, headBlock)); err != nil {
			t.Fatal(err)
		}
	}
	if onItsWayToDisk.dropped {
		t.Error("only the disk has its start, so it gets 500 if that fills")
	}
}

func TestAHeadOutlastsTheWriterWhoseMemoryItBorrows(t *testing.T) {
	d := assert.Must(disk.Open(t.TempDir(), disk.Options{}))
	defer d.Close()
	var heads [2]head
	var sent [2][]byte
	for i := range heads {
		sent[i] = bytes.Repeat([]byte{byte(i), 7, 9}, frame.MiB)
		w := assert.Must(d.Create(frame.Key{Run: 1, Stream: "s"}, 4*frame.MiB))
		source := io.Reader(bytes.NewReader(sent[i]))
		if i > 0 { // the first fills each chunk with one read, and the second with many, as a socket does
			source = iotest.HalfReader(source)
		}
		assert.Must(w.ReadFrom(tee{source, &heads[i]}))
		w.Abort()
	}
	for i := range heads {
		copied := heads[i].size
		var got bytes.Buffer
		if heads[i].moveTo(&got); copied > 0 || !bytes.Equal(got.Bytes(), sent[i]) {
			t.Errorf("head %d copied %d bytes, and has %d that may be wrong", i, copied, got.Len())
		}
	}
}

func TestOnlyASenderThatKeepsItsFrameGoesWithoutAHeadWhenMemoryIsShort(t *testing.T) {
	var all heads
	kept := func(size int64, untilCopied bool) (_ bool, end func()) {
		var h head
		end = all.admit(&h, &upload{size: size, untilCopied: untilCopied}, false)
		return !h.dropped, end
	}
	first, endFirst := kept(sharedHeads, true)
	second, _ := kept(1, true)
	plain, endPlain := kept(sharedHeads, false)
	endFirst()
	endPlain()
	if later, _ := kept(sharedHeads, true); !first || second || !plain || !later {
		t.Errorf("heads were kept: first %t, second %t, plain %t, later %t", first, second, plain, later)
	}
}
