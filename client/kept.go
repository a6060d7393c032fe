package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/flow/pacing"
)

const (
	// copiedSoon is how long the sites may take nothing before that is an outage.
	// A buffer has at least as long to say what it has.
	copiedSoon = pacing.Late
	// A Sender asks its buffers after each pause: the long one in an outage, or while a frame is stranded.
	shortPause, longPause = 25 * time.Millisecond, 500 * time.Millisecond
	// framesPerPause is how many kept frames add a short pause, since a long question is costly.
	framesPerPause = 16
)

// A keptFrame is durable in one buffer alone. All but its name and sum is guarded by Sender.mu.
type keptFrame struct {
	name     Name
	sum      string
	delivery *delivery // has the bytes, and is nil once they are let go

	holder     *holder
	trip       *pacing.Trip
	taken      time.Time
	vouched    time.Time // when its buffer last said that it has it, and no site is taking it
	stranded   time.Time // since when its buffer has been silent or without it
	expendable bool      // its bytes may be forgotten
	done       bool
}

// A holder is what a Sender knows of a buffer that has acknowledged frames. It is guarded by Sender.mu.
type holder struct {
	url       string
	forgotten []*keptFrame
	moved     time.Time // when the sites were last known to take frames from it
	silent    time.Time // since when it has not said what it has
	cutOff    bool      // no site takes its frames
	owed      bool      // the sites have yet to take its frames of an outage
	backlog   int       // how many frames it had alone when either was last so
}

// behind reports whether there is an outage, or the sites are still taking its frames, or gain on the forgotten ones.
// They take the oldest first, so to wait for a new frame's copy would be to stop the readout for all that time.
func (h *holder) behind() bool {
	return h.cutOff || h.owed || 0 < len(h.forgotten) && len(h.forgotten) < h.backlog
}

// entrust notes that a buffer has acknowledged a frame.
func (s *Sender) entrust(k *keptFrame, taken receipt) {
	if s.holders[taken.buffer] == nil {
		s.holders[taken.buffer] = &holder{url: taken.buffer}
	}
	if k.trip != nil {
		k.trip.End()
	}
	h := s.holders[taken.buffer]
	k.holder, k.trip, k.taken, k.stranded, k.expendable = h, taken.trip, time.Now(), time.Time{}, h.behind()
	if taken.copied || k.done {
		s.release(k)
	}
}

func (s *Sender) dropBytes(k *keptFrame) {
	if k.delivery != nil {
		s.bytes, k.delivery = s.bytes-int64(len(k.delivery.data)), nil
	}
}

func (s *Sender) release(k *keptFrame) {
	s.dropBytes(k)
	k.trip.End()
	k.done = true
}

func (s *Sender) handBack(k *keptFrame, why error) {
	if k.delivery != nil {
		fate := "has lost it"
		if !k.holder.silent.IsZero() {
			fate = "does not say that it still has it"
		}
		why = fmt.Errorf("%s %s, and no buffer took it again: %w", k.holder.url, fate, why)
		s.lost.Frames = append(s.lost.Frames, Unsent{k.name, k.delivery.data, why, k.delivery.about})
	} else if !k.done {
		s.lost.Forgotten = append(s.lost.Forgotten, k.name)
	}
	s.release(k)
}

