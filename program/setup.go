package program

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
)

// keptSetups is for how many Settings a process keeps what it has loaded.
const keptSetups = 8

// Settings are all that a setup may depend on. Passes that have the same, over any runs, share what it returns.
type Settings struct {
	Parameters map[string]string
	files      map[string]string
}

// File is the path of one of the pass's files, or empty if the pass has none of that name.
func (s Settings) File(name string) string { return Frame{Files: s.files}.File(name) }

// ServeWith is Serve for a program that must load something for each pass, such as a calibration.
// A process calls setup once for each of the Settings that it meets, and gives the outcome to all their tasks,
// which must not change it. An error fails the tasks that waited for it, and the next tries again.
// If one setup replaces scratch files that another has written, that one is called again before its next task.
func ServeWith[T any](setup func(Settings) (T, error), process func(Frame, T) ([]byte, error)) {
	Serve(withSetup(setup, process))
}

func withSetup[T any](
	setup func(Settings) (T, error), process func(Frame, T) ([]byte, error),
) func(Frame) ([]byte, error) {
	kept := &setups[T]{setup: setup}
	return func(f Frame) ([]byte, error) {
		loaded, l, err := kept.get(f)
		if err != nil {
			return nil, err
		}
		output, err := process(f, loaded)
		if spoiled := kept.check(l); spoiled != nil {
			return nil, spoiled
		}
		return output, err
	}
}

type setups[T any] struct {
	setup func(Settings) (T, error)
	mu    sync.Mutex
	loads []*load[T] // the last used first

	begun, ended atomic.Int64 // calls of setup
}

type load[T any] struct {
	Settings
	outcome func() (T, error)
	written footprint
	checked atomic.Int64 // how many setups had ended when that was last found whole
}

func (s *setups[T]) get(f Frame) (loaded T, l *load[T], err error) {
	for range 2 {
		l = s.find(f)
		if loaded, err = l.outcome(); err != nil {
			s.forget(l)
			break
		}
		if err = s.check(l); err == nil {
			break
		}
	}
	return loaded, l, err
}

// check forgets a load whose files another setup has replaced.
func (s *setups[T]) check(l *load[T]) error {
	ended := s.ended.Load()
	if l.checked.Load() == s.begun.Load() {
		return nil
	}
	if err := l.written.check(); err != nil {
		s.forget(l)
		return err
	}
	l.checked.Store(ended)
	return nil
}

// run calls setup. Files that were written beside another setup may be either's, and are not noted.
func (s *setups[T]) run(l *load[T], given Settings) (loaded T, err error) {
	ended := s.ended.Load()
	s.begun.Add(1)
	defer s.ended.Add(1)
	if written := footprintOf(func() { loaded, err = s.setup(given) }); s.begun.Load() == ended+1 {
		l.written = written
	}
	l.checked.Store(ended + 1)
	return loaded, err
}

func (s *setups[T]) find(f Frame) *load[T] {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.IndexFunc(s.loads, func(l *load[T]) bool {
		return maps.Equal(l.Parameters, f.Parameters) && maps.Equal(l.files, f.Files)
	})
	if i < 0 {
		l := &load[T]{Settings: Settings{maps.Clone(f.Parameters), maps.Clone(f.Files)}}
		given := Settings{f.Parameters, f.Files}
		l.outcome = sync.OnceValues(func() (T, error) { return s.run(l, given) })
		i, s.loads = len(s.loads), append(s.loads, l)
	}
	s.loads = slices.Concat(s.loads[i:i+1], s.loads[:i], s.loads[i+1:])
	s.loads = slices.Delete(s.loads, min(len(s.loads), keptSetups), len(s.loads))
	return s.loads[0]
}

func (s *setups[T]) forget(failed *load[T]) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.loads = slices.DeleteFunc(s.loads, func(l *load[T]) bool { return l == failed })
}
