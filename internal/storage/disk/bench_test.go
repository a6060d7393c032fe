package disk_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
)

// mix is mostly small outputs, some medium frames and a few large ones: 0.9 MB on average.
func mix(n int) int {
	switch {
	case n%100 == 0:
		return 50e6
	case n%100 <= 30:
		return 100e3 + n*7919%2400e3
	default:
		return n * 7919 % 8192
	}
}

// BenchmarkLayout writes copies as a store does, and as a buffer does, which
// reads each twice and releases it. Give it a count, such as -benchtime 1000x.
func BenchmarkLayout(b *testing.B) {
	data := make([]byte, 50e6)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for _, load := range []struct {
		name    string
		writers int
		size    func(n int) int
	}{
		{"100B", 256, func(int) int { return 100 }},
		{"4KiB", 64, func(int) int { return 4 << 10 }},
		{"64KiB", 64, func(int) int { return 64 << 10 }},
		{"1MB", 16, func(int) int { return 1e6 }},
		{"50MB", 4, func(int) int { return 50e6 }},
		{"mix", 16, mix},
	} {
		for _, role := range []string{"store", "buffer"} {
			b.Run(load.name+"/"+role, func(b *testing.B) {
				measure(b, load.writers, disk.Options{ReadSoon: role == "buffer"}, func(d *disk.Disk, n int) (int, error) {
					key := frame.Key{Run: 1, Stream: string(rune('a' + n%16)), N: uint32(n / 16)}
					return load.size(n), pass(d, key, data[:load.size(n)], role == "buffer")
				})
			})
		}
	}
}

func pass(d *disk.Disk, key frame.Key, data []byte, release bool) error {
	w, err := d.Create(key, int64(len(data)))
	if err != nil {
		return err
	}
	_, _ = w.ReadFrom(struct{ io.Reader }{bytes.NewReader(data)}) // Commit repeats the error
	c, err := w.Commit(frame.Copy{Closed: time.Now().UnixMilli(), Mark: frame.Primary})
	if err != nil || !release {
		return err
	}
	for range 2 {
		r, err := d.Read(key, c.Sum)
		if err != nil {
			return err
		}
		if _, err := r.WriteTo(io.Discard); errors.Join(err, r.Close()) != nil {
			return err
		}
	}
	c.Mark = frame.Released
	return d.Mark(c)
}

func measure(b *testing.B, writers int, opt disk.Options, each func(d *disk.Disk, n int) (bytes int, err error)) {
	dir := b.TempDir()
	d, err := disk.Open(dir, opt)
	if err != nil {
		b.Fatal(err)
	}
	var next, total atomic.Int64
	var all sync.WaitGroup
	cpu, _ := usage()
	b.ResetTimer()
	for range writers {
		all.Go(func() {
			for n := int(next.Add(1)); n <= b.N && !b.Failed(); n = int(next.Add(1)) {
				size, err := each(d, n)
				if total.Add(int64(size)); err != nil {
					b.Error(err)
				}
			}
		})
	}
	all.Wait()
	err = d.Close()
	b.StopTimer()
	cpuAfter, peak := usage()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "copies/s")
	b.ReportMetric((cpuAfter-cpu).Seconds()/float64(total.Load())*1e9, "cpu-s/GB")
	b.ReportMetric(float64(peak)/1024, "peak-MiB")

	began := time.Now()
	d, openErr := disk.Open(dir, opt)
	if err := errors.Join(err, openErr); err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(time.Since(began).Seconds()*1e3, "reopen-ms")
	_ = d.Close()
}

func usage() (cpu time.Duration, peakKiB int64) {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()), u.Maxrss
}
