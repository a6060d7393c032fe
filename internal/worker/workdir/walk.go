package workdir

import (
	"errors"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/halcyon-daq/butterfly/internal/worker/watch"
)

// walk goes along a path as the kernel is about to, and visits each step. It returns the last, unless one before that
// is missing. It passes over the way to plain, a directory to which no link leads.
func walk(
	plain string, e watch.Event, visit func(string) error, readLink func(string) (string, error),
) (string, error) {
	const maxLinks = 40
	at, rest := "/", steps(e.Path)
	if within(plain, e.Path) {
		at, rest = plain, steps(e.Path[len(plain):])
	}
	follows := e.Follows || strings.HasSuffix(e.Path, "/")
	for links := 0; len(rest) > 0 && links <= maxLinks; {
		if at, rest = filepath.Join(at, rest[0]), rest[1:]; at == "/proc/self" || at == "/proc/thread-self" {
			at = "/proc/" + strconv.Itoa(e.Thread)
		}
		if err := visit(at); err != nil || len(rest) == 0 && !follows {
			return at, err
		}
		switch text, err := readLink(at); {
		case err == nil:
			if at = filepath.Dir(at); filepath.IsAbs(text) {
				at = "/"
			}
			rest, links = append(steps(text), rest...), links+1
		case len(rest) > 0 && !errors.Is(err, syscall.EINVAL):
			return "", nil
		}
	}
	return at, nil
}

func steps(path string) []string {
	return strings.FieldsFunc(path, func(r rune) bool { return r == '/' })
}
