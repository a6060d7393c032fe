package cli

import (
	"io"
	"strings"
	"testing"
)

// Bug 2509.
func TestTextForPeopleSteersNoTerminal(t *testing.T) {
	var out strings.Builder
	err := Print(&out, false, nil, func(w io.Writer) { Row(w, "µs", "\x1b[2J\r\u009bwell") })
	if want := `µs  \x1b[2J\r\u009bwell` + "\n"; err != nil || out.String() != want {
		t.Errorf("got %q, %v", &out, err)
	}
}
