package program

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// An Input is a frame that a task reads, or an output of the pass before.
type Input struct {
	Stream string `json:"stream"`
	Frame  uint32 `json:"frame"`
	// Path is where its verified bytes are, until the task ends.
	Path string `json:"path,omitempty"`
	// Files has the path of each file that was committed with an output, by its name.
	Files map[string]string `json:"files,omitempty"`
	// Attributes are what a frame's sender said about it, such as its "name" and "time".
	Attributes map[string]string `json:"attributes,omitempty"`
	// Missing, if set, says why there are no bytes, such as "lost" or "failed".
	Missing string `json:"missing,omitempty"`
	// Data stands in for the file, in a test or a simulation.
	Data []byte `json:"-"`
}

// Read returns the input's bytes. To keep a large one out of memory, open its Path instead.
func (in Input) Read() ([]byte, error) {
	switch {
	case in.Missing != "":
		return nil, fmt.Errorf("frame %d of %s is missing: %s", in.Frame, in.Stream, in.Missing)
	case in.Path == "":
		return in.Data, nil
	}
	return os.ReadFile(in.Path)
}

// File is the path of one of the pass's files, or empty if the pass has none of that name.
func (f Frame) File(name string) string {
	variable := Variable("FILE", name)
	for given, path := range f.Files {
		if Variable("FILE", given) == variable {
			return path
		}
	}
	return os.Getenv(variable)
}

// OutputPath is where to write a file that is to be committed with the output. Close it before the task ends.
// In a program that is tried from a shell, it lies in the working directory.
func (f Frame) OutputPath(name string) string {
	dir := cmp.Or(f.OutputDir, os.Getenv("BUTTERFLY_OUTPUT_DIR"))
	if dir == "" && f.Attempt != "" { // a wrapper has dropped it, and the file must not be lost unnoticed
		dir = os.DevNull + "/BUTTERFLY_OUTPUT_DIR is not set"
	}
	_ = os.Mkdir(dir, 0o700) // mostly it is there, and writing the file says what else is wrong
	return filepath.Join(dir, name)
}

// Variable names the environment variable of a "FILE" or a "PARAM".
func Variable(kind, name string) string {
	return "BUTTERFLY_" + kind + "_" + strings.Map(func(r rune) rune {
		if 'A' <= r && r <= 'Z' || '0' <= r && r <= '9' {
			return r
		}
		return '_'
	}, strings.ToUpper(name))
}

// readInputs reads the file that $BUTTERFLY_INPUTS names.
func readInputs(path string) (inputs []Input, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for lines := json.NewDecoder(file); lines.More(); {
		var in Input
		if err := lines.Decode(&in); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		inputs = append(inputs, in)
	}
	return inputs, nil
}
