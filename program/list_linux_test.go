package program

import (
	"io"
	"os"
	"strings"
	"testing"
)

// Bug 3105.
func TestAWrappersPipedListIsLeftAlone(t *testing.T) {
	for _, lines := range []int{2, 100_000, 10_000_000} {
		list, into, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		defer list.Close()
		text := strings.Repeat("calo\n", lines)
		go func() {
			defer into.Close()
			_, _ = into.WriteString(text)
		}()
		data, err := besideInputs(list)
		if err != nil && len(text) > 1<<20 { // only root may have so large a pipe
			continue
		}
		if left, _ := io.ReadAll(list); string(data) != text || string(left) != text {
			t.Errorf("of %d bytes it read %d, and left %d: %v", len(text), len(data), len(left), err)
		}
	}
}
