package main

import (
	"errors"
	"fmt"
	"path"
	"strconv"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

const frameMark = "{frame}"

// A pattern says which names in a directory are frames. Its two parts match as in a shell, with digits between them.
type pattern struct {
	before, after string
	hasNumber     bool // otherwise `before` is the whole pattern
}

func parsePattern(text string) (p pattern, _ error) {
	if text == "" {
		return p, errors.New("--follow needs to know which names are frames: add, for example, " +
			"--pattern 'run7-{frame}.raw', or --pattern '*.raw' to number the files as they come")
	}
	p.before, p.after, p.hasNumber = strings.Cut(strings.ReplaceAll(text, "[!", "[^"), frameMark)
	switch {
	case strings.ContainsAny(p.before+p.after, "{}"):
		return p, fmt.Errorf("--pattern %q may have %s once, and no other braces", text, frameMark)
	case strings.Contains(text, "/"):
		return p, fmt.Errorf("--pattern %q is for a file's name, and cannot have a slash", text)
	}
	for _, part := range []string{p.before, p.after} {
		if _, err := path.Match(part, ""); err != nil {
			return p, fmt.Errorf("--pattern %q: %w", text, err)
		}
	}
	return p, nil
}

// match reports whether a name is a frame's, and gives its number if the pattern has one.
func (p pattern) match(name string) (n uint32, matches bool, _ error) {
	if strings.HasPrefix(name, ".") && !strings.HasPrefix(p.before, ".") { // as in a shell
		return 0, false, nil
	}
	if !p.hasNumber {
		return 0, fits(p.before, name), nil
	}
	numbers := p.numbersIn(name)
	if len(numbers) == 0 {
		return 0, false, nil
	}
	if len(numbers) > 1 {
		return 0, false, fmt.Errorf("the pattern lets %s be frame %s", name, strings.Join(numbers, " or "))
	}
	number, err := strconv.ParseUint(numbers[0], 10, 32)
	if err != nil || number > frame.MaxN {
		return 0, false, fmt.Errorf("%s has a number that is too large for a frame", name)
	}
	return uint32(number), true, nil
}

// numbersIn gives the digits of every way in which a name matches. A star beside {frame} takes none of its digits.
func (p pattern) numbersIn(name string) (numbers []string) {
	isDigit := func(i int) bool { return 0 <= i && i < len(name) && '0' <= name[i] && name[i] <= '9' }
	for from := range len(name) {
		if !isDigit(from) || isDigit(from-1) && strings.HasSuffix(p.before, "*") || !fits(p.before, name[:from]) {
			continue
		}
		for to := from + 1; isDigit(to - 1); to++ {
			if (!isDigit(to) || !strings.HasPrefix(p.after, "*")) && fits(p.after, name[to:]) {
				numbers = append(numbers, name[from:to])
			}
		}
	}
	return numbers
}

func fits(part, text string) bool {
	matches, _ := path.Match(part, text) // parsePattern has checked it
	return matches
}
