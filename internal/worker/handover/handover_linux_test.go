package handover

import (
	"bytes"
	"crypto/rand"
	"io"
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
)

func inPipeAndSocket(t *testing.T, test func(t *testing.T, from, to *os.File)) {
	from, to, err := os.Pipe()
	assert.Must(0, err)
	t.Run("pipe", func(t *testing.T) { test(t, from, to) })
	ends := assert.Must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0))
	from, to = os.NewFile(uintptr(ends[0]), ""), os.NewFile(uintptr(ends[1]), "")
	t.Run("socket", func(t *testing.T) { test(t, from, to) })
}

func random(p *Pool, size int) *Buffer {
	return assert.Must(p.Read(rand.Reader, int64(size)))
}

func TestFramesArriveWholeInMemoryThatIsUsedAgain(t *testing.T) {
	inPipeAndSocket(t, func(t *testing.T, from, to *os.File) {
		var p Pool
		for _, size := range []int{0, 1, narrow, large - 1, 9<<20 + 1, 5 << 20, 20<<20 - 1} {
			b := random(&p, size)
			d, got := Send(to, []byte("head"), b.Bytes, b), make([]byte, 4+size)
			assert.Must(io.ReadFull(from, got))
			if err := d.Wait(); err != nil || !bytes.Equal(got, append([]byte("head"), b.Bytes...)) {
				t.Fatalf("%d bytes did not arrive: %v", size, err)
			}
			d.Copied()
			b.Release()
		}
		if len(p.free) != 1 {
			t.Errorf("%d regions are kept", len(p.free))
		}
	})
}

func TestAFrameThatIsStillUnreadIsNotOverwritten(t *testing.T) {
	inPipeAndSocket(t, func(t *testing.T, from, to *os.File) {
		var p Pool
		b := random(&p, large)
		d, want, got := Send(to, nil, b.Bytes, b), slices.Clone(b.Bytes), make([]byte, large)
		assert.Must(io.ReadFull(from, got[:large-100]))
		assert.Must(0, d.Wait())
		d.Copied()
		b.Release()
		random(&p, large)
		if assert.Must(io.ReadFull(from, got[large-100:])); !bytes.Equal(got, want) {
			t.Error("its end is that of the next frame")
		}
	})
}

func TestAFrameInAFileArrivesWholeAndLeavesNothing(t *testing.T) {
	inPipeAndSocket(t, func(t *testing.T, from, to *os.File) {
		disk := t.TempDir()
		for _, dir := range []string{"", disk} {
			for _, size := range []int{0, 1, piece, 3<<20 + 1} {
				want, got := random(nil, size).Bytes, make([]byte, 4+size)
				b := assert.Must(ReadToFile(dir, bytes.NewReader(want), int64(size)))
				if _, err := b.File().Write([]byte("x")); err == nil {
					t.Error("its file is open for writing")
				}
				d := Send(to, []byte("head"), nil, b)
				b.Release()
				assert.Must(io.ReadFull(from, got))
				if err := d.Wait(); err != nil || !bytes.Equal(got, append([]byte("head"), want...)) {
					t.Fatalf("%d bytes did not arrive: %v", size, err)
				}
				if _, err := b.File().Stat(); err == nil {
					t.Error("its file is still open")
				}
			}
		}
		if _, err := ReadToFile(disk, bytes.NewReader(make([]byte, piece)), piece+1); err == nil {
			t.Error("a frame that broke off was taken")
		}
		if left := assert.Must(os.ReadDir(disk)); len(left) > 0 {
			t.Errorf("%s is left", left[0].Name())
		}
	})
}

func TestAReaderDoesNotWaitForAFileThatCannotBeRead(t *testing.T) {
	inPipeAndSocket(t, func(t *testing.T, from, to *os.File) {
		b := assert.Must(ReadToFile("", rand.Reader, 100))
		defer b.Release()
		b.size++
		d := Send(to, nil, nil, b)
		if got, _ := io.ReadAll(from); len(got) != 100 || d.Wait() == nil {
			t.Errorf("got %d bytes and %v", len(got), d.Wait())
		}
	})
}
