package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"strings"

	"golang.org/x/term"

	"github.com/halcyon-daq/butterfly/internal/command/cli"
)

// interactive reports whether there is a person to ask.
func (s *session) interactive() bool {
	return term.IsTerminal(int(os.Stdin.Fd())) && cli.IsTerminal(s.notes)
}

// confirm asks a question, and reports whether the answer is yes.
func (s *session) confirm(ctx context.Context, question string) bool {
	fmt.Fprintf(s.notes, "%s [y/N] ", question)
	line := make(chan string, 1)
	go func() {
		text, _ := bufio.NewReader(s.in).ReadString('\n') // no answer means no
		line <- strings.ToLower(strings.TrimSpace(text))
	}()
	select {
	case answer := <-line:
		return answer == "y" || answer == "yes"
	case <-ctx.Done():
		return false
	}
}