func (s *Sender) watch(ctx context.Context) {
	for pause := shortPause; clock.Await(ctx, s.wake) && clock.Sleep(ctx, pause); {
		s.sweep(ctx)
		pause = s.endSweep()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, k := range s.kept {
		if k.trip.End(); !k.stranded.IsZero() {
			s.handBack(k, errSenderClosed)
		}
	}
	s.isClosed = true
	close(s.swept)
}

// sweep asks each buffer about its frames, and then offers the late ones again.
// Until a buffer has been asked, the frames that it has passed on look like a growing queue.
// So those that have held a frame longest are asked first, and second offers follow the last answer.
func (s *Sender) sweep(ctx context.Context) {
	batches, late := s.batches(), map[*holder][]*keptFrame{}
	byAge := func(a, b *holder) int { return batches[a][0].taken.Compare(batches[b][0].taken) }
	holders := slices.SortedFunc(maps.Keys(batches), byAge)
	for _, h := range holders {
		late[h] = s.check(ctx, h, batches[h])
	}
	for _, h := range holders {
		s.hasten(ctx, h, late[h])
	}
}

// batches gives the frames to ask each buffer about. Only a flush has time for all the forgotten ones,
// or for those of a silent buffer.
func (s *Sender) batches() map[*holder][]*keptFrame {
	s.mu.Lock()
	defer s.mu.Unlock()
	batches := map[*holder][]*keptFrame{}
	for _, h := range s.holders {
		if n := len(h.forgotten); n > 0 && s.flushes > 0 {
			batches[h] = slices.Clone(h.forgotten)
		} else if n > 0 && h.silent.IsZero() {
			batches[h] = slices.Clone(h.forgotten[:min(n, MaxKept)])
		}
	}
	for _, k := range s.kept {
		batches[k.holder] = append(batches[k.holder], k)
	}
	if len(batches) > 0 {
		clock.Wake(s.wake)
	}
	return batches
}

// endSweep strikes off the frames that are done with, and gives the pause before the next sweep.
func (s *Sender) endSweep() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	isDone := func(k *keptFrame) bool { return k.done }
	s.kept, s.needed = slices.DeleteFunc(s.kept, isDone), 0
	count, late := len(s.kept), slices.ContainsFunc(s.kept, func(k *keptFrame) bool {
		return k.holder.cutOff || !k.stranded.IsZero()
	})
	for _, h := range s.holders {
		h.forgotten = slices.DeleteFunc(h.forgotten, isDone)
		count += len(h.forgotten)
	}
	close(s.swept)
	if s.swept = make(chan struct{}); late {
		return longPause
	}
	return min(shortPause*time.Duration(1+count/framesPerPause), longPause)
}

// silenceAfter is how long a buffer may show no progress. It grows while it fails, so that a slow one is heard.
func (c *Client) silenceAfter(failing time.Time, least time.Duration) time.Duration {
	if failing.IsZero() {
		return least
	}
	return max(min(time.Since(failing), c.stall), least)
}

// check asks one buffer about its frames, sends those again for which it does not vouch, and gives the late ones.
func (s *Sender) check(ctx context.Context, h *holder, frames []*keptFrame) (late []*keptFrame) {
	asked := time.Now()
	states, sites, owed := s.ask(ctx, h.url, frames, s.client.silenceAfter(h.silent, copiedSoon))
	if ctx.Err() != nil {
		return nil
	}
	s.mu.Lock()
	s.needed, h.owed = 0, owed && len(states) == len(frames)
	h.hear(asked, frames, states, sites == SitesTaking)
	var stranded []*keptFrame
	for i, k := range frames {
		k.vouched = time.Time{}
		switch {
		case i < len(states) && states[i] == Copied:
			s.release(k)
		case i < len(states) && states[i] == OnlyHere:
			k.stranded, k.expendable = time.Time{}, k.expendable || h.behind()
			if h.cutOff && asked.Sub(k.taken) >= copiedSoon {
				k.vouched = asked
			}
			if sites == "" { // an outage is no fault of the buffer's
				k.trip.End()
			} else if k.trip.See(asked) {
				late = append(late, k)
			}
		default:
			k.trip.End()
			k.stranded, k.expendable = cmp.Or(k.stranded, time.Now()), false
			stranded = append(stranded, k)
		}
	}
	s.mu.Unlock()
	s.rescue(ctx, h, stranded)
	return late
}

// hasten offers frames that are late at one buffer to a quicker one too, each once. If that fails, they stay as they
// are.
func (s *Sender) hasten(ctx context.Context, h *holder, frames []*keptFrame) {
	for _, k := range frames {
		s.mu.Lock()
		d := k.delivery
		s.mu.Unlock()
		if d == nil || d.hastened {
			continue
		}
		buffer := s.route.quicker(h.url)
		if buffer == "" {
			return
		}
		d.hastened = true
		taken, err := d.offer(ctx, buffer, connectTimeout)
		s.mu.Lock()
		if err == nil && k.delivery != nil { // or it was forgotten meanwhile, and is listed under its first buffer
			k.vouched = time.Time{}
			s.entrust(k, taken)
		}
		s.mu.Unlock()
	}
}

