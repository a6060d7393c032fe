package disk

import (
	"sync"
	"time"
)

const lagMemory = time.Second

// A lagMeter knows which calls to a filesystem are unfinished, and how long writes take. It remembers
// the longest write of the present period and of the one before, so for one to two lagMemory.
type lagMeter struct {
	mu            sync.Mutex
	calls         uint64               // ever begun; each has its number
	running       map[uint64]struct{}  // all that are unfinished
	writing       map[uint64]time.Time // when the writes and syncs among them began
	period        time.Time
	worst, before time.Duration
}

func newLagMeter() *lagMeter {
	return &lagMeter{running: map[uint64]struct{}{}, writing: map[uint64]time.Time{}}
}

// begin numbers a write or a sync.
func (m *lagMeter) begin(now time.Time) (call uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.calls++
	m.running[m.calls], m.writing[m.calls] = struct{}{}, now
	return m.calls
}

func (m *lagMeter) end(call uint64, now time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.advance(now)
	m.worst = max(m.worst, now.Sub(m.writing[call]))
	delete(m.running, call)
	delete(m.writing, call)
}

// oldest is the number of the oldest unfinished call, or 0.
func (m *lagMeter) oldest() (oldest uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for call := range m.running {
		if oldest == 0 || call < oldest {
			oldest = call
		}
	}
	return oldest
}

func (m *lagMeter) read(now time.Time) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.advance(now)
	lag := max(m.worst, m.before)
	for _, began := range m.writing {
		lag = max(lag, now.Sub(began))
	}
	return lag
}

func (m *lagMeter) advance(now time.Time) {
	switch age := now.Sub(m.period); {
	case age >= 2*lagMemory:
		m.period, m.worst, m.before = now, 0, 0
	case age >= lagMemory:
		m.period, m.worst, m.before = m.period.Add(lagMemory), 0, m.worst
	}
}

// time measures a write or a sync, from its call to the call of what it returns.
func (m *lagMeter) time() func() {
	call := m.begin(time.Now())
	return func() { m.end(call, time.Now()) }
}

// track is time for any other call. That may hang too, but is no part of the lag.
func (m *lagMeter) track() func() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.calls++
	call := m.calls
	m.running[call] = struct{}{}
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		delete(m.running, call)
	}
}

// A timedFS tells a lagMeter of every call that may wait for the device.
type timedFS struct {
	filesystem
	lag *lagMeter
}

func (fs timedFS) Create(name string, direct bool) (file, error) {
	defer fs.lag.time()()
	return fs.timed(fs.filesystem.Create(name, direct))
}

func (fs timedFS) Open(name string, direct bool) (file, error) {
	defer fs.lag.track()()
	return fs.timed(fs.filesystem.Open(name, direct))
}

func (fs timedFS) timed(f file, err error) (file, error) {
	if err != nil {
		return nil, err
	}
	return timedFile{f, fs.lag}, nil
}

func (fs timedFS) SyncDir(dir string) error {
	defer fs.lag.time()()
	return fs.filesystem.SyncDir(dir)
}

func (fs timedFS) Rename(from, to string) error {
	defer fs.lag.track()()
	return fs.filesystem.Rename(from, to)
}

func (fs timedFS) Link(from, to string) error {
	defer fs.lag.track()()
	return fs.filesystem.Link(from, to)
}

func (fs timedFS) Remove(name string) error {
	defer fs.lag.track()()
	return fs.filesystem.Remove(name)
}

func (fs timedFS) List(dir string) ([]string, error) {
	defer fs.lag.track()()
	return fs.filesystem.List(dir)
}

type timedFile struct {
	file
	lag *lagMeter
}

func (f timedFile) WriteAt(p []byte, offset int64) (int, error) {
	defer f.lag.time()()
	return f.file.WriteAt(p, offset)
}

func (f timedFile) WriteRun(parts [][]byte, offset int64) error {
	defer f.lag.time()()
	return f.file.WriteRun(parts, offset)
}

func (f timedFile) Sync() error {
	defer f.lag.time()()
	return f.file.Sync()
}

func (f timedFile) ReadAt(p []byte, offset int64) (int, error) {
	defer f.lag.track()()
	return f.file.ReadAt(p, offset)
}

func (f timedFile) Allocate(offset, length int64) error {
	defer f.lag.track()()
	return f.file.Allocate(offset, length)
}

func (f timedFile) Punch(offset, length int64) error {
	defer f.lag.track()()
	return f.file.Punch(offset, length)
}
