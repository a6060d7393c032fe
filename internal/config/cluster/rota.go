package cluster

import (
	"fmt"
	"math"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
)

// These weigh how much two visits to one seat crowd each other. They were found by a search: see journal/placement.md.
const (
	sameTurn, anyStreams, sameStream = 6200, 10, 126
	sameBuffer                       = 5200
	nearTurns, nearStreams           = 12, 13
)

// A rota says which of a site's seats each stream visits at each turn. A seat stands for a store.
//
// It is built one seat at a time. Each new seat takes over its share of the visits, and no other visit moves.
// So the rotas for n seats and for n+1 differ as little as they can.
type rota struct {
	mates [][]int // by stream: all the streams of its buffer
	seats [][]int // by stream and turn
	// Visits to one seat crowd each other, the more so the nearer their turns are. So minutes are even, as hours are.
	crowd [][]int // by seat and turn
	// Those of one stream, or of neighbouring streams, do so further, since neighbours tend to be hot together.
	heat [][][]int // by seat, turn and stream
}

// rotas has the latest few. Each is slow to work out, and several parts of a node need it.
var rotas = assert.Must(lru.New[string, func() [][]int](8))

// sharedRota gives a function that works a rota out when it is first called.
func sharedRota(buffers []int, turns, seats int) func() [][]int {
	rota := sync.OnceValue(func() [][]int { return newRota(buffers, turns, seats) })
	if known, found, _ := rotas.PeekOrAdd(fmt.Sprint(buffers, turns, seats), rota); found {
		return known
	}
	return rota
}

// newRota is given the number of each stream's buffer.
func newRota(buffers []int, turns, seats int) [][]int {
	streams := len(buffers)
	r, ofBuffer := rota{seats: grid(streams, turns), crowd: grid(seats, turns)}, map[int][]int{}
	for stream, buffer := range buffers {
		ofBuffer[buffer] = append(ofBuffer[buffer], stream)
	}
	for _, buffer := range buffers {
		r.mates = append(r.mates, ofBuffer[buffer])
	}
	for range seats {
		r.heat = append(r.heat, grid(turns, streams))
	}
	for stream := range streams {
		for turn := range turns {
			r.count(stream, turn, 1)
		}
	}
	for seat := 1; seat < seats; seat++ {
		candidates := r.candidatesFor(seat, turns)
		for range (streams*turns + seat/2) / (seat + 1) {
			r.takeOver(seat, candidates)
		}
	}
	return r.seats
}

func grid(rows, columns int) [][]int {
	return slices.Collect(slices.Chunk(make([]int, rows*columns), columns))
}

// count adds a visit to its seat's crowd and heat, or with a sign of -1 takes it away.
func (r rota) count(stream, turn, sign int) {
	seat, turns := r.seats[stream][turn], len(r.seats[stream])
	r.crowd[seat][turn] += sign * sameTurn
	// A buffer's streams keep apart. On few stores all its connections then stay in use, and so stay quick.
	for _, other := range r.mates[stream] {
		r.heat[seat][turn][other] += sign * sameBuffer
	}
	for ahead := range turns {
		t, nearness := (turn+ahead)%turns, sign*(1+max(nearTurns-min(ahead, turns-ahead), 0))
		r.crowd[seat][t] += nearness * anyStreams
		for other := max(stream-nearStreams, 0); other <= min(stream+nearStreams, len(r.seats)-1); other++ {
			r.heat[seat][t][other] += nearness * (sameStream / (1 + max(other-stream, stream-other)))
		}
	}
}

// A candidate is a stream that a new seat may take over from one seat at one turn. Its relief is by how much cooler
// it would be there, when that was last worked out. While one seat fills, a relief only ever falls.
type candidate struct{ stream, relief int }

// compare puts the better first.
func (c candidate) compare(o candidate) int {
	if c.relief != o.relief {
		return o.relief - c.relief
	}
	return c.stream - o.stream
}

func (r rota) candidate(seat, stream, turn int) candidate {
	return candidate{stream, r.heat[r.seats[stream][turn]][turn][stream] - r.heat[seat][turn][stream]}
}

// candidatesFor lists a new seat's candidates in order, by their present seat and their turn.
func (r rota) candidatesFor(seat, turns int) [][][]candidate {
	lists := slices.Collect(slices.Chunk(make([][]candidate, seat*turns), turns))
	for stream, row := range r.seats {
		for turn, from := range row {
			lists[from][turn] = append(lists[from][turn], r.candidate(seat, stream, turn))
		}
	}
	for _, list := range slices.Concat(lists...) {
		slices.SortFunc(list, candidate.compare)
	}
	return lists
}

// best brings the head of a list up to date.
func (r rota) best(seat, turn int, list []candidate) candidate {
	for {
		now := r.candidate(seat, list[0].stream, turn)
		if now == list[0] {
			return now
		}
		place, _ := slices.BinarySearchFunc(list[1:], now, candidate.compare)
		copy(list, list[1:place+1])
		list[place] = now
	}
}

// takeOver gives a new seat the visit that gains most by the move: of equals, that of the first stream and turn.
func (r rota) takeOver(seat int, candidates [][][]candidate) {
	stream, turn, most := 0, 0, math.MinInt
	for from, lists := range candidates {
		for t, list := range lists {
			room := r.crowd[from][t] - r.crowd[seat][t]
			if len(list) == 0 || room+list[0].relief < most {
				continue
			}
			c := r.best(seat, t, list)
			earlier := c.stream < stream || c.stream == stream && t < turn
			if gain := room + c.relief; gain > most || gain == most && earlier {
				stream, turn, most = c.stream, t, gain
			}
		}
	}
	from := r.seats[stream][turn]
	candidates[from][turn] = candidates[from][turn][1:]
	r.count(stream, turn, -1)
	r.seats[stream][turn] = seat
	r.count(stream, turn, 1)
}