// ask gives the states of the frames, or of as many as the buffer has answered for, and SitesTaking, StoresHeard or
// nothing.
func (s *Sender) ask(
	ctx context.Context, buffer string, frames []*keptFrame, silence time.Duration,
) (states []CopyState, sites string, owed bool) {
	for len(states) < len(frames) {
		first := frames[len(states)].name
		var questions []CopyQuestion
		for _, k := range frames[len(states):] {
			if k.name.Run != first.Run || len(questions) == MaxKept {
				break
			}
			questions = append(questions, CopyQuestion{k.name.Frame, k.sum})
		}
		more, said, err := s.client.askCopies(ctx, buffer, first, questions, silence)
		if err != nil {
			break
		}
		states, owed = append(states, more...), said.Get(BacklogHeader) == BacklogOfOutage
		if slices.Contains(more, Copied) {
			sites = SitesTaking
		} else if sites != SitesTaking {
			sites = cmp.Or(said.Get(SitesHeader), said.Get(StoresHeader))
		}
	}
	return states, sites, owed
}

// hear judges by a buffer's answer whether the sites are out.
func (h *holder) hear(asked time.Time, frames []*keptFrame, states []CopyState, taking bool) {
	if taking {
		h.moved = asked
	}
	if len(states) < len(frames) {
		h.silent, h.cutOff = cmp.Or(h.silent, asked), false
		return
	}
	waited := false
	for i, k := range frames {
		waited = waited || states[i] == OnlyHere && asked.Sub(k.taken) >= copiedSoon
	}
	if h.silent, h.cutOff = (time.Time{}), waited && asked.Sub(h.moved) >= copiedSoon; h.cutOff || h.owed {
		h.backlog = len(h.forgotten)
		for _, k := range frames {
			if k.delivery != nil {
				h.backlog++
			}
		}
	} else if len(h.forgotten) >= h.backlog {
		h.backlog = 0
	}
}

// rescue sends frames again, until one finds no taker. The rest then wait for the next sweep.
func (s *Sender) rescue(ctx context.Context, h *holder, frames []*keptFrame) {
	var taken receipt
	var err error
	silent := ""
	if !h.silent.IsZero() {
		silent = h.url
	}
	for _, k := range frames {
		s.mu.Lock()
		d := k.delivery
		s.mu.Unlock()
		if d != nil && (err == nil || isFinal(err) || isRefusal(err)) { // those answers were about one frame
			taken, err = d.sendAgain(ctx, silent, s.client.silenceAfter(k.stranded, connectTimeout))
		}
		s.mu.Lock()
		// Only a flush can hand a frame back, so until then nothing is gained by giving up.
		hopeless := s.flushes > 0 && s.outOfPatience(k)
		switch {
		case d == nil:
			if silent == "" || hopeless {
				s.handBack(k, nil)
			}
		case err == nil:
			s.rescued = time.Now()
			s.entrust(k, taken)
		case hopeless || isFinal(err):
			s.handBack(k, givenUp(err))
		}
		s.mu.Unlock()
	}
}

// givenUp makes of a buffer's last answer the error that Client.Send would end with.
func givenUp(err error) error {
	switch {
	case isRefusal(err):
		return fmt.Errorf("%w: %w", ErrRefused, err)
	case isTransient(err):
		return fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	return err
}

// sendAgain offers a frame to each buffer but a silent one. It never waits for room, and so never causes a loss record.
func (d *delivery) sendAgain(ctx context.Context, silent string, silence time.Duration) (taken receipt, err error) {
	if silent != "" {
		d.route.shun(silent)
	}
	d.declining = nil
	for _, buffer := range without(d.route.plan(len(d.data), 0).order, silent) {
		if taken, err = d.offer(ctx, buffer, silence); err == nil || isFinal(err) {
			return taken, err
		}
	}
	if taken, err = d.insist(ctx, silence, cmp.Or(err, ErrUnreachable)); err != nil && !isFinal(err) {
		d.askTheWay(ctx)
	}
	return taken, err
}
