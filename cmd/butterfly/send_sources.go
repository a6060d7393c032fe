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
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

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

// totalSize also refuses what has no length, such as a FIFO, unless the user vouches for its end.
func totalSize(files []string, vouched bool) (total int64, err error) {
	for _, file := range files {
		info, err := os.Stat(file)
		if err != nil {
			return 0, err
		}
		if info.IsDir() {
			return 0, fmt.Errorf("%s is a directory", file)
		}
		if !info.Mode().IsRegular() && !vouched {
			return 0, fmt.Errorf("%s has no length, so its end may be its writer's failure: to take that for the frame's end, give --short-last", file)
		}
		total += info.Size()
	}
	return total, nil
}

// readWhole reads a file, unless it is still being written. A FIFO has no length, so its end counts only if the user vouches for it.
func readWhole(ctx context.Context, path string, vouched bool) ([]byte, error) {
	before, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if !before.Mode().IsRegular() && !before.IsDir() && !vouched {
		return nil, fmt.Errorf("%s has no length, so its end may be its writer's failure: write the bytes to a file, and name that", path)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if !before.Mode().IsRegular() {
		return data, interrupted(ctx)
	}
	return data, checkFinished(path, before, vouched)
}

// checkFinished fails unless the end of a file that has just been read is its true end. The user may vouch for one that is open for writing.
// Writers are looked for first, so that one which finishes meanwhile shows as a change.
func checkFinished(path string, before fs.FileInfo, vouched bool) error {
	if !vouched && openForWriting(path) {
		return fmt.Errorf("%s is open for writing, so its end was not sent: run the command again once it is closed", path)
	}
	if after, err := os.Stat(path); err == nil && !unchanged(before, after) {
		return fmt.Errorf("%s is still being written, so its end was not sent", path)
	}
	return nil
}

// readStandardInput yields its records, or else frames of the given size.
func readStandardInput(ctx context.Context, in io.Reader, records bool, size int64, vouched bool) iter.Seq2[[]byte, error] {
	r := interruptible{ctx, untilFinished(in, vouched)}
	if records {
		return readRecords(r)
	}
	return cut(ctx, r, size, endingOf(in, vouched))
}

// untilFinished is standard input, which ends with an error as soon as it is seen to be a file that is still being written.
func untilFinished(in io.Reader, vouched bool) io.Reader {
	if file, ok := in.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return finishedFile{file, info, vouched}
		}
		widenPipe(file)
	}
	return in
}

type finishedFile struct {
	file    *os.File
	before  fs.FileInfo
	vouched bool
}

// Read checks every read, and not only the last: a writer may have set the file's length first, and what it has not reached reads as zeros.
func (f finishedFile) Read(p []byte) (int, error) {
	n, err := f.file.Read(p)
	if unfinished := checkFinished(f.file.Name(), f.before, f.vouched); unfinished != nil {
		return 0, unfinished
	}
	return n, err
}

func unchanged(before, now fs.FileInfo) bool {
	return before != nil && before.Size() == now.Size() && before.ModTime().Equal(now.ModTime())
}

// interrupted says whether the end of a pipe came of Ctrl-C. That reaches the whole pipeline, so the writer may be gone a moment before this process hears of it.
func interrupted(ctx context.Context) error {
	const moment = 250 * time.Millisecond
	clock.Sleep(ctx, moment)
	return context.Cause(ctx)
}

