package program

import (
	"maps"
	"slices"
	"sync"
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
func ServeWith[T any](setup func(Settings) (T, error), process func(Frame, T) ([]byte, error)) {
	Serve(withSetup(setup, process))
}

func withSetup[T any](
	setup func(Settings) (T, error), process func(Frame, T) ([]byte, error),
) func(Frame) ([]byte, error) {
	kept := &setups[T]{setup: setup}
	return func(f Frame) ([]byte, error) {
		l := kept.find(f)
		loaded, err := l.outcome()
		if err != nil {
			kept.forget(l)
			return nil, err
		}
		return process(f, loaded)
	}
}

type setups[T any] struct {
	setup func(Settings) (T, error)
	mu    sync.Mutex
	loads []*load[T] // the last used first
}

type load[T any] struct {
	Settings
	outcome func() (T, error)
}

func (s *setups[T]) find(f Frame) *load[T] {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.IndexFunc(s.loads, func(l *load[T]) bool {
		return maps.Equal(l.Parameters, f.Parameters) && maps.Equal(l.files, f.Files)
	})
	if i < 0 {
		given := Settings{f.Parameters, f.Files}
		outcome := sync.OnceValues(func() (T, error) { return s.setup(given) })
		key := Settings{maps.Clone(f.Parameters), maps.Clone(f.Files)}
		i, s.loads = len(s.loads), append(s.loads, &load[T]{key, outcome})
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
