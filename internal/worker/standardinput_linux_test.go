package worker

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/program"
)

func TestAHugeFrameReachesItsProgramFromTheScratchDisk(t *testing.T) {
	const size = hugeFrame + 5
	noise := func() io.Reader { return io.LimitReader(rand.NewChaCha8([32]byte{}), size) }
	sum := md5.New()
	assert.Must(io.Copy(sum, noise()))
	python := served(t, "import hashlib", `lambda task: hashlib.md5(task.data).hexdigest().encode()`)
	resident, shared, piped := python, python, script("md5sum")
	resident.Resident, shared.Shared, piped.Stdin = true, true, cluster.StdinPipe
	for name, spec := range map[string]cluster.Program{
		"by its path": script("md5sum /dev/stdin"), "piped": piped, "resident": resident, "shared": shared,
	} {
		t.Run(name, func(t *testing.T) {
			p := allowing(t, spec).programs
			task := &task{Frame: program.Frame{Attempt: "a", Size: size}}
			assert.Must(0, p.makeDirs("p", task, false))
			defer p.removeDirs(task)
			task.memory = assert.Must(p.holdFrame(task, noise(), size))
			defer task.memory.Release()
			place, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", task.memory.File().Fd()))
			if !strings.HasPrefix(place, p.scratch.dir) {
				t.Errorf("it is at %q, and not on the scratch disk", place)
			}
			output, err := p.run(t.Context(), "p", task)
			if !strings.HasPrefix(string(output), fmt.Sprintf("%x", sum.Sum(nil))) {
				t.Errorf("got %q and %v", output, err)
			}
		})
	}
}

func TestAFrameLeavesTheScratchDiskToATaskThatLackedRoom(t *testing.T) {
	b := newBench(t, script("true"), t.TempDir())
	scratch := b.programs.scratch
	disk := assert.Must(scratch.measure())
	if scratch.hasRoomForFrame(disk.blocks*disk.blockSize/2+1) || !scratch.hasRoomForFrame(1) {
		t.Error("a frame may take half of the free room, and no more")
	}
	if b.clear(&task{frameOnDisk: true, lackedRoom: true}); scratch.hasRoomForFrame(1) {
		t.Error("the task's next attempt would lack room too")
	}
}

// BenchmarkHandOver is the time from a frame's first byte in the worker until its program has read it and answered.
func BenchmarkHandOver(b *testing.B) {
	resident := served(b, "", `lambda task: b""`)
	resident.Resident = true
	for name, spec := range map[string]cluster.Program{"once": script("dd of=/dev/null bs=1M"), "resident": resident} {
		for _, size := range []int64{50_000_000, hugeFrame - 1, hugeFrame} {
			b.Run(fmt.Sprint(name, "/", size), func(b *testing.B) {
				p, frame := allowing(b, spec).programs, bytes.Repeat([]byte{1}, int(size))
				b.SetBytes(size)
				for b.Loop() {
					task := &task{Frame: program.Frame{Attempt: "a", Size: size}}
					assert.Must(0, p.makeDirs("p", task, false))
					task.memory = assert.Must(p.holdFrame(task, bytes.NewReader(frame), size))
					task.Data = task.memory.Bytes
					assert.Must(p.run(b.Context(), "p", task))
					task.memory.Release()
					p.removeDirs(task)
				}
			})
		}
	}
}
