package history

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
)

// A Recorder takes events from any number of goroutines.
type Recorder interface{ Record(Event) }

// A Writer records to a file.
type Writer struct {
	mu      sync.Mutex
	buffer  *bufio.Writer
	encoder *json.Encoder
	closers []io.Closer // innermost first
	err     error
}

// Create begins a history file.
func Create(path string, start Start) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	w := &Writer{closers: []io.Closer{file}}
	var out io.Writer = file
	if strings.HasSuffix(path, ".gz") {
		zip, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // fails only for a bad level
		out, w.closers = zip, []io.Closer{zip, file}
	}
	w.buffer = bufio.NewWriterSize(out, 1<<16)
	w.encoder = json.NewEncoder(w.buffer)
	w.Record(Event{Start: &start})
	return w, nil
}

// Record adds an event. If it cannot, Close says so.
func (w *Writer) Record(e Event) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil {
		w.err = w.encoder.Encode(e)
	}
}

// Close finishes the file. A history for which it fails must not be judged.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	err := errors.Join(w.err, w.buffer.Flush())
	for _, c := range w.closers {
		err = errors.Join(err, c.Close())
	}
	w.err = os.ErrClosed
	return err
}

// Append adds an event to a file that many processes share, in a single write.
func Append(path string, e Event) error {
	line, err := json.Marshal(e)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	_, err = file.Write(append(line, '\n'))
	return errors.Join(err, file.Close())
}

// ReadFile hands each event of a file to each, in order, until that fails.
func ReadFile(path string, each func(Event) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var in io.Reader = file
	if strings.HasSuffix(path, ".gz") {
		if in, err = gzip.NewReader(file); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	if err := Decode(in, each); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Decode is ReadFile for a stream that is not compressed.
func Decode(in io.Reader, each func(Event) error) error {
	lines := bufio.NewScanner(in)
	lines.Buffer(nil, 1<<28)
	for n := 1; lines.Scan(); n++ {
		var e Event
		err := json.Unmarshal(lines.Bytes(), &e)
		if err == nil {
			err = each(e)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", n, err)
		}
	}
	return lines.Err()
}
