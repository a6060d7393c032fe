package dispatch

import (
	"cmp"
	"container/heap"
	"hash/crc32"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A series is the state of one stream in one pass. It is kept only while some of its frames
// have no result, so a year of finished runs costs nothing.
type series struct {
	id         frame.Series
	stream     int // its place in Config.Streams, or else a hash of its name
	facts      Facts
	open       frame.Set // due or coming, without a result, and claimed by no other keeper
	taken      frame.Set // the frames that have an item
	items      map[uint32]*item
	deferred   frame.Set // see breakdown.go
	wanted     frame.Set // open, less taken and deferred
	listed     bool      // in its pass's backlog
	strays     frame.Set // claimed here by accident, and already being given back
	headStarts []headStart
	claimAges  []claimAge // see adopted.go
}

// A headStart keeps some keepers from claiming some frames for a moment, so that they do not all race for them.
type headStart struct {
	frames frame.Set
	until  time.Time
	binds  rank // keepers of this rank, and of every worse one, must wait
}

// A rank says how a frame stands to this keeper. Every keeper works out the
// same first choice for a frame, from its name alone.
type rank uint8

const (
	first       rank = iota // this keeper is the frame's first choice
	second                  // it is this site's choice, and the other site is the frame's
	otherKeeper             // another keeper is this site's choice
)

// rank deals each period's frames round the keepers, starting one further on
// each time, so that they get equal numbers and no keeper keeps a hot stream.
func (t *Table) rank(s *series, n uint32) rank {
	keepers := uint64(max(t.self.Keepers, 1))
	turn := uint64(s.stream) + uint64(n)
	switch {
	case int(turn%keepers) != t.self.Keeper:
		return otherKeeper
	case int(turn/keepers%2) != t.self.Site:
		return second
	}
	return first
}

// Changed says that the facts of a series of outputs may have changed.
func (t *Table) Changed(now time.Time, id frame.Series) {
	t.now = now
	t.release(t.refresh(id))
}

// refresh reads a series' facts again, and applies them to its backlog, its pass and its items.
func (t *Table) refresh(id frame.Series) *series {
	s := t.series[id]
	if s == nil {
		stream, listed := t.streams[id.Stream]
		if !listed { // a group
			stream = int(crc32.ChecksumIEEE([]byte(id.Stream)) >> 1)
		}
		s = &series{id: id, stream: stream, items: map[uint32]*item{}}
		t.series[id] = s
	}
	before := s.facts
	s.facts = t.config.Facts(id)

	open := s.facts.Due.Union(s.facts.Coming).Minus(s.facts.Done).Minus(s.facts.Others)
	if !s.facts.active() {
		open = nil
	}
	s.announce(t.now, open.Minus(s.open), before.Others)
	s.open = open
	s.noteClaims(t.now, before)
	if p := t.findPass(PassID{id.Run, id.Pass}); p != nil {
		t.updatePass(p, s, before)
	}
	t.updateSuspects(s, before)
	taken := s.taken
	s.taken = taken.Minus(s.facts.Done) // at once, since each change copies the set
	for n := range taken.All() {
		t.review(s.items[n])
	}
	// A claim whose answer was lost may have been won all the same.
	strays := s.facts.Mine.Minus(s.facts.Done).Minus(s.taken)
	for n := range strays.Minus(s.strays).All() {
		t.actions.Unclaim = append(t.actions.Unclaim, id.At(n))
	}
	s.strays = strays
	t.relist(s)
	return s
}

// announce gives the first-choice keepers a head start on frames that have just
// come open. Those whose claim has lapsed may still be running, on workers that
// took them to another keeper. That keeper's head start comes before everybody's.
func (s *series) announce(now time.Time, opened, wereClaimed frame.Set) {
	s.headStarts = slices.DeleteFunc(s.headStarts, func(n headStart) bool { return !now.Before(n.until) })
	if opened.Empty() {
		return
	}
	s.headStarts = append(s.headStarts, headStart{opened, now.Add(patience), otherKeeper})
	if lapsed := opened.Intersect(wereClaimed); !lapsed.Empty() {
		s.headStarts = append(s.headStarts, headStart{lapsed, now.Add(patience), first}, headStart{lapsed, now.Add(2 * patience), otherKeeper})
	}
}

// barred reports whether a keeper of the given rank must still leave a frame to others.
func (s *series) barred(now time.Time, n uint32, r rank) bool {
	return slices.ContainsFunc(s.headStarts, func(headStart headStart) bool {
		return r >= headStart.binds && now.Before(headStart.until) && headStart.frames.Has(n)
	})
}

// relist brings the backlog up to date with a series' open and taken frames.
func (t *Table) relist(s *series) {
	s.wanted = s.open.Minus(s.taken).Minus(s.deferred)
	if !s.listed && !s.wanted.Empty() {
		p := t.pass(s)
		p.backlog, s.listed = append(p.backlog, s), true
	}
}

// release forgets a series that has nothing left to do or to watch.
func (t *Table) release(s *series) {
	idle := !s.listed && len(s.items) == 0 && s.deferred.Empty() && s.strays.Empty()
	if idle && s.facts.Suspect.Empty() && s.facts.Others.Minus(s.facts.Done).Empty() {
		delete(t.series, s.id)
	}
}

// claim takes up as many of a pass's frames as there are free slots for, up to a limit.
func (t *Table) claim(p *pass, slots *budget, limit int) {
	p.backlog = slices.DeleteFunc(p.backlog, func(s *series) bool {
		s.listed = !s.wanted.Empty()
		if !s.listed {
			t.release(s)
		}
		return !s.listed
	})
	p.queue.look(t.now, p.backlog)
	if len(p.backlog) == 0 || !t.self.Ledger || t.hold.on || t.uncommittedFor(p) >= t.maxUncommitted() {
		p.starved = time.Time{}
		return
	}
	if p.yields {
		limit = max(1-slots.own, 0)
	}
	left := slots.claimable(t, p, limit)
	ask := func(chosen []candidate) int {
		t.take(chosen)
		slots.own, left = slots.own+len(chosen), left-len(chosen)
		return len(chosen)
	}
	if left > 0 {
		ask(t.chooseNewest(p, left))
	}
	if left > 0 {
		p.newestOwes = max(p.newestOwes-ask(t.choose(p, left, slots.own)), 0)
	}
	if left > 0 {
		p.starved = time.Time{}
	} else if p.starved.IsZero() {
		p.starved = t.now
	}
}

// take asks for the claims of some frames. It changes each series' sets once, since each change copies them.
func (t *Table) take(chosen []candidate) {
	numbers := map[*series][]uint32{}
	for _, c := range chosen {
		numbers[c.series] = append(numbers[c.series], c.n)
	}
	for _, c := range chosen {
		if s := c.series; !s.taken.Has(c.n) {
			s.taken = s.taken.Union(frame.SetOf(numbers[s]...))
			t.relist(s)
		}
		t.askClaim(t.item(c.series, c.n))
	}
}

// maxUncommitted bounds the outputs that wait for a commit. Beyond it, more
// processing would only lengthen the queue.
func (t *Table) maxUncommitted() int { return 4*t.counts.Slots + maxClaim }

// uncommittedFor counts the outputs that hold a pass back. Those of later passes, which may find no room for their second copies, do not hold a prompt one.
func (t *Table) uncommittedFor(p *pass) int {
	count := t.counts.Uncommitted
	if p.priority == background {
		return count
	}
	for _, other := range t.passes {
		if other.priority == background {
			count -= other.uncommitted
		}
	}
	return count
}

type candidate struct {
	series *series
	n      uint32
	rank   rank
}

func (c candidate) key() frame.Key { return c.series.id.At(c.n) }

// choose picks up to count frames: this keeper's own, from a window of the
// oldest, and then the others'. The window is wide enough to hold every keeper's
// next claim, so in a backlog they seldom race. The frames of a keeper that is
// busy or gone stay behind, fill the window, and so get taken by the rest.
//
// The others' claims that are on their way still look open, and are about as many as its own.
func (t *Table) choose(p *pass, count, claiming int) []candidate {
	own := 2*count + claiming
	width := own * 2 * max(t.self.Keepers, 1) // for each keeper of two sites
	window := slices.DeleteFunc(t.oldest(p, width), func(c candidate) bool { return c.series.barred(t.now, c.n, c.rank) })
	p.passedOver.note(window, min(2*own, len(window)))
	slices.SortStableFunc(window, func(a, b candidate) int {
		return cmp.Or(p.passedOver.laps[b.key()]-p.passedOver.laps[a.key()], int(a.rank)-int(b.rank))
	})
	window = window[:min(count, len(window))]
	p.passedOver.left -= len(window)
	return window
}

// passedOver knows the frames that have stayed in the window for a lap, in which this keeper chose twice its part
// of one. They go first. Too few to fill the window would otherwise wait for as long as there is any backlog,
// as when their first choice is a site that lacks them.
type passedOver struct {
	laps map[frame.Key]int // of the window's frames when the present lap began
	left int               // how many more frames are to be chosen in that
}

// note begins a lap of some length, if the last is over.
func (o *passedOver) note(window []candidate, length int) {
	if o.left > 0 || len(window) == 0 {
		return
	}
	laps := make(map[frame.Key]int, len(window))
	for _, c := range window {
		count, stayed := o.laps[c.key()]
		if stayed {
			count++
		}
		laps[c.key()] = count
	}
	o.laps, o.left = laps, length
}

// oldest lists a pass's oldest wanted frames, across its streams.
func (t *Table) oldest(p *pass, count int) []candidate {
	next := make(cursors, len(p.backlog))
	for i, s := range p.backlog {
		next[i] = cursor{s, s.wanted, s.wanted[0].From}
	}
	heap.Init(&next)
	var found []candidate
	for len(next) > 0 && len(found) < count {
		c := &next[0]
		found = append(found, candidate{c.series, c.n, t.rank(c.series, c.n)})
		if c.advance() {
			heap.Fix(&next, 0)
		} else {
			heap.Pop(&next)
		}
	}
	return found
}

// A cursor stands at member n of the first range in rest.
type cursor struct {
	series *series
	rest   frame.Set
	n      uint32
}

// advance moves to the next member, and reports whether there is one.
func (c *cursor) advance() bool {
	c.n++
	if c.n == c.rest[0].To {
		c.rest = c.rest[1:]
		if c.rest.Empty() {
			return false
		}
		c.n = c.rest[0].From
	}
	return true
}

// cursors is a heap in the order of frame.Key.Compare.
type cursors []cursor

func (h cursors) Len() int      { return len(h) }
func (h cursors) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *cursors) Push(c any)   { *h = append(*h, c.(cursor)) }

func (h cursors) Less(i, j int) bool {
	if h[i].n != h[j].n {
		return h[i].n < h[j].n
	}
	return h[i].series.id.Stream < h[j].series.id.Stream
}

func (h *cursors) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}
