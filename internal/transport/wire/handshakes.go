package wire

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/sched"
)

// A caller whose requests wait opens more connections, and their handshakes would take the processors from those very
// requests. So beyond a burst, each processor does a batch of them only when it has time to spare.
const (
	handshakeBurst, handshakeBatch = 256, 4
	// maxWaiting handshakes fill half of the lobby.
	maxWaiting = lobbySize / 2 / silentCost
	// Only one that has waited for leastWait is closed for a newcomer. That empties
	// the kernel's queue, which is twice as long, before a node gives up its own handshake.
	leastWait = handshakeTimeout / 3
)

// handshakes gives a port's connections their turns. The source with the fewest waiting goes first, so that a flood
// holds up only its own. Of a source's connections the newest goes first, since the oldest may have been given up.
type handshakes struct {
	mu      sync.Mutex
	burst   int // how many have begun without waiting. Once that is handshakeBurst, giveTurns is running
	waiting int
	lines   []*handshakeLine // none is empty
}

type handshakeLine struct {
	source  string
	waiting []handshake // oldest first
}

type handshake struct {
	since   time.Time
	verdict chan<- bool
}

func byLength(a, b *handshakeLine) int { return len(a.waiting) - len(b.waiting) }

// makeRoom returns when another handshake could wait. Further connections stay with the kernel
// meanwhile, where they cost nothing, and do not fail as a closed one does.
func (h *handshakes) makeRoom() {
	for !h.hasRoom() {
		time.Sleep(time.Millisecond)
	}
}

func (h *handshakes) hasRoom() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for h.waiting >= maxWaiting {
		longest := slices.MaxFunc(h.lines, byLength)
		if time.Since(longest.waiting[0].since) < leastWait {
			return false
		}
		h.remove(longest, 0) <- false
	}
	return true
}

// join asks for a turn. The channel brings true when that has come, or false if the connection is to make room.
func (h *handshakes) join(source string) <-chan bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	verdict := make(chan bool, 1)
	if h.burst < handshakeBurst {
		if h.burst++; h.burst == handshakeBurst {
			go h.giveTurns()
		}
		verdict <- true
		return verdict
	}
	i := slices.IndexFunc(h.lines, func(l *handshakeLine) bool { return l.source == source })
	if i < 0 {
		i, h.lines = len(h.lines), append(h.lines, &handshakeLine{source: source})
	}
	h.lines[i].waiting = append(h.lines[i].waiting, handshake{time.Now(), verdict})
	h.waiting++
	return verdict
}

func (h *handshakes) giveTurns() {
	for more := true; more; more = h.giveBatch(handshakeBatch * runtime.GOMAXPROCS(0)) {
		sched.Await()
	}
}

// giveBatch reports false, and allows a new burst, if none was waiting.
func (h *handshakes) giveBatch(size int) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.waiting == 0 {
		h.burst = 0
		return false
	}
	for range min(size, h.waiting) {
		shortest := slices.MinFunc(h.lines, byLength)
		h.remove(shortest, len(shortest.waiting)-1) <- true
	}
	return true
}

func (h *handshakes) remove(line *handshakeLine, i int) chan<- bool {
	verdict := line.waiting[i].verdict
	line.waiting = slices.Delete(line.waiting, i, i+1)
	h.lines = slices.DeleteFunc(h.lines, func(l *handshakeLine) bool { return len(l.waiting) == 0 })
	h.waiting--
	return verdict
}
