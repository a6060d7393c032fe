package disk

import (
	"sync"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Their records share writes, and each round changes the pages that the last round's checkpoint has kept at hand.
func TestSmallCopiesOfManyPagesAreWrittenSideBySide(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	d, err := Open(dir, Options{})
	must(t, err)
	d.limits.loadedPages = manyPages + 1
	m := newModel()
	for round := range uint32(3) {
		var writers sync.WaitGroup
		for page := range uint32(2 * manyPages) {
			c := newCopy(raw.At(page*pageFrames+round), page, int64(page)*blockSize/300, frame.Primary)
			m = m.after(put(c))
			writers.Go(func() {
				if _, err := write(d, c); err != nil {
					t.Error(err)
				}
			})
		}
		writers.Wait()
		m = play(t, d, m, note("round", []byte{byte(round)}))
		expect(t, d, m)
	}
	must(t, d.Close())
	d, err = Open(dir, Options{})
	must(t, err)
	expect(t, d, m)
	must(t, d.Close())
}
