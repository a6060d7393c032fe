package main

import (
	"io"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/cli"
)

// print writes a value as one line of JSON if that was asked for, and otherwise as forPeople does.
func (s *session) print(value any, forPeople func(w io.Writer)) error {
	return cli.Print(s.out, s.json, value, forPeople)
}

// firstLine keeps a program's error, which may be a whole stack trace, inside its cell.
func firstLine(text string) string {
	line, _, _ := strings.Cut(text, "\n")
	return strings.ReplaceAll(line, "\t", " ")
}
