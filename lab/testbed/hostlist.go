package testbed

import (
	"errors"
	"fmt"
	"net"
	"os"
	"regexp"
	"slices"
	"strings"
)

// A Listed is one host of the operator's list.
type Listed struct {
	Name string
	// Zone is empty if the host may be put in any.
	Zone string
}

var hostName = regexp.MustCompile(`^[[:alnum:]_][[:alnum:]_.-]*$`)

// LoadHosts reads a list of hosts. Blanks, commas or line ends separate them, and # begins a comment.
// `zone=NAME` after a host says where it is. MPI's `slots=N` is passed over, since the layout says what a host runs.
func LoadHosts(path string) (hosts []Listed, _ error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for i, line := range strings.Split(strings.TrimPrefix(string(text), "\uFEFF"), "\n") {
		line, _, _ = strings.Cut(line, "#")
		earlier := len(hosts)
		for word := range strings.FieldsSeq(strings.ReplaceAll(line, ",", " ")) {
			if hosts, err = withWord(hosts, word, len(hosts) > earlier); err != nil {
				return nil, fmt.Errorf("%s, line %d: %.80q %w", path, i+1, word, err)
			}
		}
	}
	return hosts, nil
}

// withWord adds a word to the list. afterHost says that a host comes before it on its line.
func withWord(hosts []Listed, word string, afterHost bool) ([]Listed, error) {
	key, value, isSetting := strings.Cut(word, "=")
	switch {
	case isSetting && afterHost && key == "zone":
		hosts[len(hosts)-1].Zone = value
		return hosts, nil
	case isSetting && afterHost && key == "slots":
		return hosts, nil
	case isSetting:
		return nil, errors.New("is no host; only zone= and slots= may follow one")
	case net.ParseIP(word) == nil && (!hostName.MatchString(word) || strings.Trim(word, "0123456789.") == ""):
		return nil, errors.New("is no host's name or address")
	case slices.ContainsFunc(hosts, func(h Listed) bool { return strings.EqualFold(h.Name, word) }):
		return nil, errors.New("is listed twice")
	}
	return append(hosts, Listed{Name: word}), nil
}
