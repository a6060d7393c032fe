package worker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/attachment"
	"github.com/halcyon-daq/butterfly/internal/worker/workdir"
)

// An outputDir is where a task leaves its files. No program can put a link in the place of its parent.
type outputDir string

// A writeTest reports whether a file of a task is still open for writing.
type writeTest func(*os.File) bool

// open lists the directory. One that is not there has no files.
func (d outputDir) open() (dir *os.File, names []string, _ error) {
	fd, err := unix.Open(string(d), unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	dir = os.NewFile(uintptr(fd), string(d))
	if names, err = dir.Readdirnames(attachment.MaxFiles + 1); errors.Is(err, io.EOF) {
		err = nil
	} else if len(names) > attachment.MaxFiles {
		names, err = nil, fmt.Errorf("it has more than %d files", attachment.MaxFiles)
	}
	slices.Sort(names)
	return dir, names, err
}

func (d outputDir) hasFiles() bool {
	dir, names, err := d.open()
	closeAll(dir)
	return len(names) > 0 || err != nil
}

// read gives all its files, or fails. They may have so many bytes together.
func (d outputDir) read(
	ctx context.Context, isWritten writeTest, room int64,
) (files []attachment.File, exists bool, _ error) {
	dir, names, err := d.open()
	defer closeAll(dir)
	for i := 0; i < len(names) && err == nil; i++ {
		f := attachment.File{Name: names[i]}
		if f.Data, err = readFile(ctx, isWritten, dir, f.Name, room); err != nil {
			err = fmt.Errorf("%.80q: %w", f.Name, err)
		}
		files, room = append(files, f), room-int64(len(f.Data))
	}
	switch {
	case isShortage(err) || errors.Is(err, syscall.EIO):
		return nil, true, fmt.Errorf("%w: reading $%s: %w", errEnvironment, cluster.OutputDirVariable, err)
	case err != nil:
		return nil, true, fmt.Errorf("$%s: %w", cluster.OutputDirVariable, err)
	case len(files) > 0 && ctx.Err() != nil: // a writer that was killed has closed its file too
		return nil, true, errors.New("its files were not finished")
	}
	return files, dir != nil, nil
}

func readFile(ctx context.Context, isWritten writeTest, dir *os.File, name string, room int64) ([]byte, error) {
	if err := attachment.CheckName(name); err != nil {
		return nil, err
	}
	file, _, err := openPlain(dir, name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	ctx, cancel := context.WithTimeout(ctx, exitWithin) // a fork may hold it for a moment
	defer cancel()
	if await(ctx, func() bool { return !isWritten(file) }); isWritten(file) {
		return nil, errors.New("it is still open for writing, and may not be whole: close it before the task ends")
	}
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	} else if size > room {
		return nil, fmt.Errorf("with its %d bytes, %w", size, errLargeOutput)
	}
	data := make([]byte, size)
	_, err = file.ReadAt(data, 0)
	return data, err
}

// renew leaves the directory empty.
func (d outputDir) renew() error {
	return errors.Join(workdir.RemoveAll(string(d)), os.Mkdir(string(d), 0o700))
}

// openPlain takes only a plain file. A link could lead to the worker's secrets, and a pipe could keep it waiting.
// An absolute name needs no directory.
func openPlain(dir *os.File, name string) (_ *os.File, size int64, _ error) {
	fd, err := unix.Openat(int(dir.Fd()), name, unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if errors.Is(err, unix.ELOOP) || errors.Is(err, unix.ENXIO) {
		return nil, 0, errNotPlain
	} else if err != nil {
		return nil, 0, err
	}
	file := os.NewFile(uintptr(fd), name)
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return nil, 0, errors.Join(errNotPlain, err, file.Close())
	}
	return file, info.Size(), nil
}

var errNotPlain = errors.New("it is not a plain file, but a directory, a link or the like")

// unpack cuts a fetched object down to its output. It puts the object's files in a directory, if it is given one.
func unpack(object *os.File, size int64, dir string) (paths map[string]string, _ error) {
	outputSize, files, err := attachment.Unpack(object, size)
	if err != nil || outputSize == size {
		return nil, err
	}
	if dir == "" || len(files) == 0 {
		return nil, object.Truncate(outputSize)
	}
	paths, err = map[string]string{}, outputDir(dir).renew()
	for i := 0; i < len(files) && err == nil; i++ {
		f := files[i]
		paths[f.Name] = filepath.Join(dir, f.Name)
		err = writeInput(paths[f.Name], io.NewSectionReader(object, f.Offset, f.Size))
	}
	return paths, errors.Join(err, object.Truncate(outputSize))
}

func writeInput(path string, from io.Reader) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o400)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, from)
	return errors.Join(err, file.Close())
}
