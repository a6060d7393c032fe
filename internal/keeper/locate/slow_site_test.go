package locate

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// Bug 3006.
func TestASlowSiteHoldsUpAFileNoLongerThanADarkOne(t *testing.T) {
	for name, c := range map[string]struct {
		farTakes, want time.Duration
		near           error
	}{
		"a quick site":                 {time.Second, time.Second, nil},
		"a slow site":                  {time.Hour, 4 * time.Second, nil},
		"a slow site and no neighbour": {time.Hour, time.Hour, protocol.ErrNoStore},
	} {
		synctest.Test(t, func(t *testing.T) {
			var copies sync.WaitGroup
			began := time.Now()
			far := func() error { time.Sleep(c.farTakes); return nil }
			err := farOrElseNear(&copies, 4*time.Second, far, func(error) error { return c.near })
			if took := time.Since(began); err != nil || took != c.want {
				t.Errorf("with %s, the file was safe after %s, not %s: %v", name, took, c.want, err)
			}
			if copies.Wait(); time.Since(began) != c.farTakes {
				t.Errorf("with %s, the other site's copy did not go on", name)
			}
		})
	}
}
