package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/timing"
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

// Bug 1030 is the last part.
func TestTheSameBytesAtTwoBuffersAreOneFrameAndOthersAreAConflict(t *testing.T) {
	s := newOperator(t, standbyShape())
	o, stream := s.outsider(), frame.Series{Run: 1, Stream: "s000"}
	own, standby := s.takers()
	same, first, second := noise(frameSize), noise(frameSize), noise(frameSize)
	s.takeShortRuns(9) // the buffers have heard from the keepers, and vouch for new names
	s.expect(0, "run start 1")
	s.send(1, "s001", 0, 2)
	keepers := s.Config.Select("", cluster.Keeper)
	s.kill(keepers...) // so that neither buffer hears of what the other takes
	o.offerAt(standby, stream.At(0), "", same, http.StatusCreated)
	o.offerAt(own, stream.At(0), "", same, http.StatusCreated)
	o.offerAt(standby, stream.At(1), "", first, http.StatusCreated)
	o.offerAt(own, stream.At(1), "", second, http.StatusCreated)
	s.start(keepers...)
	s.eventually(0, "run end 1 --frames 2")
	s.atBothSites(exitUnfinished, "wait 1", "pass accept-doubt 1 prompt")
	s.atBothSites(exitUnfinished, "get 1 s000 1 --pass prompt", "may be made of either")
	s.atBothSites(0, "get 1 s000 0 --pass prompt")
	s.eventually(exitUnfinished, "get 1 --pass prompt --dir all", "may be made of either")
	s.eventually(0, "pass accept-doubt 1 prompt")
	s.eventually(0, "wait 1", "4 results")

	for _, site := range s.Config.Sites {
		s.eventually(exitRefused, "get 1 s000 1 --site "+site, "nothing shows which came first")
		s.eventually(0, "get 1 s000 1 --pass prompt --site "+site) // bug 2222
		s.eventually(0, "get 1 s000 0 --pass prompt --site "+site)
	}
	s.eventually(0, "get 1 --pass prompt --dir all")
	o.serves(stream.At(0).String(), same)
	for _, content := range [][]byte{first, second} {
		o.serves(fmt.Sprint(stream.At(1), "?local=true&checksum=", frame.SumOf(content)), content)
	}
	o.awaitAtCorbel(http.StatusOK, "runs/1/streams/s000/frames")
	_, listing := o.atCorbel("runs/1/streams/s000/frames")
	if got := decode[client.Frame](t, string(listing)); len(got) != 2 || got[0].Conflict || !got[1].Conflict {
		t.Errorf("the listing is %s", listing)
	}
}

// Each site has the frame from another buffer, and so with another origin and time.
func TestAFrameThatTwoBuffersTookHasOneBundleAndIsDeletedWhole(t *testing.T) {
	s := newOperator(t, standbyShape())
	o, key, data := s.outsider(), frame.Key{Run: 1, Stream: "s000"}, noise(frameSize)
	own, standby := s.takers()
	s.expect(0, "run start 1")
	s.send(1, "s001", 0, 1)
	s.kill(s.dataNodes(local.Corbel)...)
	o.offerAt(own, key, "", data, http.StatusCreated)
	s.eventually(0, "where 1 s000 0 --site ridgeway", "is saved")
	s.kill(append(s.dataNodes(local.Ridgeway), own)...)
	s.start(s.dataNodes(local.Corbel)...)
	o.offerAt(standby, key, "", data, http.StatusCreated)
	s.eventually(0, "get 1 s000 0 --local --site corbel")
	s.start(s.dataNodes(local.Ridgeway)...)
	s.eventually(0, "run end 1 --frames 1")
	s.atBothSites(0, "wait 1", "2 results")
	const list = "bundles 1 --json --site "
	if a, b := s.eventually(0, list+local.Ridgeway), s.eventually(0, list+local.Corbel); a != b {
		t.Errorf("the sites' bundles differ:\n%s\n%s", a, b)
	}

	s.start(own)
	s.eventually(0, "run delete 1")
	s.eventually(0, "run delete 1 --now")
	o.awaitAtCorbel(http.StatusGone, key.String())
	until(t, func() error { return s.onDisk(data[:64]) })
}

func TestTheStatusNamesStreamsOnAStandbyAndThoseWithNoBuffer(t *testing.T) {
	shape := standbyShape()
	shape.Buffers, shape.Streams = 3, []string{"s000", "s001", "s002"}
	s := newOperator(t, shape)
	o, next := s.outsider(), frame.Key{Run: 1, Stream: "s000"}
	own, standby := s.takers()
	for _, third := range s.Config.Select("", cluster.Buffer) {
		if third != own && third != standby {
			o.offerAt(third, next, "", nil, http.StatusNotFound)
			s.kill(third) // so that the status no longer says that it turns frames away
			s.start(third)
		}
	}
	s.kill(own)
	until(t, func() error {
		o.offerAt(standby, next, "", nil, http.StatusCreated)
		next.N++
		status := s.pipe(nil, "status")
		return check(status.says("Streams are on a standby", "s000 on "+standby.Name), status.String())
	})
	s.kill(standby)
	status := s.eventually(0, "status", "Streams have no buffer", "No buffer that takes s000")
	if strings.Contains(status, "Data is safe") {
		t.Error(status)
	}
}

// Each buffer stays away until the sender has got further frames through, which only a standby can have taken.
func TestAllBuffersCanBeRestartedInTurnDuringARun(t *testing.T) {
	shape := standbyShape()
	shape.Buffers, shape.Streams = 3, []string{"s000", "s001", "s002"}
	s := newShift(t, shape)
	s.during("all buffers are restarted", func(run uint64) {
		saved := func() int {
			summary, _ := s.client.Run(t.Context(), run) // one that fails has saved nothing
			return summary.Saved
		}
		for _, buffer := range s.Config.Select("", cluster.Buffer) {
			must(0, s.StopNode(buffer.Name))
			enough := must(s.client.Run(t.Context(), run)).Known + 5*len(shape.Streams)
			until(t, func() error { return check(saved() >= enough, "the run has stopped with "+buffer.Name) })
			s.start(buffer)
		}
	})
}

// Bug 1361.
func TestAStreamOnAStandbyTakesNoRoomFromThatBuffersOwn(t *testing.T) {
	const fit = 4
	s := newOperator(t, standbyShape(fit*frameSize))
	o, data := s.outsider(), noise(frameSize)
	_, standby := s.takers()
	s.kill(s.Config.Select("", cluster.Store)...)
	for _, stream := range []frame.Series{{Run: 1, Stream: "s000"}, {Run: 1, Stream: "s001"}} {
		for n := range uint32(fit) {
			o.offerAt(standby, stream.At(n), "", data, http.StatusCreated)
		}
		o.offerAt(standby, stream.At(fit), "", data, http.StatusServiceUnavailable)
	}
}
