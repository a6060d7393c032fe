package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Small frames that are offered to a buffer at the same time share a request. Each still has its own delivery, which
// gets the answer that its PUT would have had. See journal/one-request-for-many-frames.md.
const (
	// MaxBatchFrames and MaxBatchBytes bound the body of one request for many frames.
	MaxBatchFrames, MaxBatchBytes = 256, 2 << 20
	// SmallFrame is the size of the largest frame that a sender puts in a batch.
	SmallFrame = 256 << 10

	// fullBatch is the size at which a batch leaves. One more small frame would still fit.
	fullBatch = MaxBatchBytes / 2
	// A frame joins a batch only if its lane has so many requests under way. The batch leaves when one of them ends,
	// or after maxGather, so that a buffer which hangs or waits for room delays no frame's offer by more than that.
	busyLane, maxGather = 2, 10 * time.Millisecond
)

// A BatchAnswer is what a buffer says of one frame of a batch: the status that its PUT would have had.
type BatchAnswer struct {
	Status   int    `json:"status"`
	Checksum string `json:"checksum,omitempty"`
	Detail   string `json:"detail,omitempty"`
}

// errBatchRefused says that a batch as a whole was not taken, perhaps by a proxy. Its frames then go one by one.
var errBatchRefused = errors.New("the batch was refused")

// A laneKey is what the frames of a batch have in common, beside their stream.
type laneKey struct {
	buffer, terms string
	run           uint64
	silence       time.Duration
}

// A lane is the offers of small frames that have one key.
type lane struct {
	underWay int        // requests
	forming  *gathering // nil if no frame waits
}

// lanes has a stream's lanes that have a request under way.
type lanes struct {
	mu    sync.Mutex
	byKey map[laneKey]*lane
}

// A gathering is one batch. All but its outcome is guarded by lanes.mu.
type gathering struct {
	body    []byte
	frames  int
	awaited int // by so many deliveries; the request is cancelled once none is left
	cancel  context.CancelFunc
	leave   func() // starts the request
	timer   *time.Timer

	done    chan struct{} // closed once there is an outcome
	answers []BatchAnswer
	err     error
}

// putInCompany is put, in a batch if other small frames are on their way.
func (d *delivery) putInCompany(ctx context.Context, buffer string, silence time.Duration) (receipt, error) {
	if len(d.data) > SmallFrame || len(d.about) > frame.MaxAttributes || ctx.Err() != nil {
		return d.put(ctx, d.client, buffer, silence)
	}
	all, key := &d.route.lanes, laneKey{buffer, d.terms(silence), d.name.Run, silence}
	g, place := all.join(ctx, key, d)
	if g == nil {
		defer all.end(key)
		return d.put(ctx, d.client, buffer, silence)
	}
	select {
	case <-g.done:
	case <-ctx.Done():
		all.abandon(g)
		return receipt{}, context.Cause(ctx)
	}
	if errors.Is(g.err, errBatchRefused) {
		return d.put(ctx, d.client, buffer, silence)
	} else if g.err != nil {
		return receipt{}, g.err
	}
	switch answer := g.answers[place]; {
	case answer.Status/100 == 2 && answer.Checksum == d.sum:
		return receipt{buffer: buffer, copied: answer.Status != http.StatusAccepted}, nil
	case answer.Status >= http.StatusInternalServerError:
		return receipt{}, transient{&Error{Status: answer.Status, Detail: answer.Detail}}
	case answer.Status >= http.StatusBadRequest && answer.Status != http.StatusNotFound:
		return receipt{}, &Error{Status: answer.Status, Detail: answer.Detail}
	}
	return d.put(ctx, d.client, buffer, silence) // to learn whether the stream has moved
}

// join gives a frame its place in a batch. With no batch, the frame goes alone, and the caller must call end.
func (all *lanes) join(ctx context.Context, key laneKey, d *delivery) (_ *gathering, place int) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byKey == nil {
		all.byKey = map[laneKey]*lane{}
	}
	l := all.byKey[key]
	if l == nil {
		l = new(lane)
		all.byKey[key] = l
	}
	if l.underWay < busyLane {
		l.underWay++
		return nil, 0
	}
	if l.forming == nil {
		l.forming = all.gather(ctx, key, l, d)
	}
	g := l.forming
	g.body = append(fmt.Appendf(g.body, "%d %d %s %s\n", d.name.Frame, len(d.data), d.sum, d.about), d.data...)
	g.frames, g.awaited = g.frames+1, g.awaited+1
	if g.frames == MaxBatchFrames || len(g.body) >= fullBatch {
		g.leave()
	}
	return g, g.frames - 1
}

// gather begins a lane's next batch. The caller holds mu.
func (all *lanes) gather(ctx context.Context, key laneKey, l *lane, first *delivery) *gathering {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	g := &gathering{cancel: cancel, done: make(chan struct{})}
	g.leave = func() {
		if l.forming != g {
			return
		}
		g.timer.Stop()
		l.forming, l.underWay = nil, l.underWay+1
		go func() {
			defer cancel()
			g.answers, g.err = first.post(ctx, key, g)
			all.end(key)
			close(g.done)
		}()
	}
	g.timer = time.AfterFunc(maxGather, func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		g.leave()
	})
	return g
}

// end notes that a request has ended, and sends the frames that have gathered meanwhile.
func (all *lanes) end(key laneKey) {
	all.mu.Lock()
	defer all.mu.Unlock()
	l := all.byKey[key]
	if l.underWay--; l.forming != nil {
		l.forming.leave()
	} else if l.underWay == 0 {
		delete(all.byKey, key)
	}
}

// abandon notes that a delivery no longer waits for its batch.
func (all *lanes) abandon(g *gathering) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if g.awaited--; g.awaited == 0 {
		g.cancel()
		g.leave() // so that no other frame joins it
	}
}

// post sends a batch of frames that have this delivery's series and terms.
func (d *delivery) post(ctx context.Context, key laneKey, g *gathering) (answers []BatchAnswer, _ error) {
	resp, err := d.client.doOnce(ctx, request{
		method: http.MethodPost, url: fmt.Sprintf("%s/v1/%s/frames?%s", key.buffer, d.name.key().Series(), key.terms),
		body: g.body, wait: d.wait, silence: key.silence,
		heard: func(answer http.Header) { d.route.learn(key.buffer, answer) },
	})
	if StatusOf(err) != 0 {
		return nil, errBatchRefused
	} else if err != nil {
		return nil, err
	}
	body, err := io.ReadAll(resp.Body)
	if resp.Body.Close(); err != nil {
		return nil, err
	}
	if json.Unmarshal(body, &answers) != nil || len(answers) != g.frames {
		return nil, errBatchRefused
	}
	return answers, d.client.checkSource(resp)
}
