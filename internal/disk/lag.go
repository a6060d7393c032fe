package disk

import (
	"sync"
	"sync/atomic"
	"time"
)

const lagMemory = time.Second

// A lagMeter knows how long writes take. It remembers the longest of the
// present period and of the one before, so for one to two lagMemory.
type lagMeter struct {
	mu            sync.Mutex
	running       map[*time.Time]struct{}
	period        time.Time
	worst, before time.Duration

	// progress counts the writes and syncs that the device has finished. A write to the page cache is none.
	progress atomic.Uint64
}

func newLagMeter() *lagMeter { return &lagMeter{running: map[*time.Time]struct{}{}} }

func (m *lagMeter) begin(now time.Time) *time.Time {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.running[&now] = struct{}{}
	return &now
}

func (m *lagMeter) end(began *time.Time, now time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.running, began)
	m.advance(now)
	m.worst = max(m.worst, now.Sub(*began))
}

func (m *lagMeter) read(now time.Time) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.advance(now)
	lag := max(m.worst, m.before)
	for began := range m.running {
		lag = max(lag, now.Sub(*began))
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

// time measures from its call to the call of what it returns.
func (m *lagMeter) time() func() {
	began := m.begin(time.Now())
	return func() { m.end(began, time.Now()) }
}

// A timedFS tells a lagMeter of every write and sync.
type timedFS struct {
	filesystem
	lag *lagMeter
}

func (fs timedFS) Create(name string, direct bool) (file, error) {
	defer fs.lag.time()()
	f, err := fs.filesystem.Create(name, direct)
	return fs.timed(f, direct, err)
}

func (fs timedFS) Open(name string, direct bool) (file, error) {
	f, err := fs.filesystem.Open(name, direct)
	return fs.timed(f, direct, err)
}

func (fs timedFS) timed(f file, direct bool, err error) (file, error) {
	if err != nil {
		return nil, err
	}
	return timedFile{f, direct, fs.lag}, nil
}

func (fs timedFS) SyncDir(dir string) error {
	defer fs.lag.time()()
	return fs.filesystem.SyncDir(dir)
}

type timedFile struct {
	file
	direct bool
	lag    *lagMeter
}

func (f timedFile) WriteAt(p []byte, offset int64) (int, error) {
	defer f.lag.time()()
	if f.direct {
		defer f.lag.progress.Add(1)
	}
	return f.file.WriteAt(p, offset)
}

func (f timedFile) WriteRun(parts [][]byte, offset int64) error {
	defer f.lag.time()()
	defer f.lag.progress.Add(1)
	return f.file.WriteRun(parts, offset)
}

func (f timedFile) Sync() error {
	defer f.lag.time()()
	defer f.lag.progress.Add(1)
	return f.file.Sync()
}
