package workdir

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/halcyon-daq/butterfly/internal/worker/watch"
)

// What is copied unasked of a directory in which the worker merely happens to have been started.
const maxSmallPaths, maxSmallBytes = 256, 4 << 20

// A lazyCopy is a View in scratch of the whole machine, which has only what its process has used so far.
type lazyCopy struct {
	exact
	mu sync.Mutex
	*tree
	linked   bool // the process has made a link, so a path from anywhere may lead here
	escaped  bool
	everLent map[string]bool
	misled   atomic.Pointer[error] // see Check
	tidied   sync.Map              // has as keys the real directories that the process has removed or moved
	written  map[string]bool       // the directories above all that the process has written
}

func newCopy(s *Source, home, root string) (*lazyCopy, error) {
	t, err := newTree(s, home, root)
	return &lazyCopy{tree: t, written: map[string]bool{}, everLent: map[string]bool{}}, err
}

func (*lazyCopy) Needs() watch.Extras { return watch.Extras{Reads: true, Writes: true} }

// Outdated looks only at the files that were opened, and may still be open. Note renews any other in time.
func (c *lazyCopy) Outdated(func() []string) bool { return c.hasOldCopies() || c.hasLongOrders() }

func (c *lazyCopy) Heeds(e watch.Event) bool {
	c.linked = c.linked || e.Use == watch.Links
	return c.linked || e.Use == watch.Escapes || e.Use >= watch.Removes ||
		within(c.root, e.Path) || within(c.root, filepath.Clean(e.Path)) || isChannel(e.Path)
}

func (c *lazyCopy) Note(e watch.Event) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch e.Use {
	case watch.Escapes:
		return c.prepareForOthers()
	case watch.Examines:
		c.keepStatus(c.sourceOf(e.Path), e)
		return nil
	case watch.Lists:
		if within(c.root, e.Path) {
			c.keepOrder(e.Listing)
		}
		return nil
	}
	return c.prepare(e)
}

// prepare makes the copies that a call with a path needs.
func (c *lazyCopy) prepare(e watch.Event) error {
	if e.Use >= watch.Removes {
		defer c.noteTidied(e.Path) // by then the links on its way are there
	}
	if from := c.sourceOf(e.From.Dir); c.entries[from] != nil && !c.entries[from].own {
		c.checkStart(from, c.entries[from].shaped.inode)
	}
	if e.Second && e.Use == watch.Empties { // a rename takes the name, and writes nothing to its file
		e.Use = watch.Removes
	}
	for range maxInterpreters {
		path, err := c.follow(e)
		if path == "" || err != nil {
			return err
		}
		if lent, err := c.lend(path, e); lent {
			return err
		}
		c.keepStatus(path, e)
		if err := c.use(path, e.Use); err != nil || !e.Runs {
			return err
		}
		if e.Path = interpreterOf(c.locate(c.place(path)), e.Thread); e.Path == "" {
			break
		}
	}
	return nil
}

// checkStart is told of a directory from which a path leads, and of the inode that it had when it was last looked up.
// By hand a process stays in a directory that is renamed, but a view goes by its name.
func (c *lazyCopy) checkStart(dir string, inode uint64) {
	if inode != 0 && stampOf(dir).inode != inode && !c.wasTidied(dir) {
		c.mislead(dir + " was renamed or removed while it worked there")
	}
}

// noteTidied is told of a path that the process is about to remove or move, as it would in any repeat.
func (c *lazyCopy) noteTidied(path string) {
	if info, err := os.Lstat(path); err == nil && info.IsDir() {
		path, _ = filepath.EvalSymlinks(path)
		if c.entries[path] != nil {
			c.tidied.Store(path, nil)
		}
	}
}

func (c *lazyCopy) wasTidied(dir string) bool {
	for ; filepath.Dir(dir) != dir; dir = filepath.Dir(dir) {
		if _, tidied := c.tidied.Load(dir); tidied {
			return true
		}
	}
	return false
}

func (c *lazyCopy) mislead(why string) { c.misled.Store(new(fmt.Errorf("%w: %s", ErrInexact, why))) }

// keepStatus shows a process the source's, until it writes at or below a path. An overlay does the same.
func (c *lazyCopy) keepStatus(path string, e watch.Event) {
	var source unix.Stat_t
	if known := c.entries[path]; e.Amend != nil && known != nil && !known.own && !c.written[path] &&
		unix.Lstat(path, &source) == nil {
		e.Amend.Store(new(func(s *watch.Status) {
			if s.Changed, s.Blocks = source.Ctim, source.Blocks; known.kind.IsDir() {
				s.Links, s.Size = uint64(source.Nlink), source.Size //nolint:unconvert // it differs between systems
			}
		}))
	}
	for e.Use >= watch.Creates && path != "/" {
		if path = filepath.Dir(path); c.entries[path] != nil {
			c.written[path] = true
		}
	}
}

// maxInterpreters is how many scripts in a row Linux follows.
const maxInterpreters = 5

// interpreterOf gives the path that a script's first line names, which Linux opens with no further call.
func interpreterOf(script string, thread int) string {
	var start [256]byte
	file, _ := os.OpenFile(script, os.O_RDONLY|syscall.O_NONBLOCK, 0) // nor can it then be run
	defer file.Close()
	n, _ := file.Read(start[:])
	line, isScript := strings.CutPrefix(string(start[:n]), "#!")
	switch words := strings.Fields(line); {
	case !isScript || len(words) == 0:
		return ""
	case filepath.IsAbs(words[0]):
		return words[0]
	default:
		return "/proc/" + strconv.Itoa(thread) + "/cwd/" + words[0]
	}
}

// prepareForOthers copies dir for a container, which the worker does not see reading it.
func (c *lazyCopy) prepareForOthers() error {
	if c.escaped {
		return nil
	}
	if c.escaped = true; c.source.Dir != "" {
		return c.fillAll(c.home)
	}
	if c.source.HasMounts(c.home) || !c.fits(c.home, maxSmallPaths, min(c.room, maxSmallBytes)) {
		return nil
	}
	return c.fillAll(c.home)
}

// use prepares the entry at the end of a path.
func (t *tree) use(path string, use watch.Use) (err error) {
	e := t.entries[path]
	switch {
	case e == nil:
		return nil
	case use == watch.Moves:
		err = t.fillAll(path)
		t.forgetBelow(path)
	case use == watch.Reads, use >= watch.Changes: // a call that would empty or remove it may fail
		err = t.fill(path)
	}
	if use >= watch.Changes && !e.own {
		if err == nil && use != watch.Removes && e.kind.IsRegular() {
			err = t.joinTwins(path)
		}
		e.own = true
		t.copied.LoadOrStore(path, e.shaped) // only a new process can show what becomes of its source
	}
	return err
}

// follow shapes each entry on a path's way. It returns the source of the last, if that lies in the tree.
func (t *tree) follow(e watch.Event) (last string, _ error) {
	place, err := walk(t.Path(), e, func(place string) error {
		if path := t.sourceOf(place); t.lent[path] && !onlyReads(e) {
			return t.recall(path)
		} else if t.lent[path] {
			t.noteBorrower(e)
		}
		return t.shape(t.sourceOf(place))
	}, t.readLink)
	return t.sourceOf(place), err
}
