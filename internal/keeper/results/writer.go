package results

import (
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
)

const (
	// Tick is how often Next is to be asked while anything waits, or the keeper is Beating.
	Tick = 50 * time.Millisecond
	// pipeline is how many writes may be on their way. What comes meanwhile goes together in the next, so batches grow
	// with the load. Most of what a transaction costs is raft's messages, however little it carries.
	pipeline = 2
	// A nearby ledger answers so soon that nothing would gather by itself. See GatherNext.
	gatherEach, maxGather = 2 * time.Millisecond, 25 * time.Millisecond

	RetryGap      = 200 * time.Millisecond // from the start of a write that failed
	announceGap   = time.Second
	tidyGap       = time.Second // between searches for claims that are finished
	maxInFlight   = 16          // beyond the pipeline, one goes each beat
	maxPassesSent = 22          // in one write, with four conditions each: within etcd's default of 128
	maxTidied     = 64
	// maxWriteWeight bounds each of a write's commits, claim and tidying, so
	// that together they are within etcd's default of 1.5 MB.
	maxWriteWeight = 256 << 10
)

// writer is the part of a Core that decides what goes into each transaction.
type writer struct {
	session  int64
	commits  []*Proposal // oldest first; answered ones are dropped lazily
	inFlight int
	pause    time.Time // no write before this
	wroteAt  time.Time

	untidy   bool // a claim may be keeping another keeper from a frame
	tidiedAt time.Time
	tidying  map[string]*Write // by claim

	announcedAt time.Time // when it last wrote its live key
}

// A Write is one transaction: a batch of commits, a claim, and small upkeep.
// Nothing in it is conditional on what other keepers commit or claim, so keepers
// make each other try again only when a pass's Control changes.
type Write struct {
	Txn
	proposals []*Proposal
	tasks     int // that it claims or commits
	sent      time.Time
}

// GatherNext is how long to wait before asking for the next write. One that had company is a sign of more to come.
func (w *Write) GatherNext() time.Duration {
	return min(gatherEach*time.Duration(max(w.tasks-1, 0)), maxGather)
}

// SetSession says which session claims are to hang on; 0 for none.
func (c *Core) SetSession(session int64) { c.session, c.announcedAt = session, time.Time{} }

// Next returns the write to make now, if any. The caller must report its outcome
// to Finished, and should ask again after each call to the Core and every Tick.
func (c *Core) Next(now time.Time) *Write {
	c.listen(now)
	full := c.inFlight == maxInFlight || c.inFlight >= pipeline && now.Sub(c.wroteAt) < beatGap
	if !c.loaded || full || now.Before(c.pause) {
		return nil
	}
	w := &Write{sent: now}
	if c.seen.identity() == "" {
		w.If = []Condition{noIdentity(), absent(closedKey)}
		w.Then = []Op{{Key: nodeKey(kindHead, identityMark+c.bootID), Value: encode(origin{Incarnation: c.Incarnation})}}
	} else {
		c.addCommits(w)
		if c.session != 0 {
			c.addClaim(w)
			c.addAnnouncement(w, now)
			c.addTidying(w, now)
			c.addTakeover(w)
		}
	}
	if len(w.Then) == 0 && !c.beatDue(now) {
		return nil
	}
	w.Txn = *c.guarded(w.Txn)
	c.inFlight++
	c.wroteAt = now
	return w
}

// Finished takes a write's outcome. Unless it is known to have been made, all
// that it carried is sent again.
func (c *Core) Finished(w *Write, made bool) {
	c.inFlight--
	maps.DeleteFunc(c.tidying, func(_ string, carrier *Write) bool { return carrier == w })
	if made {
		return
	}
	for _, t := range w.proposals {
		if t.carrier == w {
			t.carrier = nil
		}
	}
	c.untidy, c.pause = true, w.sent.Add(RetryGap)
}

func (w *Write) carry(t *Proposal) {
	t.carrier, w.proposals = w, append(w.proposals, t)
	w.tasks += max(len(t.keys), 1)
}

// addCommits appends one entry to the log of each pass that has results waiting.
func (c *Core) addCommits(w *Write) {
	c.commits = slices.DeleteFunc(c.commits, (*Proposal).Answered)
	batches, weight := map[passID][]*Result{}, 0
	for _, t := range c.commits {
		if len(batches) == maxPassesSent || weight > maxWriteWeight {
			break
		}
		id := passOf(t.result.Key)
		// A pass's first result fixes the build that its keeper chose. The others wait to be refused.
		otherBuild := len(batches[id]) > 0 && batches[id][0].ProgramID != t.result.ProgramID
		if t.carrier == nil && !otherBuild {
			batches[id], weight = append(batches[id], t.result), weight+t.result.weight()
			w.carry(t)
		}
	}
	for _, id := range slices.SortedFunc(maps.Keys(batches), passID.compare) {
		key := id.logKey(c.revision, c.nonce())
		control := c.controls[id]
		w.If = append(w.If, present(id.key(kindBegun)), absent(key), writtenAt(id.key(kindControl), control.revision))
		w.If = append(w.If, absent(goneKey(id.run)))
		w.Then = append(w.Then, Op{Key: key, Value: encodeResults(batches[id])})
		if build := batches[id][0].ProgramID; control.ProgramID != build {
			control.ProgramID = build
			w.Then = append(w.Then, Op{Key: id.key(kindControl), Value: encode(control.Control)})
		}
	}
}

// addClaim adds one claim, for all the frames that waiting proposals still want.
func (c *Core) addClaim(w *Write) {
	var keys []frame.Key
	var proposals []*Proposal
	for _, t := range c.claiming {
		if t.carrier != nil || len(keys) > 0 && len(keys)+len(t.keys) > maxClaim {
			continue
		}
		before := len(keys)
		for _, k := range t.keys {
			if c.wanted(k) {
				keys = append(keys, k)
			}
		}
		if len(keys) == before {
			c.grant(t)
		} else {
			proposals = append(proposals, t)
		}
	}
	c.claiming = slices.DeleteFunc(c.claiming, (*Proposal).Answered)
	if len(keys) == 0 {
		return
	}
	key := nodeKey(kindClaim, c.keeper) + "/" + c.nonce()
	for _, t := range proposals {
		t.claimKeys = append(t.claimKeys, key)
		w.carry(t)
	}
	w.Then = append(w.Then, Op{Key: key, Value: deflate(partsOf(keys)), Session: c.session})
}

// addAnnouncement adds this keeper's live key, unless the ledger has it on the present session.
func (c *Core) addAnnouncement(w *Write, now time.Time) {
	stale := c.live[c.keeper].Session != c.session
	if stale && now.Sub(c.announcedAt) >= announceGap {
		c.announcedAt = now
		w.Then = append(w.Then, Op{Key: nodeKey(kindLive, c.keeper), Session: c.session})
	}
}

// addTidying adds the changes to this keeper's claims that tidy finds. Unless they are urgent
// or overdue, they wait for a write that is being made anyway.
func (c *Core) addTidying(w *Write, now time.Time) {
	if !c.untidy && now.Sub(c.tidiedAt) < tidyGap {
		return
	}
	ops, urgent := c.tidy()
	overdue := now.Sub(c.tidiedAt) >= timing.LedgerSession
	if len(ops) > 0 && len(w.Then) == 0 && !urgent && !overdue {
		c.untidy = false
		return
	}
	c.untidy, c.tidiedAt = urgent && len(ops) == maxTidied, now
	for _, op := range ops {
		c.tidying[op.Key] = w
	}
	w.Then = append(w.Then, ops...)
}
