package lockstep

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestASeedDecidesEverythingAndSignalsReachTimers(t *testing.T) {
	binary, err := Build("./testdata/tangle", t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	play := func(seed, collectAt string) string {
		cmd := exec.Command(binary, seed)
		cmd.Env = append(os.Environ(), "GOGC="+collectAt)
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return string(out)
	}
	first := play("1", "off")
	for _, collectAt := range []string{"1", "50", "100", "400"} {
		if play("1", collectAt) != first {
			t.Errorf("the same seed did something else with GOGC=%s", collectAt)
		}
	}
	if play("2", "off") == first {
		t.Error("two seeds did the same")
	}
	if ticks := first[strings.LastIndex(first, "\n"):]; ticks != "\n 1 11 11" {
		t.Errorf("a process that was paused, resumed and killed ticked %q", ticks)
	}
}
