package cli

import (
	"io"
	"regexp"
	"strconv"
	"strings"
	"unicode"
)

// ForPeople escapes the control characters in all that is written, but for newlines and tabs.
// What one user has written then cannot steer another's terminal.
func ForPeople(w io.Writer) io.Writer { return escaping{w} }

var control = regexp.MustCompile(`[^\P{Cc}\n\t]`)

type escaping struct{ to io.Writer }

func (e escaping) Write(p []byte) (int, error) {
	_, err := e.to.Write(control.ReplaceAllFunc(p, func(character []byte) []byte {
		return []byte(strings.Trim(strconv.Quote(string(character)), `"`))
	}))
	return len(p), err
}

// unescaped undoes ForPeople.
func unescaped(w io.Writer) io.Writer {
	if e, ok := w.(escaping); ok {
		return e.to
	}
	return w
}

// OneLine gives a value whole, and in quotes if it would not stay within its cell.
func OneLine(value string) string {
	if strings.ContainsFunc(value, unicode.IsControl) {
		return strconv.Quote(value)
	}
	return value
}
