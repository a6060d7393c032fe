package sim

import (
	"math"
	"math/rand/v2"
	"time"
)

// This file has what Setup.Learning and Setup.Drops add to a link. Neither plays TCP packet by packet.
// Both are fitted to what BBR did on the testbed, where a connection that carried a MiB now
// and then ran at 2 to 2.6 MB/s, and an overfull link lost two or three packets in a hundred.

const (
	coldRate = 2e6 // bytes a second
	// A connection may send learnGain times what it has carried in about the last second. One that is kept busy thus
	// reaches 50 MB/s in two seconds, and one that carries 16 MiB now and then settles at about 35.
	learnGain = 2.5
	// forgetAfter counts only the time in which a connection has bytes to send: BBR keeps its rate while it is idle.
	forgetAfter = 2 * time.Second

	packetSize = 1500
	worstLoss  = 0.03 // of a link that is offered far more than it can carry
)

// A pace is the rate that one connection has learned.
type pace struct {
	learned float64 // in bytes a second
	recent  float64 // the bytes that it has carried, fading with a time constant of a second
	at      time.Duration
}

// carried takes in the bytes of one linkStep in which the connection had some to send.
func (p *pace) carried(now time.Duration, bytes int64) {
	p.recent, p.at = p.recent*math.Exp((p.at-now).Seconds())+float64(bytes), now
	p.learned = max(p.learned*(1-float64(linkStep)/float64(forgetAfter)), learnGain*p.recent)
}

// rate is the most that the connection now carries between locations, in bytes a second.
func (c *conn) rate() float64 {
	if c.world.Learning {
		return min(c.maxRate, max(coldRate, c.pace.learned))
	}
	return c.maxRate
}

// police cuts all flows down by the same share, as a link with no queue does, and returns the share of packets that it drops.
func police(flows []*flow, room int64) (loss float64) {
	var offered int64
	for _, f := range flows {
		offered += max(f.share, 0)
	}
	if offered <= room {
		return 0
	}
	passed := float64(room) / float64(offered)
	for _, f := range flows {
		f.share = int64(float64(f.share) * passed)
	}
	return worstLoss * (1 - passed)
}

// loss is the share of the connection's packets that the links drop now.
func (c *conn) loss() float64 {
	if c.location == c.peer.location {
		return 0
	}
	return c.world.lossOut[c.location] + c.world.lossIn[c.peer.location]
}

// lose drops packets of a segment that is leaving, and returns by how much that holds the segment up.
//
// A packet in the middle is sent again a round trip later, which holds up all that follows. Only a timeout
// finds the loss of a connection's last packet, or a second loss of the same one, and meanwhile nothing is sent.
func (c *conn) lose(s segment) (late time.Duration) {
	loss, now := c.loss(), c.world.now()
	if loss == 0 {
		return 0
	}
	roundTrip := 2 * delay(c.machine, c.peer.machine)
	for timeout := resendGap + roundTrip; len(c.unsent) == 0 && chance(loss); timeout *= 2 {
		late += timeout
	}
	lost := float64(s.weight) / packetSize * loss
	if rand.ExpFloat64() < lost {
		c.mendedAt = now + roundTrip
	}
	if rand.ExpFloat64() < lost*loss*loss { // later packets give most second losses away
		c.resend = now + resendGap + roundTrip
	}
	return late
}
