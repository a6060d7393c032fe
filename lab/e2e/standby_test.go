package e2e

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/cluster"
	"github.com/halcyon-daq/butterfly/internal/cluster/local"
	"github.com/halcyon-daq/butterfly/internal/frame"
	"github.com/halcyon-daq/butterfly/internal/timing"
)

// standbyShape is leanShape with two buffers, each of which stands by for the other's stream.
func standbyShape(capacity ...cluster.Size) local.Shape {
	shape := leanShape()
	shape.Buffers, shape.Capacity = 2, capacity
	return shape
}

// takers is the buffer of s000, and its standby.
func (s *shift) takers() (own, standby *cluster.Node) {
	takers := s.Config.Takers()["s000"]
	return takers[0], takers[1]
}

// offerAt sends a frame to a buffer of the test's choice.
func (o outsider) offerAt(buffer *cluster.Node, key frame.Key, query string, data []byte, want int) {
	o.t.Helper()
	status, answer := o.ask(http.MethodPut, "https://"+buffer.Addr+"/v1/"+key.String()+query, data)
	if status != want {
		o.t.Fatalf("%s answers %s%s with %d, not %d: %s", buffer.Name, key, query, status, want, answer)
	}
}

func TestAFrameThatIsCalledCopiedOutlivesItsBuffer(t *testing.T) {
	s := newOperator(t, standbyShape(200e6))
	o, stream, large := s.outsider(), frame.Series{Run: 1, Stream: "s000"}, noise(50e6)
	own, standby := s.takers()
	if listed := s.Info().Standbys["s000"]; len(listed) != 1 || listed[0] != "https://"+standby.Addr {
		t.Errorf("the connection file lists the standbys %v", listed)
	}
	awaitCopied := func(buffer *cluster.Node, n uint32, data []byte) {
		until(t, func() error {
			url := fmt.Sprint("https://", buffer.Addr, "/v1/", stream.At(n), "?until=copied&progress=true")
			status, answer := o.ask(http.MethodPut, url, data)
			return check(status == http.StatusOK || status == http.StatusCreated, fmt.Sprint(status, string(answer)))
		})
	}
	o.offerAt(own, stream.At(0), "?until=saved", nil, http.StatusBadRequest)
	awaitCopied(own, 0, large)
	s.destroy(own)
	o.serves(stream.At(0).String(), large)

	stores, small := s.Config.Select("", cluster.Store), noise(frameSize)
	s.kill(stores...)
	const frames = 10
	began := time.Now()
	for n := range uint32(frames) {
		o.offerAt(standby, stream.At(1+n), "?until=copied", small, http.StatusAccepted)
	}
	if took := time.Since(began); took > frames*timing.FrameLate/2 {
		t.Errorf("with both sites out, %d frames held their sender for %s", frames, took)
	}
	o.offerAt(standby, stream.At(1), "?until=copied", small, http.StatusAccepted)
	o.offerAt(standby, stream.At(1), "", small, http.StatusOK)
	s.start(stores...)
	awaitCopied(standby, 1, small)
}

func TestAFrameThatItsBufferRefusedIsNotLostWhileAStandbyMayHaveIt(t *testing.T) {
	s := newOperator(t, standbyShape(3*frameSize/2, 10*frameSize))
	o, stream, data := s.outsider(), frame.Series{Run: 1, Stream: "s000"}, noise(frameSize)
	own, standby := s.takers()
	stores := s.Config.Select("", cluster.Store)
	s.expect(0, "run start 1")
	s.kill(stores...)
	o.offerAt(own, stream.At(0), "", data, http.StatusCreated)
	o.offerAt(own, stream.At(1), "", data, http.StatusServiceUnavailable)
	o.offerAt(standby, stream.At(1), "", data, http.StatusCreated)
	o.offerAt(own, stream.At(2), "", data, http.StatusServiceUnavailable)
	o.offerAt(own, stream.At(3), "?elsewhere=true&wait=1h", data, http.StatusInsufficientStorage)
	s.kill(standby)
	s.start(stores...)
	s.atBothSites(0, "where 1 s000 0", "is saved")
	if story := s.pipe(nil, "where 1 s000 1"); story.says("is lost") {
		t.Errorf("the standby has the frame: %s", story)
	}
	o.awaitAtCorbel(http.StatusServiceUnavailable, stream.At(1).String())
	o.offerAt(own, stream.At(3), "?wait=30s", data, http.StatusCreated)

	s.start(standby)
	s.atBothSites(0, "where 1 s000 1", "is saved")
	s.atBothSites(0, "where 1 s000 2", "is lost", "throttled")
	s.restart(cluster.Buffer) // each hears the stream's history, but only its own refusal binds it
	o.offerAt(own, stream.At(2), "", data, http.StatusGone)
	o.offerAt(standby, stream.At(2), "", data, http.StatusCreated)
	s.atBothSites(0, "where 1 s000 2", "is saved")
}
