package dispatch

import (
	"fmt"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// Counts describes a Table in numbers.
type Counts struct {
	// Workers and Quarantined are up to a quarter of a second old.
	Workers, Quarantined int
	Slots, Busy          int
	// Refused is the slots that are offered beyond Config.MaxSlots, some of them by LastRefused.
	Refused     int
	LastRefused WorkerID
	// Uncommitted is the outputs that wait for their commit.
	Uncommitted int

	// The rest only rise. Speculative ones are among the Attempts; Canaries and Adopted are not.
	ClaimsWon, ClaimsLost                    int
	Attempts, Speculative, Canaries, Adopted int
	Ended                                    [work.Expired + 1]int
}

// Counts describes the table in numbers.
func (t *Table) Counts() Counts { return t.counts }

// Stalled says, for each pass that cannot go on, why not.
func (t *Table) Stalled() map[PassID]string {
	stalled := map[PassID]string{}
	for _, p := range t.passes {
		if p.stalled != "" {
			stalled[p.id] = p.stalled
		}
	}
	return stalled
}

// public is the attempt as people are shown it.
func (a *attempt) public() client.Attempt {
	attempt := client.Attempt{Attempt: a.Attempt, Worker: a.worker.id.Name(), State: a.State.String()}
	if a.State != work.Finished {
		attempt.Error = a.Error
	}
	return attempt
}

// historyKept bounds the ended attempts that a keeper can still tell of.
const historyKept = 1 << 14

// A pastAttempt is one that has ended, and the frame that it was at.
type pastAttempt struct {
	key frame.Key
	client.Attempt
}

// Story lists the attempts at a frame that this keeper remembers, oldest first,
// and says what the frame is waiting for, unless it has its result.
func (t *Table) Story(key frame.Key) (tries []client.Attempt, waiting string) {
	for _, past := range t.history {
		if past.key == key {
			tries = append(tries, past.Attempt)
		}
	}
	it := t.findItem(key)
	if it != nil {
		for _, a := range it.attempts {
			tries = append(tries, a.public())
		}
	}
	return tries, t.whyWaiting(key, it)
}

func (t *Table) whyWaiting(key frame.Key, it *item) string {
	facts, p := t.config.Facts(key.Series()), t.findPass(PassID{key.Run, key.Pass})
	switch {
	case facts.Done.Has(key.N):
		return ""
	case facts.Program == "":
		return "the pass has not begun"
	case facts.Halted != "":
		return facts.Halted
	case !t.self.Ledger:
		return "this keeper cannot reach the ledger"
	case it != nil && len(it.attempts) > 0:
		a := it.attempts[len(it.attempts)-1]
		if a.State == work.Finished {
			return "its output, at " + a.Store + ", is being copied and committed"
		}
		return "it is being processed by " + a.worker.id.Name()
	case facts.Others.Has(key.N):
		return "another keeper has claimed it"
	case facts.Coming.Has(key.N):
		return "it is on its way from its buffer"
	case !facts.Due.Has(key.N) && facts.Scope != nil:
		return "some of its inputs are neither at this site nor known to be lost"
	case !facts.Due.Has(key.N):
		return "this site has no readable copy, or the pass does not select it"
	case p != nil && p.stalled != "":
		return "the pass is stalled: " + p.stalled
	case it != nil && it.awaitsProgram():
		return "it has failed, and waits until the program has succeeded on later frames"
	case it != nil && t.leftToOtherSite(it):
		return "it has failed twice at this site, and is left to the other"
	case it != nil && it.deadly():
		return "workers have died while on it, and it waits to see whether they also die without it"
	case it != nil && it.failures() > 0:
		return fmt.Sprintf("it has failed %d times, and its workers are being tried on other frames", it.failures())
	}
	return "it is waiting for a free worker"
}
