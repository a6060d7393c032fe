package program

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"sync"
)

// A resident or shared process finds in these variables the parameters and the files of the task for which it was
// started, each as a JSON object.
const (
	SetupVariable      = "BUTTERFLY_SETUP"
	SetupFilesVariable = "BUTTERFLY_SETUP_FILES"
)

// Settings are all that a setup may depend on. Passes that have the same, over any runs, share what it returns.
type Settings struct {
	Parameters map[string]string
	files      map[string]string
}

// File is the path of one of the pass's files, or empty if the pass has none of that name.
func (s Settings) File(name string) string { return Frame{Files: s.files}.File(name) }

// ServeWith is Serve for a program that must load something for each pass, such as a calibration.
// A process calls setup once, and gives the outcome to all its tasks, which must not change it.
// The worker starts another process for other Settings. If setup fails, so does the task, and the next gets a new
// process.
func ServeWith[T any](setup func(Settings) (T, error), process func(Frame, T) ([]byte, error)) {
	l := &loader[T]{setup: setup}
	serve(func(f Frame) ([]byte, error) {
		loaded, err := l.get(Settings{f.Parameters, f.Files})
		if err != nil {
			return nil, err
		}
		return process(f, loaded)
	}, l.loadFirst)
}

// A loader keeps what a process's one successful setup has returned.
type loader[T any] struct {
	setup func(Settings) (T, error)

	mu       sync.Mutex
	settings *Settings // nil until then
	loaded   T
}

// loadFirst calls the setup before any task is read, so that the worker counts it as loading.
// In a container that was not given the variables, the first task calls it.
func (l *loader[T]) loadFirst() error {
	parameters, files := os.Getenv(SetupVariable), os.Getenv(SetupFilesVariable)
	if parameters == "" || files == "" {
		return nil
	}
	var first Settings
	if err := errors.Join(
		json.Unmarshal([]byte(parameters), &first.Parameters),
		json.Unmarshal([]byte(files), &first.files),
	); err != nil {
		return fmt.Errorf("reading $%s and $%s: %w", SetupVariable, SetupFilesVariable, err)
	}
	_, err := l.get(first)
	return err
}

func (l *loader[T]) get(wanted Settings) (loaded T, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.settings == nil {
		own := Settings{maps.Clone(wanted.Parameters), maps.Clone(wanted.files)} // the setup may change its argument
		if l.loaded, err = l.setup(wanted); err != nil {
			return loaded, err
		}
		l.settings = &own
	} else if !maps.Equal(l.settings.Parameters, wanted.Parameters) || !maps.Equal(l.settings.files, wanted.files) {
		return loaded, errors.New("this process has called its setup for other parameters or files")
	}
	return l.loaded, nil
}
