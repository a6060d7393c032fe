package worker

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/protocol"
)

// files is the passes' files that a worker has in scratch. Each is fetched once, whatever the number of slots and tasks.
type files struct {
	mu    sync.Mutex
	byKey map[frame.Key]*file
}

type file struct {
	// turn is held by the attempt that looks at the file or fetches it, and guards path and verified.
	turn     chan struct{}
	path     string
	verified os.FileInfo

	users    int
	lastUsed time.Time
}

// fetchFiles gives a task the path of each of its pass's files. A simulated worker fetches them and keeps nothing.
func (w *worker) fetchFiles(ctx context.Context, l *lease, inputs map[string]protocol.Input, t *task) (err error) {
	t.Files = map[string]string{}
	for name, in := range inputs {
		if w.scratch == nil {
			_, err = w.fetchToMemory(ctx, l, in)
		} else {
			f := w.files.use(in.Key)
			t.files = append(t.files, f)
			t.Files[name], err = w.fetchFile(ctx, l, in, f)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *worker) fetchFile(ctx context.Context, l *lease, in protocol.Input, f *file) (path string, _ error) {
	select {
	case f.turn <- struct{}{}:
		defer func() { <-f.turn }()
	case <-ctx.Done():
		return "", ctx.Err()
	}
	if f.intact() {
		return f.path, nil
	}
	if err := w.scratch.prepare(); err != nil {
		return "", err
	}
	// It appears whole or not at all, since other tasks may have been given this path.
	f.path = filepath.Join(w.scratch.dir, in.Sum.String())
	partial := f.path + ".partial"
	defer os.Remove(partial)
	err := w.fetchToFile(ctx, l, in, partial)
	if err == nil {
		err = os.Rename(partial, f.path)
	}
	if err == nil {
		f.verified, err = os.Stat(f.path)
	}
	return f.path, err
}

// intact reports whether the file is as it was when it was verified. A program may have written to it, or a cleaner of old files removed it.
func (f *file) intact() bool {
	now, err := os.Stat(f.path)
	return err == nil && f.verified != nil && os.SameFile(now, f.verified) && now.Size() == f.verified.Size() && now.ModTime().Equal(f.verified.ModTime())
}

// use keeps a file from being removed, until release.
func (fs *files) use(key frame.Key) *file {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.byKey[key] == nil {
		fs.byKey[key] = &file{turn: make(chan struct{}, 1)}
	}
	fs.byKey[key].users++
	return fs.byKey[key]
}

// release is called after every task, and also removes the files that none has used for long.
func (fs *files) release(used []*file) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for _, f := range used {
		f.users, f.lastUsed = f.users-1, time.Now()
	}
	for key, f := range fs.byKey {
		if f.users == 0 && time.Since(f.lastUsed) > retireAfter {
			_ = os.Remove(f.path) // it may never have been fetched
			delete(fs.byKey, key)
		}
	}
}
