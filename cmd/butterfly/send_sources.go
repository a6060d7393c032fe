package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/halcyon-daq/butterfly/internal/clock"
	"github.com/halcyon-daq/butterfly/internal/frame"
)

// A numbered is a frame that is to be sent.
type numbered struct {
	n    uint32
	data []byte
}

// number counts frames from `next` on.
func number(next uint32, frames iter.Seq2[[]byte, error]) iter.Seq2[numbered, error] {
	return func(yield func(numbered, error) bool) {
		for data, err := range frames {
			if next > frame.MaxN {
				err = fmt.Errorf("there are more frames than numbers: the highest is %d", uint32(frame.MaxN))
			}
			if !yield(numbered{next, data}, err) {
				return
			}
			next++
		}
	}
}

func totalSize(files []string) (total int64, err error) {
	for _, file := range files {
		info, err := os.Stat(file)
		if err != nil {
			return 0, err
		}
		if info.IsDir() {
			return 0, fmt.Errorf("%s is a directory", file)
		}
		total += info.Size()
	}
	return total, nil
}

func readFiles(files []string) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for _, file := range files {
			if !yield(os.ReadFile(file)) {
				return
			}
		}
	}
}

// interruptible lets Ctrl-C end a read of a pipe that has gone quiet.
func interruptible(ctx context.Context, in io.Reader) io.Reader {
	r, w := io.Pipe()
	context.AfterFunc(ctx, func() { w.CloseWithError(context.Cause(ctx)) })
	go func() {
		_, err := io.Copy(w, in)
		w.CloseWithError(err)
	}()
	return r
}

// cut yields frames of the given size. The last may be shorter.
func cut(r io.Reader, size int64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for {
			data, err := io.ReadAll(io.LimitReader(r, size))
			if len(data) == 0 && err == nil || !yield(data, err) {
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
			if err == nil { // the length may be nonsense, so memory is taken only as bytes come
				data, err = io.ReadAll(io.LimitReader(r, int64(length)))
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

// followEvery is how often a directory is listed. Listing also works on network filesystems, where notifications do not.
const followEvery = 250 * time.Millisecond

var (
	unfinishedName = regexp.MustCompile(`^\.|\.(tmp|part)$`)
	extensions     = regexp.MustCompile(`(?i)(\.([a-z]+|h5|hdf5|bz2|lz4))+$`) // the 5 of 12.h5 is no frame's number
	doubtfulEnd    = regexp.MustCompile(`(?i)\.[a-z][a-z0-9]{0,4}$`)          // 12.f32 is frame 12, and so is run7.f12
	lastNumber     = regexp.MustCompile(`(\d+)\D*$`)
)

// A follower remembers what a directory's files were like when it last looked, by frame number.
type follower struct {
	dir        string
	seen, sent map[uint32]fs.FileInfo
}

// followDirectory yields each file once. Numbers come from the files' names, so a command that is run again gives each the same.
func followDirectory(ctx context.Context, dir string) iter.Seq2[numbered, error] {
	return func(yield func(numbered, error) bool) {
		f := follower{dir: dir, sent: map[uint32]fs.FileInfo{}}
		for {
			due, err := f.look()
			for _, n := range due {
				data, err := os.ReadFile(filepath.Join(dir, f.sent[n].Name()))
				if !yield(numbered{n, data}, err) {
					return
				}
			}
			if err == nil && !clock.Sleep(ctx, followEvery) {
				err = context.Cause(ctx)
			}
			if err != nil {
				yield(numbered{}, err)
				return
			}
		}
	}
}

// look lists the frames that are due: those not yet sent whose files have not changed since the last look.
func (f *follower) look() (due []uint32, _ error) {
	entries, err := os.ReadDir(f.dir)
	if err != nil {
		return nil, err
	}
	now := map[uint32]fs.FileInfo{}
	for _, entry := range entries {
		stem := extensions.ReplaceAllString(entry.Name(), "")
		match := lastNumber.FindStringSubmatch(stem)
		if match == nil || entry.IsDir() || unfinishedName.MatchString(entry.Name()) {
			continue
		}
		if end := doubtfulEnd.FindString(stem); end != "" {
			return nil, fmt.Errorf("cannot tell whether the %s of %s is its frame's number or an extension: name the files like run7-000012.raw", end, entry.Name())
		}
		n, err := strconv.ParseUint(match[1], 10, 32)
		if err != nil {
			return nil, fmt.Errorf("%s has a number that is too large for a frame", entry.Name())
		}
		if other := now[uint32(n)]; other != nil {
			return nil, fmt.Errorf("%s and %s would both be frame %d", other.Name(), entry.Name(), n)
		}
		if info, err := os.Stat(filepath.Join(f.dir, entry.Name())); err == nil {
			now[uint32(n)] = info
		} else if !errors.Is(err, fs.ErrNotExist) { // old files may be removed
			return nil, err
		}
	}
	same := func(a, b fs.FileInfo) bool { return a != nil && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime()) }
	for _, n := range slices.Sorted(maps.Keys(now)) {
		switch sent := f.sent[n]; {
		case sent != nil && !same(sent, now[n]):
			return nil, fmt.Errorf("%s has changed since it was sent as frame %d, which cannot be changed: write each file under another name, and rename it when it is whole", now[n].Name(), n)
		case sent == nil && same(f.seen[n], now[n]):
			f.sent[n], due = now[n], append(due, n)
		}
	}
	f.seen = now
	return due, nil
}
