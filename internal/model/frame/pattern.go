package frame

import (
	"path"
	"strings"
)

// Matches reports whether a pattern matches a name, as in a shell. A malformed one matches nothing.
func Matches(pattern, name string) bool {
	matches, _ := path.Match(strings.ReplaceAll(pattern, "[!", "[^"), name)
	return matches
}
