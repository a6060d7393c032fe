package resultdb_test

import (
	"errors"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func (k *resultDB) control(t testing.TB, change func(*results.Control)) {
	t.Helper()
	retry(t, func() error { return k.ChangeControl(t.Context(), 1, frame.Prompt, change) })
}

func ofBuild(n uint32, build string) results.Result {
	r := attempt(n, "first")
	r.ProgramID = build
	return r
}

// inTransit has a keeper commit a result, and returns the transaction instead of making it.
func (k *resultDB) inTransit(t testing.TB, r results.Result) results.Txn {
	caught := make(chan results.Txn, 1)
	k.link.write.Store(new(func(txn results.Txn) bool {
		if len(txn.If) > 3 { // more than every transaction has
			select {
			case caught <- txn:
			default:
			}
		}
		return true
	}))
	go k.Commit(t.Context(), r) //nolint:errcheck // it is never made
	return <-caught
}

func TestACommitOnItsWayIsRefusedOnceThePassHasChanged(t *testing.T) {
	for name, change := range map[string]func(*results.Control){
		"cancelled":     func(c *results.Control) { c.Cancelled = true },
		"paused":        func(c *results.Control) { c.Paused = true },
		"another build": func(c *results.Control) { c.ProgramID = "v2" },
	} {
		t.Run(name, func(t *testing.T) {
			b := newBed(t)
			one, other := b.keeper("one"), b.keeper("other")
			one.commit(t, ofBuild(0, "v1"))
			late := other.inTransit(t, ofBuild(1, "v1"))
			one.control(t, change)
			made, _, err := other.link.Ledger.Write(t.Context(), late)
			if made || err != nil {
				t.Errorf("the late commit: made %t, %v", made, err)
			}
			if _, err := one.Commit(t.Context(), ofBuild(2, "v1")); err == nil {
				t.Error("a new commit was taken")
			}
			if won, err := one.Commit(t.Context(), ofBuild(0, "v1")); !won || err != nil {
				t.Errorf("the result from before: won %t, %v", won, err)
			}
		})
	}
}

func TestAPassKeepsToTheBuildOfItsFirstResult(t *testing.T) {
	b := newBed(t)
	one, other := b.keeper("one"), b.keeper("other")
	rival := other.inTransit(t, ofBuild(1, "v2"))
	one.commit(t, ofBuild(0, "v1"))
	if made, _, _ := other.link.Ledger.Write(t.Context(), rival); made {
		t.Error("two builds both came first")
	}
	restarted := b.loaded("third")
	if _, err := restarted.Commit(t.Context(), ofBuild(1, "v2")); !errors.Is(err, results.ErrOtherBuild) {
		t.Errorf("another build: %v", err)
	}
	restarted.control(t, func(c *results.Control) { c.ProgramID = "v2" })
	restarted.commit(t, ofBuild(1, "v2"))
	if listed, _ := restarted.list(t, ""); len(listed) != 2 || listed[0].ProgramID != "v1" || listed[1].ProgramID != "v2" {
		t.Errorf("listed %+v", listed)
	}
}

func TestACancelledPassIsNeverResumed(t *testing.T) {
	k := newBed(t).keeper("one")
	k.control(t, func(c *results.Control) { c.Cancelled = true })
	if err := k.ChangeControl(t.Context(), 1, frame.Prompt, func(c *results.Control) { *c = results.Control{} }); !errors.Is(err, results.ErrCancelled) {
		t.Errorf("got %v", err)
	}
}
