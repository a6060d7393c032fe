package sim

import "time"

var epoch = time.Unix(1e9, 0)

// A clock is virtual time, and all that is due to happen.
type clock struct {
	t   time.Duration // since the simulation began
	now time.Time     // the same, as the state machines take it

	// events is a binary heap. It is written out because container/heap would allocate for each.
	events []event
	count  uint64
}

type event struct {
	at    time.Duration
	order uint64 // breaks ties
	by    *process
	do    func()
}

func (e *event) before(o *event) bool { return e.at < o.at || e.at == o.at && e.order < o.order }

func (c *clock) after(d time.Duration, do func()) { c.add(d, nil, do) }

func (c *clock) every(d time.Duration, do func()) {
	var again func()
	again = func() {
		do()
		c.after(d, again)
	}
	c.after(d, again)
}

func (c *clock) add(d time.Duration, by *process, do func()) {
	c.count++
	c.events = append(c.events, event{c.t + d, c.count, by, do})
	heap := c.events
	for i := len(heap) - 1; i > 0 && heap[i].before(&heap[(i-1)/2]); i = (i - 1) / 2 {
		heap[i], heap[(i-1)/2] = heap[(i-1)/2], heap[i]
	}
}

// next runs the next event, or else moves on to the end and reports false.
func (c *clock) next(end time.Duration) bool {
	if len(c.events) == 0 || c.events[0].at > end {
		c.t, c.now = end, epoch.Add(end)
		return false
	}
	e := c.pop()
	c.t, c.now = e.at, epoch.Add(e.at)
	if e.by != nil {
		e.by.do(e.do)
	} else {
		e.do()
	}
	return true
}

func (c *clock) pop() event {
	first, last := c.events[0], len(c.events)-1
	c.events[0], c.events[last] = c.events[last], event{}
	c.events = c.events[:last]
	for heap, i, child := c.events, 0, 1; child < last; i, child = child, 2*child+1 {
		if child+1 < last && heap[child+1].before(&heap[child]) {
			child++
		}
		if !heap[child].before(&heap[i]) {
			break
		}
		heap[i], heap[child] = heap[child], heap[i]
	}
	return first
}
