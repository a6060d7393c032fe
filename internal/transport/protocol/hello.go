package protocol

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

const (
	// helloHold is how long a Hello stays unanswered while nothing changes. The
	// connection's pings notice a dead peer long before.
	helloHold = 30 * time.Second

	// Redial is the pause before a node that did not answer is asked again.
	Redial = 250 * time.Millisecond
)

// NewBoot names one life of a process, or the part of one that follows a disk's loss. It is never 0, which stands for
// "down".
func NewBoot() uint64 { return rand.Uint64() | 1 }

// A Life says which of a node's acknowledgements still hold: those of its Boot, but for the frames that are Withdrawn.
// An answer to Hello has only those of them that are news to its caller.
type Life struct {
	_         struct{} `cbor:",toarray"`
	Boot      uint64
	Withdrawn []frame.Key
}

// Heard is how much a caller knows of a Life.
type Heard struct {
	_         struct{} `cbor:",toarray"`
	Boot      uint64
	Withdrawn uint
}

// since is what is news to a caller.
func (l Life) since(known Heard) Life {
	if known.Boot == l.Boot {
		l.Withdrawn = l.Withdrawn[min(known.Withdrawn, uint(len(l.Withdrawn))):]
	}
	return l
}

// with adds the news.
func (h Heard) with(news Life) Heard {
	if h.Boot != news.Boot {
		h = Heard{Boot: news.Boot}
	}
	h.Withdrawn += uint(len(news.Withdrawn))
	return h
}

// ServeHello tells callers this process's Life, at once if it has news for them.
// Beside the Life, current gives a channel that is closed when it may have changed.
func ServeHello(ctx context.Context, s *wire.Server, current func() (Life, <-chan struct{})) {
	Hello.Serve(s, func(call context.Context, _ wire.Peer, known Heard) (Life, error) {
		if life, changed := current(); known.with(life.since(known)) == known {
			select {
			case <-changed:
			case <-time.After(helloHold):
			case <-call.Done():
			case <-ctx.Done():
			}
		}
		life, _ := current()
		return life.since(known), ctx.Err()
	})
}

// Follow reports the news of a node's Life, and an empty one when the node stops answering, until ctx ends.
func Follow(ctx context.Context, c *wire.Client, n *cluster.Node, report func(Life)) {
	follow(ctx, func(known Heard) (Life, error) { return Hello.Call(ctx, c, n, known) }, report)
}

func follow(ctx context.Context, hello func(Heard) (Life, error), report func(Life)) {
	for known := (Heard{}); ctx.Err() == nil; {
		news, err := hello(known)
		if err != nil {
			news = Life{}
		}
		report(news)
		// A node that was answering is asked again at once, since only a connection may have broken.
		if err != nil && known.Boot == 0 {
			clock.Sleep(ctx, Redial)
		}
		known = known.with(news)
	}
}
