package assert

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestABrokenInvariantEndsEvenAProcessThatRecovers(t *testing.T) {
	const asChild = "BUTTERFLY_TEST_ASSERT"
	if os.Getenv(asChild) != "" {
		defer func() { _ = recover() }()
		That(true, "this holds", 0)
		That(false, "a frame is saved", "frame 7")
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+t.Name(), "-test.timeout=1m")
	child.Env = append(os.Environ(), asChild+"=1")
	output, err := child.CombinedOutput()
	if err == nil || !strings.Contains(string(output), "panic: this is a bug in Butterfly: a frame is saved, but not for frame 7") {
		t.Errorf("got %v:\n%s", err, output)
	}
}
