package worker

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// files is the passes' files that a worker has in scratch. Each is fetched once, whatever the number of slots and tasks.
//
// Not every machine can keep a program from writing to them. So whatever was made while a shared copy changed is thrown away,
// and those who shared it are parted: each pass gets a copy of its own, and if that changes too, each of its attempts.
type files struct {
	mu     sync.Mutex
	copies map[fileID]*file
}

// A fileID names a copy by those who share it: everybody, one pass, or one attempt.
type fileID struct {
	key           frame.Key
	run           uint64
	pass, attempt string
}

type file struct {
	id fileID
	// turn is held by the attempt that looks at the file or fetches it, and guards verified.
	turn     chan struct{}
	verified seal

	// Guarded by files.mu.
	users    int
	lastUsed time.Time
	spoiled  bool
}

// A givenFile is a copy as it was when a task was given it.
type givenFile struct {
	*file
	name  string
	given seal
}

// fetchFiles gives a task the path of each of its pass's files. A simulated worker fetches them and keeps nothing.
func (w *worker) fetchFiles(ctx context.Context, l *lease, inputs map[string]protocol.Input, t *task) (err error) {
	t.Files = map[string]string{}
	for name, in := range inputs {
		if w.programs.scratch == nil {
			_, _, err = w.fetchToHeap(ctx, l, in)
		} else {
			f := givenFile{file: w.files.use(in.Key, t), name: name}
			f.given, err = w.fetchFile(ctx, l, in, f.file)
			t.files, t.Files[name] = append(t.files, f), f.given.path
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *worker) fetchFile(ctx context.Context, l *lease, in protocol.Input, f *file) (seal, error) {
	select {
	case f.turn <- struct{}{}:
		defer func() { <-f.turn }()
	case <-ctx.Done():
		return seal{}, ctx.Err()
	}
	if f.verified.holds() {
		return f.verified, nil
	}
	f.remove()
	// No path is used twice, since a resident program may remember what it read there.
	dir, err := newDirIn(w.programs.scratch.filesDir())
	if err != nil {
		return seal{}, err
	}
	path := filepath.Join(dir, in.Sum.String())
	if _, _, err = w.fetchToFile(ctx, l, in, path, ""); err == nil {
		f.verified, err = sealOf(ctx, path, w.programs.scratch.leases)
	}
	if err != nil {
		return seal{}, errors.Join(err, os.RemoveAll(dir))
	}
	return f.verified, nil
}

// A seal shows whether a file has been touched. Its stamp is not enough, since on a tmpfs a write through a
// mapping may change no time. Only root can do that to a read-only file, so root also watches who opens it to write.
type seal struct {
	stamp
	writers *os.File // see watchWriters
	leases  bool     // see abilities
}

func sealOf(ctx context.Context, path string, leases bool) (s seal, err error) {
	s.leases = leases
	if s.stamp, err = stampOf(path); err != nil {
		return s, err
	}
	time.Sleep(stampTick)
	if os.Geteuid() == 0 {
		await(ctx, func() bool { return !s.hasWriter() }) // a program that is being started has our descriptors
		s.writers = watchWriters(path)
	}
	return s, nil
}

func (s seal) hasWriter() bool {
	file, err := os.OpenFile(s.path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	return s.leases && beingWritten(file)
}

// holds reports whether a file is still as it was. A program may have written to it, or a cleaner of old files removed it.
func (s seal) holds() bool {
	now, err := stampOf(s.path)
	return err == nil && now == s.stamp && (s.writers == nil || !s.hasWriter() && unread(s.writers) == 0)
}

// remove frees a copy's room. The caller has its turn, or knows that nobody uses it.
func (f *file) remove() {
	if f.verified.path != "" {
		_ = os.RemoveAll(filepath.Dir(f.verified.path)) // what is left goes with the scratch directory
	}
	if f.verified.writers != nil {
		go f.verified.writers.Close() // which takes the kernel a while
	}
	f.verified = seal{}
}

// use picks the most widely shared copy that has not been spoiled, and keeps it from being removed until release.
func (fs *files) use(key frame.Key, t *task) (f *file) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for _, id := range []fileID{{key: key}, {key, t.Run, t.Pass, ""}, {key, t.Run, t.Pass, t.Attempt}} {
		if fs.copies[id] == nil {
			fs.copies[id] = &file{id: id, turn: make(chan struct{}, 1)}
		}
		f = fs.copies[id]
		if f.lastUsed = time.Now(); !f.spoiled {
			break
		}
	}
	f.users++
	return f
}

// checkUnchanged fails if a task that has run may have read other bytes than its files', through no doing of its own.
func (fs *files) checkUnchanged(used []givenFile) (err error) {
	for _, f := range used {
		if shared := f.id.attempt == ""; shared && !f.given.holds() {
			fs.mu.Lock()
			f.spoiled = true
			fs.mu.Unlock()
			err = fmt.Errorf("%w: the pass's file %s was changed while the program ran", errEnvironment, f.name)
		}
	}
	return err
}

// release is called after every task, and also removes the copies that none will use again, or has used for long.
// If the task lacked room, all go that are not in use.
func (fs *files) release(used []givenFile, makeRoom bool) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for _, f := range used {
		f.users, f.lastUsed = f.users-1, time.Now()
	}
	for id, f := range fs.copies {
		forgotten := id.attempt != "" || time.Since(f.lastUsed) > retireAfter
		if f.users == 0 && (forgotten || f.spoiled || makeRoom) {
			f.remove()
		}
		if f.users == 0 && forgotten {
			delete(fs.copies, id)
		}
	}
}
