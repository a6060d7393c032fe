package load

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// BenchmarkShare has no stand-ins. A real store at each site takes as many copies as one of
// Halcyon's 16 does in a run, outputs included. Their one buffer takes ten buffers' frames.
func BenchmarkShare(b *testing.B) {
	const streams, steps = 30, 12
	const store, buffer = "ridgeway-store-0", "readout-buffer-0"
	s := newStage(b, 1, streams, local.SiteShape{Stores: 1, Keepers: 1})
	clear(s.standIns)
	s.start(cluster.Ledger, cluster.Keeper, cluster.Store, cluster.Buffer)
	frames, began := sized(runFrames, 120), time.Now()
	for from := 0; from < frames; from += frames / steps {
		var detector errgroup.Group
		for _, stream := range s.Config.Streams() {
			detector.Go(func() error { return s.put(stream, from, from+frames/steps) })
		}
		check(b, detector.Wait())
		fmt.Printf("%4.0f s, %d frames: %s\n",
			time.Since(began).Seconds(), streams*(from+frames/steps), s.usage(store, buffer))
	}

	reader := s.newReader()
	for run := (client.Run{}); run.Saved < streams*frames || run.Owed[local.Ridgeway] > 0; time.Sleep(time.Second) {
		check(b, s.get(reader, keeper, "1", "identity", into(&run)))
	}
	for _, name := range []string{store, buffer} {
		check(b, s.Kill(name))
		began = time.Now()
		check(b, s.StartNode(name))
		check(b, s.WaitReady(b.Context(), name))
		// The keeper redirects only to a store that it has heard from, and that has just reread the frame.
		path := fmt.Sprintf("1/streams/s0007/frames/%d?local=true", frames/3)
		for s.get(reader, keeper, path, "identity", func(io.Reader) error { return nil }) != nil {
			time.Sleep(10 * time.Millisecond)
		}
		fmt.Printf("%s is back in service after %.1f s; %s\n", name, time.Since(began).Seconds(), s.usage(name))
	}
}

// put sends some of a stream's frames, each as soon as the last is durable and there is room.
func (s *stage) put(stream string, from, to int) error {
	detector := s.newReader()
	defer detector.CloseIdleConnections()
	for n := from; n < to; n++ {
		url := fmt.Sprintf("https://%s/v1/runs/1/streams/%s/frames/%d?wait=1m", s.buffers[0].Addr, stream, n)
		request, err := http.NewRequestWithContext(s.Context(), http.MethodPut, url, bytes.NewReader(fmt.Appendf(nil, "%-100s", url)))
		if err != nil {
			return err
		}
		request.Header.Set("Authorization", "Bearer "+s.token)
		answer, err := detector.Do(request)
		if err != nil {
			return err
		}
		if answer.Body.Close(); answer.StatusCode != http.StatusCreated {
			return fmt.Errorf("%s: %s", url, answer.Status)
		}
	}
	return nil
}
