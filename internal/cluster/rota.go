package cluster

import (
	"math"
	"slices"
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
	buffers []int   // by stream
	seats   [][]int // by stream and turn
	// Visits to one seat crowd each other, the more so the nearer their turns are. So minutes are even, as hours are.
	crowd [][]int // by seat and turn
	// Those of one stream, or of neighbouring streams, do so further, since neighbours tend to be hot together.
	heat [][][]int // by seat, turn and stream
}

// newRota is given the number of each stream's buffer.
func newRota(buffers []int, turns, seats int) [][]int {
	streams := len(buffers)
	r := rota{buffers: buffers, seats: grid(streams, turns), crowd: grid(seats, turns)}
	for range seats {
		r.heat = append(r.heat, grid(turns, streams))
	}
	for stream := range streams {
		for turn := range turns {
			r.count(stream, turn, 1)
		}
	}
	for seat := 1; seat < seats; seat++ {
		for range (streams*turns + seat/2) / (seat + 1) {
			r.takeOver(seat)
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
	for other, buffer := range r.buffers {
		if buffer == r.buffers[stream] {
			r.heat[seat][turn][other] += sign * sameBuffer
		}
	}
	for ahead := range turns {
		t, nearness := (turn+ahead)%turns, sign*(1+max(nearTurns-min(ahead, turns-ahead), 0))
		r.crowd[seat][t] += nearness * anyStreams
		for other := max(stream-nearStreams, 0); other <= min(stream+nearStreams, len(r.seats)-1); other++ {
			r.heat[seat][t][other] += nearness * (sameStream / (1 + max(other-stream, stream-other)))
		}
	}
}

// takeOver gives a new seat the visit that gains most by the move.
func (r rota) takeOver(seat int) {
	bestStream, bestTurn, bestGain := 0, 0, math.MinInt
	for stream, row := range r.seats {
		for turn, from := range row {
			gain := r.crowd[from][turn] + r.heat[from][turn][stream] - r.crowd[seat][turn] - r.heat[seat][turn][stream]
			if from != seat && gain > bestGain {
				bestStream, bestTurn, bestGain = stream, turn, gain
			}
		}
	}
	r.count(bestStream, bestTurn, -1)
	r.seats[bestStream][bestTurn] = seat
	r.count(bestStream, bestTurn, 1)
}
