package program

import (
	"sync"
	"testing"
)

// Bug 3104.
func TestAProcessRunsOneSetupOnly(t *testing.T) {
	t.Setenv(SetupVariable, `{"gain":"2"}`)
	t.Setenv(SetupFilesVariable, `{"cal":"/a"}`)
	loads := 0
	l := &loader[string]{setup: func(s Settings) (string, error) {
		loads++
		return s.Parameters["gain"] + s.File("cal"), nil
	}}
	if err := l.loadFirst(); err != nil || loads != 1 {
		t.Fatalf("before the first task it made %d loads: %v", loads, err)
	}
	var tasks sync.WaitGroup
	for _, gain := range []string{"2", "3"} {
		for _, file := range []string{"/a", "/b"} {
			tasks.Go(func() {
				got, err := l.get(Settings{map[string]string{"gain": gain}, map[string]string{"cal": file}})
				if isOwn := gain+file == "2/a"; isOwn != (err == nil) || isOwn && got != "2/a" {
					t.Errorf("%s and %s give %q, %v", gain, file, got, err)
				}
			})
		}
	}
	if tasks.Wait(); loads != 1 {
		t.Errorf("it made %d loads", loads)
	}
}
