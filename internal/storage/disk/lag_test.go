package disk

import "testing"

type idleFile struct{ file }

func (idleFile) WriteAt(p []byte, _ int64) (int, error) { return len(p), nil }
func (idleFile) WriteRun([][]byte, int64) error         { return nil }

// Bug 1611. A write to the page cache ends on a hung device too.
func TestOnlyADirectWriteShowsThatTheDeviceWorks(t *testing.T) {
	for name, write := range map[string]func(file){
		"one part":      func(f file) { _, _ = f.WriteAt(nil, 0) },
		"several parts": func(f file) { _ = f.WriteRun(nil, 0) },
	} {
		for _, direct := range []bool{false, true} {
			lag := newLagMeter()
			f, _ := timedFS{lag: lag}.timed(idleFile{}, direct, nil)
			if write(f); lag.look().wrote != direct {
				t.Errorf("a write of %s, direct %v, counts as the device's: %v", name, direct, !direct)
			}
		}
	}
}
