package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A numbered is a frame that is to be sent.
type numbered struct {
	n          uint32
	data       []byte
	file       string // its path, if it is a file
	attributes string // see withAttributes
}

// numberFiles yields files as the frames from `first` on.
func numberFiles(first uint32, files []string) iter.Seq2[numbered, error] {
	return func(yield func(numbered, error) bool) {
		for f, err := range number(first, readFiles(files)) {
			f.file = files[f.n-first]
			if !yield(f, err) {
				return
			}
		}
	}
}

var errNoNumberLeft = fmt.Errorf("there are more frames than numbers: the highest is %d", uint32(frame.MaxN))

// number counts frames from `next` on.
func number(next uint32, frames iter.Seq2[[]byte, error]) iter.Seq2[numbered, error] {
	return func(yield func(numbered, error) bool) {
		for data, err := range frames {
			if next > frame.MaxN {
				err = errNoNumberLeft
			}
			if !yield(numbered{n: next, data: data}, err) {
				return
			}
			next++
		}
	}
}

// totalSize also refuses what has no length, such as a FIFO.
func totalSize(files []string) (total int64, err error) {
	for _, file := range files {
		info, err := statFile(file)
		if err != nil {
			return 0, err
		}
		total += info.Size()
	}
	return total, nil
}

// statFile fails for anything but a regular file, since nothing else shows where its bytes end.
func statFile(path string) (fs.FileInfo, error) {
	switch info, err := os.Stat(path); {
	case err != nil:
		return nil, err
	case info.IsDir():
		return nil, fmt.Errorf("%s is a directory", path)
	case !info.Mode().IsRegular():
		const cure = "write the bytes to a file, and name that"
		return nil, fmt.Errorf("%s has no length, so its end may be its writer's failure: %s", path, cure)
	default:
		return info, nil
	}
}

// readWhole reads a file, unless it is still being written.
func readWhole(path string) ([]byte, error) {
	before, err := statFile(path)
	if err != nil {
		return nil, err
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return data, checkFinished(path, before)
}

// checkFinished fails unless the end of a file that has just been read is its true end.
// Writers are looked for first, so that one which finishes meanwhile shows as a change.
func checkFinished(path string, before fs.FileInfo) error {
	if openForWriting(path) {
		return fmt.Errorf("%s is open for writing, so its end was not sent: run the command again once it is closed", path)
	}
	if after, err := os.Stat(path); err == nil && !unchanged(before, after) {
		return fmt.Errorf("%s is still being written, so its end was not sent", path)
	}
	return nil
}

// readStandardInput yields its records, or else frames of the given size.
func readStandardInput(ctx context.Context, in io.Reader, records bool, size int64) iter.Seq2[[]byte, error] {
	in = untilFinished(in)
	_, isFile := in.(finishedFile)
	r := interruptible{ctx, in}
	if records {
		return readRecords(r)
	}
	return cut(r, size, isFile)
}

// untilFinished is standard input, which ends with an error as soon as it is seen to be a file that is still being written.
func untilFinished(in io.Reader) io.Reader {
	if file, ok := in.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return finishedFile{file, info}
		}
		widenPipe(file)
	}
	return in
}

type finishedFile struct {
	file   *os.File
	before fs.FileInfo
}

// Read checks every read, and not only the last: a writer may have set the file's length first, and what it has not reached reads as zeros.
func (f finishedFile) Read(p []byte) (int, error) {
	n, err := f.file.Read(p)
	if unfinished := checkFinished(f.file.Name(), f.before); unfinished != nil {
		return 0, unfinished
	}
	return n, err
}

func unchanged(before, now fs.FileInfo) bool {
	return before != nil && before.Size() == now.Size() && before.ModTime().Equal(now.ModTime())
}

func readFiles(files []string) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for _, file := range files {
			if !yield(readWhole(file)) {
				return
			}
		}
	}
}

// An interruptible lets Ctrl-C end a read of a pipe that has gone quiet.
type interruptible struct {
	ctx context.Context
	in  io.Reader
}

// Read fills p, so that a frame costs one goroutine and no copy. After an interruption p may still be written to.
func (r interruptible) Read(p []byte) (int, error) {
	if err := context.Cause(r.ctx); err != nil {
		return 0, err
	}
	var n int
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		if n, err = io.ReadFull(r.in, p); errors.Is(err, io.ErrUnexpectedEOF) {
			err = io.EOF
		}
	}()
	select {
	case <-done:
		return n, err
	case <-r.ctx.Done():
		return 0, context.Cause(r.ctx)
	}
}

// readUpTo reads `size` bytes, or fewer if the input ends. The size may be nonsense,
// so beyond that of an ordinary frame, memory is taken only as bytes come.
func readUpTo(r io.Reader, size int64) ([]byte, error) {
	const ordinary = 64 << 20
	data := bytes.NewBuffer(make([]byte, 0, min(size, ordinary)+bytes.MinRead))
	prefault(data.AvailableBuffer()[:data.Cap()])
	_, err := data.ReadFrom(io.LimitReader(r, size))
	return data.Bytes(), err
}

// cut yields frames of the given size. Only a file may end with a shorter one:
// a pipe ends in the same way whether its writer has finished or died, and a frame cannot be put right afterwards.
func cut(r io.Reader, size int64, isFile bool) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for {
			data, err := readUpTo(r, size)
			switch {
			case err != nil || int64(len(data)) == size:
			case len(data) == 0:
				return
			case !isFile:
				const cure = "to send a shorter frame, use a file or --records"
				err = fmt.Errorf("standard input ends after %d of a frame's %d bytes, which were not sent: %s",
					len(data), size, cure)
			}
			if !yield(data, err) || int64(len(data)) < size {
				return
			}
		}
	}
}

// readRecords yields each length-prefixed record once it is whole.
func readRecords(r io.Reader) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for {
			var length uint32
			var data []byte
			err := binary.Read(r, binary.BigEndian, &length)
			if errors.Is(err, io.EOF) {
				return
			}
			if err == nil {
				data, err = readUpTo(r, int64(length))
			}
			if errors.Is(err, io.ErrUnexpectedEOF) || err == nil && int64(len(data)) < int64(length) {
				err = errors.New("standard input ends in the middle of a record, which was not sent")
			}
			if !yield(data, err) {
				return
			}
		}
	}
}