func readFiles(ctx context.Context, files []string, vouched bool) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for _, file := range files {
			if !yield(readWhole(ctx, file, vouched)) {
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

// An ending says when the bytes at the end of standard input are a frame, though they are fewer than the frame size.
// A pipe ends in the same way whether its writer has finished or died, and a frame cannot be put right afterwards.
type ending int

const (
	neverShort ending = iota // nobody vouches for them
	shortLast                // the user vouches for it
	endOfFile                // the input is a file, whose length is known
)

func endingOf(in io.Reader, vouched bool) ending {
	if file, ok := in.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return endOfFile
		}
	}
	if vouched {
		return shortLast
	}
	return neverShort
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

// cut yields frames of the given size, and a shorter last one if the ending allows.
func cut(ctx context.Context, r io.Reader, size int64, end ending) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for {
			data, err := readUpTo(r, size)
			switch {
			case err != nil || int64(len(data)) == size:
			case len(data) == 0:
				return
			case end == neverShort:
				err = fmt.Errorf("standard input ends after %d of a frame's %d bytes, which were not sent: if the last frame is meant to be shorter, send again with --short-last", len(data), size)
			case end != endOfFile:
				err = interrupted(ctx)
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

// followEvery is how often a directory is listed. Listing also works on network filesystems, where notifications do not.
const followEvery = 250 * time.Millisecond

var (
	unfinishedName = regexp.MustCompile(`^\.|\.(tmp|part)$`)
	extensions     = regexp.MustCompile(`(?i)(\.([a-z]+|h5|hdf5|bz2|lz4))+$`) // the 5 of 12.h5 is no frame's number
	lastPart       = regexp.MustCompile(`(?i)(\d\.[a-z][^.]*)?(\.[^.]*)$`)
	mixedPart      = regexp.MustCompile(`(?i)[a-z]\d+\D*$|\d[a-z]\D*$`) // a letter touches the last number
	likeExtension  = regexp.MustCompile(`(?i)^\.[a-z].*\d`)
	longNumber     = regexp.MustCompile(`(?i)^\.(.{2,})?\d{4}$`)
	lastNumber     = regexp.MustCompile(`(\d+)\D*$`)
	// A plainNumber is the name's only one, or stands apart, or follows "frame", or is long. No letter follows it.
	plainNumber = regexp.MustCompile(`(?i)(^\D*|[^a-z\d]|frame|\D[a-z]\d{3})\d+([^a-z\d]\D*)?$`)
)

// numberIn gives the frame's number in a file's name, if it has any.
func (f *follower) numberIn(name string) (n uint32, found bool, _ error) {
	stem, digits, form := splitName(name)
	if digits == "" {
		return 0, false, nil
	}
	if !isPlain(stem, digits) && !f.counts[form] || doubtfulEnd(name, stem) != "" {
		const doubt = "cannot tell whether the %s of %s is its frame's number: name the files like run7-000012.raw"
		return 0, false, fmt.Errorf(doubt, digits, name)
	}
	number, err := strconv.ParseUint(digits, 10, 32)
	if err != nil || number > frame.MaxN {
		return 0, false, fmt.Errorf("%s has a number that is too large for a frame", name)
	}
	return uint32(number), true, nil
}

// splitName gives a finished file's name without its extensions, its last number, and its form: all but that number.
func splitName(name string) (stem, digits, form string) {
	stem = extensions.ReplaceAllString(name, "")
	at := lastNumber.FindStringSubmatchIndex(stem)
	if at == nil || unfinishedName.MatchString(name) {
		return stem, "", ""
	}
	return stem, name[at[2]:at[3]], name[:at[2]] + "/" + name[at[3]:]
}

// isPlain reports whether one name shows that its last number is the frame's. A longer one that stands apart may be.
func isPlain(stem, digits string) bool {
	words := strings.FieldsFunc(stem, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
	isRival := func(word string) bool { return len(word) > len(digits) && strings.Trim(word, "0123456789") == "" }
	return plainNumber.MatchString(stem) && (len(digits) >= 4 || !slices.ContainsFunc(words, isRival))
}

// learnForms notes the forms of which two names differ only in their last number. That number then counts frames.
func (f *follower) learnForms(entries []fs.DirEntry) {
	seen := map[string]bool{}
	for _, entry := range entries {
		_, _, form := splitName(entry.Name())
		if seen[form] {
			f.counts[form] = true
		}
		seen[form] = true
	}
}

// oddFiles say why some files cannot be sent. Others can.
type oddFiles []error

func (o oddFiles) Error() string { return errors.Join(o...).Error() }

// doubtfulEnd is the last part of a name, if its digits may be an extension's: 12.f32 is frame 12, and so is run7.f12.
// That is so if it mixes letters and digits, or follows a number and an extension, as in 12.raw.1, or
// begins with a letter and ends the name, as in 12.utf-8. No extension has a long number. The stem lacks the name's plain extensions.
func doubtfulEnd(name, stem string) string {
	match := lastPart.FindStringSubmatch(stem)
	if match == nil || longNumber.MatchString(match[2]) {
		return ""
	}
	if part := match[2]; match[1] != "" || mixedPart.MatchString(part) || stem == name && likeExtension.MatchString(part) {
		return part
	}
	return ""
}

// A follower remembers what a directory's files were like when it last looked, by frame number.
type follower struct {
	dir        string
	seen, sent map[uint32]fs.FileInfo
	// inPlace has the names that were written to, and not renamed to since. Nothing says when such a file is whole.
	// A name is true once the user has been told.
	inPlace map[string]bool
	writes  *writeWatch
	notes   io.Writer
	odd     map[string]bool // what the user has been told of such files
	oddRun  int             // how many have come since the last sound one
	counts  map[string]bool // see learnForms
}

func newFollower(dir string, notes io.Writer) (*follower, error) {
	writes, err := watchWrites(dir)
	return &follower{
		dir: dir, writes: writes, notes: notes,
		sent: map[uint32]fs.FileInfo{}, inPlace: map[string]bool{}, odd: map[string]bool{}, counts: map[string]bool{},
	}, err
}

// read reads a file that is due, which may have waited long for its turn.
func (f *follower) read(ctx context.Context, n uint32) ([]byte, error) {
	path := filepath.Join(f.dir, f.sent[n].Name())
	data, err := readWhole(ctx, path, false)
	if now, statErr := os.Stat(path); err == nil && statErr == nil && !unchanged(f.sent[n], now) {
		err = fmt.Errorf("%s is still being written, and was not sent", path)
	}
	return data, err
}

// followDirectory yields each file once. Numbers come from the files' names, so a command that is run again gives each the same.
func followDirectory(ctx context.Context, dir string, notes io.Writer) iter.Seq2[numbered, error] {
	return func(yield func(numbered, error) bool) {
		f, err := newFollower(dir, notes)
		if err != nil {
			yield(numbered{}, err)
			return
		}
		defer f.writes.close()
		for {
			var removed frame.Set
			due, err := f.look()
			for _, n := range due {
				data, err := f.read(ctx, n)
				if errors.Is(err, fs.ErrNotExist) {
					removed = removed.With(n)
					delete(f.sent, n)
				} else if !yield(numbered{n, data}, err) {
					return
				}
			}
			if !removed.Empty() {
				fmt.Fprintf(notes, "Note: the files of frames %s were removed before they were read.\n", removed)
			}
			if err != nil && !f.passOver(err) || !clock.Sleep(ctx, followEvery) {
				yield(numbered{}, errors.Join(err, context.Cause(ctx)))
				return
			}
		}
	}
}

// passOver warns of odd files, so that they do not stop the stream. If only they come, there is no stream.
func (f *follower) passOver(err error) bool {
	odd, ok := errors.AsType[oddFiles](err)
	if !ok {
		return false
	}
	for _, why := range odd {
		if !f.odd[why.Error()] {
			f.odd[why.Error()] = true
			f.oddRun++
			fmt.Fprintf(f.notes, "Warning: a file is not sent for now: %v.\n", why)
		}
	}
	for n := range f.seen {
		if f.sent[n] == nil && !f.inPlace[f.seen[n].Name()] {
			f.oddRun = 0
		}
	}
	const strays = 2
	return f.oddRun <= strays
}

// list gives the directory's files by number. If two have one number, it has neither.
func (f *follower) list() (now map[uint32]fs.FileInfo, odd oddFiles, _ error) {
	entries, err := os.ReadDir(f.dir)
	now, names := map[uint32]fs.FileInfo{}, map[uint32]string{}
	entries = slices.DeleteFunc(entries, fs.DirEntry.IsDir)
	f.learnForms(entries)
	for _, entry := range entries {
		n, found, err := f.numberIn(entry.Name())
		if found && names[n] != "" {
			err = fmt.Errorf("%s and %s would both be frame %d", names[n], entry.Name(), n)
		} else if found {
			names[n] = entry.Name()
			now[n], err = os.Stat(filepath.Join(f.dir, entry.Name()))
		}
		if found && err != nil {
			delete(now, n)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // old files may be removed
			odd = append(odd, err)
		}
	}
	return now, odd, err
}

// look lists the frames that are due. Their files were renamed into place, or were there from the start,
// and nobody is writing them.
// Writes from another machine show only as a change between two looks, so a file must also be as it was at the last.
func (f *follower) look() (due []uint32, _ error) {
	now, odd, err := f.list()
	if err != nil {
		return nil, err
	}
	if err := f.noteWrites(now); err != nil {
		return nil, err
	}
	for _, n := range slices.Sorted(maps.Keys(now)) {
		name := now[n].Name()
		told, inPlace := f.inPlace[name]
		switch sent := f.sent[n]; {
		case sent != nil && !unchanged(sent, now[n]):
			const cure = "write each file under another name, and rename it when it is whole"
			changed := fmt.Errorf("%s has changed since it was sent as frame %d, which cannot be changed: %s",
				name, n, cure)
			return nil, errors.Join(append(odd, changed)...)
		case sent != nil || told:
		case inPlace:
			f.inPlace[name] = true
			fmt.Fprintf(f.notes, "Note: %s is not sent, since it is written under its own name, and nothing says when it is whole. When it is, rename it to %[1]s.tmp and back.\n", name)
		case unchanged(f.seen[n], now[n]) && !openForWriting(filepath.Join(f.dir, name)):
			f.sent[n], due, f.oddRun = now[n], append(due, n), 0
		}
	}
	if f.seen = now; len(odd) > 0 {
		return due, odd
	}
	return due, nil
}

func (f *follower) noteWrites(now map[uint32]fs.FileInfo) error {
	for n, info := range now {
		if seen := f.seen[n]; seen != nil && os.SameFile(seen, info) && seen.Size() != info.Size() {
			f.written(info.Name())
		}
	}
	return f.writes.since(f.written, func(name string) { delete(f.inPlace, name) })
}

func (f *follower) written(name string) {
	if _, known := f.inPlace[name]; !known {
		f.inPlace[name] = false
	}
}
