package family

import "testing"

func TestGosRuntimeIsNotTakenForAHandlerAsItStarts(t *testing.T) {
	const installed = 0x7fc1feff // the first 31 signals of any Go program
	for count := range 32 {
		f := &Family{mayCatch: map[int]bool{}}
		f.noteHandlers(1, status{found: true, running: true, caught: installed & (1<<count - 1)})
		if f.noteHandlers(1, status{found: true}); f.MayHideAStop() {
			t.Errorf("it is, after %d signals", count)
		}
	}
}
