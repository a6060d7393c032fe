package disk

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// smalls are the first frame of each of some pages, so that they are spread over an array's disks.
func smalls(count uint32) (all []Small) {
	for n := range count {
		c := newCopy(raw.At(n*pageFrames), n, int64(n)*100, frame.Primary)
		all = append(all, Small{c, content(c)})
	}
	return all
}

func TestCopiesThatComeTogetherShareTheirSyncsAndFailAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(t, "a")
		all := smalls(200)
		must(t, m.put(all[1].Copy))
		all[2].Copy.Mark = frame.Marks
		var syncs atomic.Int32
		m.drives["a"].Before = func(step, _ string) error {
			if step == "sync" {
				syncs.Add(1)
			}
			return nil
		}
		var kept frame.Set
		m.PutSmall(all, func(outcomes []Outcome) {
			for _, o := range outcomes {
				if (o.Err != nil) != (o.Index == 2) || o.Err == nil && o.Kept != all[o.Index].Copy {
					t.Errorf("copy %d: %+v", o.Index, o)
				} else if o.Err == nil {
					kept = kept.With(o.Kept.Key.N)
				}
			}
		})
		if syncs.Load() != 2 || kept.Len() != len(all)-1 {
			t.Errorf("%d copies were kept with %d syncs", kept.Len(), syncs.Load())
		}
		m.check(kept, 0)
	})
}

func TestSmallCopiesDoNotWaitForAnotherDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(t, "a", "b")
		m.drives["a"].hung.Store(true)
		var mu sync.Mutex
		var told []Outcome
		m.PutSmall(smalls(40), func(outcomes []Outcome) {
			mu.Lock()
			defer mu.Unlock()
			if len(told) == 0 && (outcomes[0].Err != nil || m.volumes[0].Problem() != nil) {
				t.Error("the sound disk's copies waited for the hung one to be given up")
			}
			told = append(told, outcomes...)
		})
		m.drives["a"].hung.Store(false)
		time.Sleep(time.Second)
		for _, o := range told {
			has := m.on(1).Has(uint32(o.Index) * pageFrames)
			if has != (o.Err == nil) || !has && !errors.Is(o.Err, ErrOutOfService) {
				t.Errorf("copy %d: %v", o.Index, o.Err)
			}
		}
		if len(told) != 40 || m.on(1).Len() == 40 {
			t.Errorf("%d copies have an outcome, and %d are on the sound disk", len(told), m.on(1).Len())
		}
	})
}
