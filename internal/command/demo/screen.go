package demo

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"time"
)

// A screen is lines that stay, above a picture that is redrawn in place. Without
// a terminal, the picture is written only by snapshot.
type screen struct {
	out      io.Writer
	terminal bool
	began    time.Time

	mu      sync.Mutex
	picture []string
}

// A colour is an ANSI rendition. Shapes tell states apart without it.
type colour string

const (
	bold   colour = "1"
	faint  colour = "2"
	red    colour = "31"
	green  colour = "32"
	yellow colour = "33"
	cyan   colour = "36"
)

func (s *screen) paint(c colour, text string) string {
	if !s.terminal {
		return text
	}
	return "\x1b[" + string(c) + "m" + text + "\x1b[0m"
}

// say tells the next step of the story.
func (s *screen) say(format string, args ...any) {
	clock := fmt.Sprintf("%4.0fs  ", time.Since(s.began).Seconds())
	s.print(s.paint(faint, clock) + fmt.Sprintf(format, args...))
}

func (s *screen) print(lines ...string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.draw(lines, s.picture)
}

func (s *screen) show(picture []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.draw(nil, picture)
}

// snapshot keeps the picture as it is now.
func (s *screen) snapshot() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.draw(s.picture, s.picture)
}

// draw makes one write, and clears only behind what it has written, so that nothing flickers.
func (s *screen) draw(lines, picture []string) {
	var text strings.Builder
	if !s.terminal {
		for _, line := range lines {
			text.WriteString(strings.TrimRight(line, " ") + "\n")
		}
	} else {
		// Without wrapping, a picture takes one row a line however narrow the terminal.
		const up, clearLine, clearBelow, noWrap, wrap = "\x1b[A", "\x1b[K", "\x1b[J", "\x1b[?7l", "\x1b[?7h"
		text.WriteString("\r" + strings.Repeat(up, len(s.picture)))
		for _, line := range lines {
			text.WriteString(line + clearLine + "\n")
		}
		for _, line := range picture {
			text.WriteString(noWrap + line + wrap + clearLine + "\n")
		}
		text.WriteString(clearBelow)
	}
	s.picture = picture
	fmt.Fprint(s.out, text.String())
}
