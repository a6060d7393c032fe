package wire

import (
	"runtime"
	"slices"
	"sync"
	"time"
)

// A caller whose requests wait opens more connections, and their handshakes would take the processors from those very
// requests. So handshakes take turns. See journal/bug-952-too-many-frames.md.
const (
	// Those that have a turn fill at most half of the lobby, so that none is closed for another that has just begun.
	// Those that wait for one fill at most the other half.
	maxTurns   = lobbySize / 2 / talkingCost
	maxWaiting = lobbySize / 2 / silentCost

	// longestTurn ends the turn of a handshake that has stalled. The shortest is this over the number of processors,
	// which leaves handshakes of half a millisecond a quarter of their time.
	longestTurn = time.Second
)

// handshakes gives a port's connections their turns. The source with the fewest waiting goes first, so that a flood
// holds up only its own. Of a source's connections the newest goes first, since the oldest may have been given up.
type handshakes struct {
	mu      sync.Mutex
	turns   int
	waiting int
	lines   []*handshakeLine // none is empty
}

type handshakeLine struct {
	source  string
	waiting []chan bool // oldest first; each is told whether it has a turn, or is to be closed
}

func byLength(a, b *handshakeLine) int { return len(a.waiting) - len(b.waiting) }

// await waits for a turn. It returns what ends that, or nil if too many are waiting.
func (h *handshakes) await(source string) (end func()) {
	if !<-h.join(source) {
		return nil
	}
	earliest := time.Now().Add(longestTurn / time.Duration(runtime.GOMAXPROCS(0)))
	timer := time.AfterFunc(longestTurn, h.passOn)
	return func() {
		if timer.Stop() {
			timer.Reset(time.Until(earliest))
		}
	}
}

func (h *handshakes) join(source string) <-chan bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	verdict := make(chan bool, 1)
	if h.turns < maxTurns {
		h.turns++
		verdict <- true
		return verdict
	}
	i := slices.IndexFunc(h.lines, func(l *handshakeLine) bool { return l.source == source })
	if i < 0 {
		i, h.lines = len(h.lines), append(h.lines, &handshakeLine{source: source})
	}
	h.lines[i].waiting = append(h.lines[i].waiting, verdict)
	if h.waiting++; h.waiting > maxWaiting {
		h.remove(slices.MaxFunc(h.lines, byLength), 0) <- false
	}
	return verdict
}

// passOn ends a turn.
func (h *handshakes) passOn() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.waiting == 0 {
		h.turns--
		return
	}
	shortest := slices.MinFunc(h.lines, byLength)
	h.remove(shortest, len(shortest.waiting)-1) <- true
}

func (h *handshakes) remove(line *handshakeLine, i int) chan<- bool {
	verdict := line.waiting[i]
	line.waiting = slices.Delete(line.waiting, i, i+1)
	h.lines = slices.DeleteFunc(h.lines, func(l *handshakeLine) bool { return len(l.waiting) == 0 })
	h.waiting--
	return verdict
}
