package auth

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestARevocationReturnsOnlyOnceItHasCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRevocations()
		var cut atomic.Bool
		if _, err := r.Admit(func() { time.Sleep(time.Second); cut.Store(true) }, Credential{"store", 1}); err != nil {
			t.Fatal(err)
		}
		if r.Add(Serials{"store": 1}); !cut.Load() {
			t.Error("the connection is still open")
		}
		time.Sleep(time.Second)
	})
}

// A node mostly hears of a revocation twice at once: from the keeper that it follows, and from the one that asks it to confirm.
func TestARevocationThatIsHeardTwiceWaitsForTheFirstCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRevocations()
		var cut atomic.Bool
		if _, err := r.Admit(func() { time.Sleep(time.Second); cut.Store(true) }, Credential{"store", 1}); err != nil {
			t.Fatal(err)
		}
		go r.Add(Serials{"store": 1})
		synctest.Wait()
		if r.Add(Serials{"store": 1}); !cut.Load() {
			t.Error("the connection is still open")
		}
		time.Sleep(time.Second)
	})
}
