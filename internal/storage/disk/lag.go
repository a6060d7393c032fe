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
	calls         uint64 // ever begun; each has its number
	running       map[uint64]runningCall
	period        time.Time
	worst, before time.Duration
	seen          activity // since the last look
}

type callKind int

const (
	otherCall   callKind = iota // it may hang too, but is no part of the lag
	cachedWrite                 // its end says nothing of the device
	deviceWrite                 // a direct write, or a sync
)

type runningCall struct {
	kind  callKind
	began time.Time
}

// An activity is what a disk has done since the last look at it.
type activity struct {
	oldest  uint64        // the number of its oldest unfinished call, or 0
	wrote   bool          // it has finished a deviceWrite
	longest time.Duration // of the calls that it has finished
}

func newLagMeter() *lagMeter { return &lagMeter{running: map[uint64]runningCall{}} }

// begin numbers a call.
func (m *lagMeter) begin(kind callKind, now time.Time) (call uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.calls++
	m.running[m.calls] = runningCall{kind, now}
	return m.calls
}

func (m *lagMeter) end(call uint64, now time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	c := m.running[call]
	delete(m.running, call)
	took := now.Sub(c.began)
	m.seen.wrote, m.seen.longest = m.seen.wrote || c.kind == deviceWrite, max(m.seen.longest, took)
	if c.kind != otherCall {
		m.advance(now)
		m.worst = max(m.worst, took)
	}
}

// look is for the disk's watchdog alone.
func (m *lagMeter) look() activity {
	m.mu.Lock()
	defer m.mu.Unlock()
	seen := m.seen
	m.seen = activity{}
	for call := range m.running {
		if seen.oldest == 0 || call < seen.oldest {
			seen.oldest = call
		}
	}
	return seen
}

func (m *lagMeter) read(now time.Time) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.advance(now)
	lag := max(m.worst, m.before)
	for _, c := range m.running {
		if c.kind != otherCall {
			lag = max(lag, now.Sub(c.began))
		}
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

// time measures a call, until the call of what it returns.
func (m *lagMeter) time(kind callKind) func() {
	call := m.begin(kind, time.Now())
	return func() { m.end(call, time.Now()) }
}

// A timedFS tells a lagMeter of every call that may wait for the device.
type timedFS struct {
	filesystem
	lag *lagMeter
}

func (fs timedFS) Create(name string, direct bool) (file, error) {
	defer fs.lag.time(cachedWrite)()
	f, err := fs.filesystem.Create(name, direct)
	return fs.timed(f, direct, err)
}

func (fs timedFS) Open(name string, direct bool) (file, error) {
	defer fs.lag.time(otherCall)()
	f, err := fs.filesystem.Open(name, direct)
	return fs.timed(f, direct, err)
}

func (fs timedFS) timed(f file, direct bool, err error) (file, error) {
	if err != nil {
		return nil, err
	}
	if direct {
		return timedFile{f, deviceWrite, fs.lag}, nil
	}
	return timedFile{f, cachedWrite, fs.lag}, nil
}

func (fs timedFS) SyncDir(dir string) error {
	defer fs.lag.time(cachedWrite)() // that of a clean directory does nothing
	return fs.filesystem.SyncDir(dir)
}

func (fs timedFS) Rename(from, to string) error {
	defer fs.lag.time(otherCall)()
	return fs.filesystem.Rename(from, to)
}

func (fs timedFS) Link(from, to string) error {
	defer fs.lag.time(otherCall)()
	return fs.filesystem.Link(from, to)
}

func (fs timedFS) Remove(name string) error {
	defer fs.lag.time(otherCall)()
	return fs.filesystem.Remove(name)
}

func (fs timedFS) List(dir string) ([]string, error) {
	defer fs.lag.time(otherCall)()
	return fs.filesystem.List(dir)
}

type timedFile struct {
	file
	writes callKind
	lag    *lagMeter
}

func (f timedFile) WriteAt(p []byte, offset int64) (int, error) {
	defer f.lag.time(f.writes)()
	return f.file.WriteAt(p, offset)
}

func (f timedFile) WriteRun(parts [][]byte, offset int64) error {
	defer f.lag.time(f.writes)()
	return f.file.WriteRun(parts, offset)
}

func (f timedFile) Sync() error {
	defer f.lag.time(deviceWrite)()
	return f.file.Sync()
}

func (f timedFile) ReadAt(p []byte, offset int64) (int, error) {
	defer f.lag.time(otherCall)()
	return f.file.ReadAt(p, offset)
}

func (f timedFile) Allocate(offset, length int64) error {
	defer f.lag.time(otherCall)()
	return f.file.Allocate(offset, length)
}

func (f timedFile) Punch(offset, length int64) error {
	defer f.lag.time(otherCall)()
	return f.file.Punch(offset, length)
}
