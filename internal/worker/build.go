package worker

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/worker/handover"
	"github.com/halcyon-daq/butterfly/internal/worker/workdir"
)

// stampTick outlasts one tick of the clock from which Linux takes a file's times.
// Two writes within one tick can leave the same stamp, so a file is read only after it.
const stampTick = 20 * time.Millisecond

var errChanging = errors.New("its files are being changed")

// A build is a program's files as they were at one time. docs/programs.md says which files count.
type build struct {
	// id is a checksum of the files and the arguments. It is the same on every worker that has them.
	id     string
	stamps []stamp
	// refusal, if set, says what the program must declare before its ID can be trusted.
	refusal error
	// hasBytecode says that its Python modules have a __pycache__, which may be of other versions.
	hasBytecode atomic.Bool
	habits
}

// A stamp changes whenever its file is written or replaced, and is far cheaper to read than the file.
type stamp struct {
	path     string
	inode    uint64
	size     int64
	modified unix.Timespec
	changed  unix.Timespec // unlike modified, no tool can set it back
}

func stampOf(path string) (stamp, error) {
	var info unix.Stat_t
	if err := unix.Stat(path, &info); err != nil {
		return stamp{}, fmt.Errorf("%s: %w", path, err)
	}
	return stamp{path, info.Ino, info.Size, info.Mtim, info.Ctim}, nil
}

// An installation is one program on this machine.
type installation struct {
	name          string
	spec          cluster.Program
	source        *workdir.Source
	frames        handover.Pool
	hadSmallFrame atomic.Bool // its last
	// refusal, if set, says why this machine may not run the program.
	refusal error
	// simulated says that a function stands in for the program, so there are no files.
	simulated bool
	reading   sync.Mutex
	// last is replaced whenever a stamp changes, even if the ID does not. So two looks
	// that give the same pointer show that nothing changed between them.
	last atomic.Pointer[build]
	asOf atomic.Pointer[time.Time] // last is no older
	// modules is importedInPlace, as of the last build that was read.
	modules atomic.Pointer[[]string]

	bytecode bytecode
}

// lookSince returns the build that was installed at some time after a moment, or now if that is zero.
func (in *installation) lookSince(moment time.Time) (*build, error) {
	if asOf := in.asOf.Load(); asOf != nil && !moment.IsZero() && asOf.After(moment) {
		return in.last.Load(), nil
	}
	began := time.Now()
	b, err := in.look()
	if err == nil {
		in.asOf.Store(&began)
	}
	return b, err
}

// look returns the build that is installed now.
func (in *installation) look() (*build, error) {
	if in.refusal != nil {
		return nil, in.refusal
	}
	if in.simulated {
		in.last.CompareAndSwap(nil, &build{id: "simulated"})
		return in.last.Load(), nil
	}
	c, err := in.coverage()
	if err != nil {
		return nil, err
	}
	in.reading.Lock()
	defer in.reading.Unlock()
	b := in.last.Load()
	if b == nil || !slices.Equal(b.stamps, c.stamps) {
		if b, err = in.read(c); err != nil {
			return nil, err
		}
	} else {
		b.hasBytecode.Store(c.hasBytecode)
	}
	in.last.Store(b)
	return b, nil
}

// read finds the ID of a build that has not been seen before.
func (in *installation) read(c *coverage) (*build, error) {
	in.modules.Store(new(c.importedInPlace()))
	c, err := in.coverage()
	if err != nil {
		return nil, err
	}
	time.Sleep(stampTick)
	id, err := checksum(c.stamps, c.text)
	if err != nil {
		return nil, err
	}
	if after, err := in.coverage(); err != nil || !slices.Equal(after.stamps, c.stamps) ||
		!slices.Equal(after.importedInPlace(), *in.modules.Load()) {
		return nil, errChanging
	}
	if last := in.last.Load(); last != nil && slices.Equal(last.stamps, c.stamps) {
		return last, nil // another look has just found the modules
	}
	b := &build{id: id, stamps: c.stamps, refusal: cmp.Or(checkDigests(in.spec), c.checkLinks(in.spec))}
	b.hasBytecode.Store(c.hasBytecode)
	return b, nil
}

// blame ends a message by naming a file that has changed since the build was read. It may be a log in dir.
func (b *build) blame() string {
	for _, was := range b.stamps {
		if now, _ := stampOf(was.path); now != was {
			return fmt.Sprintf("; if %s is no part of the program, list only its own files in `build`", was.path)
		}
	}
	return ""
}

// checksum leaves the files' paths out, so that each site may install a build where it likes.
func checksum(files []stamp, arguments []string) (string, error) {
	all := xxh3.New()
	fmt.Fprintf(all, "%q", arguments)
	for _, file := range files {
		f, err := os.Open(file.path)
		if err != nil {
			return "", err
		}
		fmt.Fprintf(all, " %d ", file.size)
		_, err = io.Copy(all, f)
		if err = errors.Join(err, f.Close()); err != nil {
			return "", err
		}
	}
	return fmt.Sprintf("%016x", all.Sum64()), nil
}
