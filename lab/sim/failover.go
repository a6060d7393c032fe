package sim

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/flow/pacing"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Failover is BadDisks or Random with a detector that turns to standbys, and with more faults at its buffers.
func Failover(seed uint64) Setup {
	rng := rand.New(rand.NewPCG(seed, 41))
	s := pick(rng, []func(uint64) Setup{Random, Random, BadDisks})(seed)
	s.Standby, s.Buffers = true, max(s.Buffers, 2+rng.IntN(2))
	s.Streams = max(s.Streams, s.Buffers)
	s.Slots = 1 + int(float64(s.Streams)*s.Work.Seconds()*0.7)
	for range 1 + rng.IntN(3) {
		s.Faults = append(s.Faults, Fault{
			At: seconds(rng, 1, closeOf(s.Frames).Seconds()), For: seconds(rng, 0.05, pick(rng, []float64{1, 8, 30})),
			Kind: pick(rng, []Kind{Kill, PowerLoss, Pause, Isolate, Wipe, Wipe, Rollback}), Age: seconds(rng, 1, 30),
			Location: cluster.Readout, Role: cluster.Buffer, Index: []int{rng.IntN(s.Buffers)},
		})
	}
	return s
}

// assignTakers gives each stream its buffer and its standbys, as the cluster file has them.
func (w *world) assignTakers() {
	takers := w.config.Takers()
	for _, s := range w.streams {
		for _, n := range takers[s.name] {
			s.takers = append(s.takers, w.byAddr[n.Addr])
		}
	}
}

// A delivery is a frame that the detector keeps until two machines have it, as a client.Sender does.
type delivery struct {
	*world
	stream    *stream
	key       frame.Key
	data      []byte
	refusedAt time.Duration

	holder   *machine // the buffer that has acknowledged it, or nil
	trip     *pacing.Trip
	copied   bool
	hastened bool // it has been offered to a quicker buffer
}

// deliver goes round the stream's buffers, the quickest first. Some frames are first sent as by a sender that
// does not say that it has another buffer, and waits for the copy. Those may be refused on record.
func (w *world) deliver(s *stream, key frame.Key, data []byte) {
	d := &delivery{world: w, stream: s, key: key, data: data}
	for plain := chance(0.3); !d.copied; {
		var addresses []string
		for _, m := range s.takers {
			addresses = append(addresses, m.Addr)
		}
		taken := false
		for _, address := range s.paces.Rank(addresses, int(w.size(key)), 0, time.Now()) {
			if taken, plain = d.offerTo(w.byAddr[address], plain), false; taken {
				break
			}
		}
		if !taken {
			time.Sleep(about(2 * time.Second))
		}
		for d.holder != nil && !d.copied {
			time.Sleep(about(250 * time.Millisecond))
			d.check()
		}
	}
}

// offerTo reports whether a buffer has acknowledged the frame.
func (d *delivery) offerTo(buffer *machine, plain bool) (taken bool) {
	w, s, path := d.world, d.stream, d.key.String()+"?until=copied"
	trip := s.paces.Begin(buffer.Addr, int(w.size(d.key)), time.Now())
	if plain || d.holder != nil { // as a Sender does, it does not time a second offer
		trip.End()
	}
	if !plain {
		path += "&async=true&elsewhere=true"
	}
	status := buffer.whileItRuns(func(p *process) int {
		status, _ := p.ask(http.MethodPut, path, d.data, nil) // the status says it all
		return status
	})
	if status == http.StatusServiceUnavailable {
		d.refusedAt = w.now()
	}
	if status/100 != 2 {
		trip.End()
		return false
	}
	if w.now() < d.refusedAt+lossPatience && s.lost.Has(d.key.N) {
		w.broken(3, "%s was called lost on its way from the buffer that refused it to %s", d.key, buffer.Name)
	}
	if d.trip != nil {
		d.trip.End()
	}
	d.holder, d.trip = buffer, trip
	if trip.See(time.Now()); status == http.StatusAccepted {
		w.checkAcknowledged(s, d.key)
	} else {
		d.release()
	}
	return true
}

func (d *delivery) release() {
	d.trip.End()
	d.copied = true
	d.checkCopied(d.stream, d.holder, d.key)
}

// check asks the frame's buffer about it. A late frame is offered to a quicker buffer too.
func (d *delivery) check() {
	asked, states, said := time.Now(), []client.CopyState{}, http.Header{}
	question := value(json.Marshal([]client.CopyQuestion{{Frame: d.key.N, Checksum: frame.SumOf(d.data).String()}}))
	status := d.holder.whileItRuns(func(p *process) int {
		url := "https://" + p.Addr + "/v1/" + d.key.Series().String() + "/copies"
		request := value(http.NewRequestWithContext(p.alive, http.MethodPost, url, bytes.NewReader(question)))
		request.Header.Set("Authorization", "Bearer "+d.token)
		response, err := p.client.Do(request)
		if err != nil {
			return 0
		}
		defer response.Body.Close()
		if said = response.Header; json.NewDecoder(response.Body).Decode(&states) != nil {
			return 0
		}
		return response.StatusCode
	})
	switch {
	case status != http.StatusOK || states[0] == client.Absent:
		d.trip.End()
		d.holder = nil
	case states[0] == client.Copied:
		d.release()
	case said.Get(client.StoresHeader) == "":
		d.trip.End()
		time.Sleep(about(2 * time.Second))
	case d.trip.See(asked) && !d.hastened:
		isQuicker := func(m *machine) bool { return m != d.holder && d.stream.paces.IsQuick(m.Addr, time.Now()) }
		if i := slices.IndexFunc(d.stream.takers, isQuicker); i >= 0 {
			d.hastened = true
			d.offerTo(d.stream.takers[i], false)
		}
	}
}

// whileItRuns returns a buffer's answer, or 0 once the buffer has stopped for a second, or taken many.
// The request is then left open, so that a buffer which wakes takes the frame as well.
func (m *machine) whileItRuns(request func(*process) int) (status int) {
	p, answer := m.life, make(chan int, 1)
	if p == nil {
		return 0
	}
	go func() { answer <- request(p) }()
	for range 8 {
		select {
		case status = <-answer:
			return status
		case <-time.After(time.Second):
		}
		if !p.running() {
			break
		}
	}
	return 0
}

// checkCopied is promise 2 as the detector is told that it may forget a frame: a store has had it.
func (w *world) checkCopied(s *stream, buffer *machine, key frame.Key) {
	if !s.reached[0].Has(key.N) && !s.reached[1].Has(key.N) {
		w.broken(2, "%s calls %s copied, and no store has had it", buffer.Name, key)
	}
	if s.copied = s.copied.With(key.N); buffer != s.buffer {
		w.figures.OnStandby++
	}
}
