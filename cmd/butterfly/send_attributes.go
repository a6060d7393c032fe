package main

import (
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// withAttributes gives each frame the common attributes, or its file's.
func (s *session) withAttributes(
	to client.Name, common map[string]string, frames iter.Seq2[numbered, error],
) iter.Seq2[numbered, error] {
	return func(yield func(numbered, error) bool) {
		unnamed := client.EncodeAttributes(common)
		for f, err := range frames {
			if f.attributes = unnamed; err == nil && f.file != "" {
				to.Frame = f.n
				f.attributes, err = s.attributesOfFile(f.file, to, common)
			}
			if !yield(f, err) {
				return
			}
		}
	}
}

// attributesOfFile are those in .NAME.attributes beside it, or else its name and the common ones. A name that is
// the one that `get` or `salvage` would give this frame is left out, so that their files can be sent again.
// So is a name that cannot be kept as it is, since that must not cost the frame.
func (s *session) attributesOfFile(path string, to client.Name, common map[string]string) (string, error) {
	dir, name := filepath.Split(path)
	beside := filepath.Join(dir, "."+name+".attributes")
	if text, err := readWhole(beside); err == nil {
		given, err := frame.ParseAttributes(strings.NewReplacer("\r", "", "\n", "").Replace(string(text)))
		if err != nil {
			return "", fmt.Errorf("%s was not sent, because of %s: %w", path, beside, err)
		}
		return string(given), nil
	} else if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENAMETOOLONG) {
		return "", err
	}
	values := map[string]string{}
	number, err := strconv.ParseUint(name, 10, 32)
	if (err != nil || uint32(number) != to.Frame) && name != numberedFile(to) {
		values["name"] = name
	}
	maps.Copy(values, common)
	if _, err := frame.AttributesOf(values); err != nil {
		fmt.Fprintf(s.notes, "Warning: %q is sent as frame %d without its name: %v.\n", path, to.Frame, err)
		values = common
	}
	return client.EncodeAttributes(values), nil
}

// parseAttributes refuses now what a buffer would refuse once a pipe had been read.
func parseAttributes(pairs []string) (map[string]string, error) {
	values := map[string]string{}
	for _, pair := range pairs {
		key, value, isPair := strings.Cut(pair, "=")
		if _, repeated := values[key]; !isPair || repeated {
			return nil, cli.UsageError(fmt.Errorf("--attribute %.60q is not KEY=VALUE with a key of its own", pair))
		}
		values[key] = value
	}
	if _, err := frame.AttributesOf(values); err != nil {
		return nil, cli.UsageError(fmt.Errorf("--attribute: %w", err))
	}
	return values, nil
}
