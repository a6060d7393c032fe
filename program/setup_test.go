package program

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
)

func TestASetupRunsOnceForEachOfItsSettings(t *testing.T) {
	var loads atomic.Int64
	process := withSetup(func(s Settings) (string, error) {
		if loads.Add(1); s.Parameters["gain"] == "bad" {
			return "", errors.New("a bad gain")
		}
		return s.Parameters["gain"] + s.File("cal"), nil
	}, func(_ Frame, loaded string) ([]byte, error) { return []byte(loaded), nil })
	ask := func(gain, file string) {
		got, err := process(Frame{Parameters: map[string]string{"gain": gain}, Files: map[string]string{"cal": file}})
		if (err != nil) != (gain == "bad") || err == nil && string(got) != gain+file {
			t.Errorf("%s and %s give %q, %v", gain, file, got, err)
		}
	}
	expect := func(want int64, of string) {
		if got := loads.Swap(0); got != want {
			t.Errorf("%s took %d loads, not %d", of, got, want)
		}
	}
	var tasks sync.WaitGroup
	for n := range 48 {
		tasks.Go(func() { ask(fmt.Sprint(n%2), fmt.Sprint("/", n%3)) })
	}
	tasks.Wait()
	expect(6, "six settings")
	ask("bad", "")
	ask("bad", "")
	expect(2, "two failures")
	for n := range keptSetups {
		ask("0", "/0")
		ask("new", fmt.Sprint(n))
	}
	ask("1", "/1")
	expect(keptSetups+1, "new settings beside a busy one, and then a forgotten one")
}
