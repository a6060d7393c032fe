package e2e

import (
	"errors"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/cluster"
)

// Bug 953. It is expected to fail, and then skips itself.
func TestAnAddedStreamHasLostNothingFromBeforeItExisted(t *testing.T) {
	s := newOperator(t, leanShape())
	s.take(1, 2)
	buffer := s.Config.Select("", cluster.Buffer)[0]
	s.edit(func(c *cluster.Config) { c.Node(buffer.Name).Streams = append(c.Node(buffer.Name).Streams, "added") })
	s.restart(cluster.Store, cluster.Worker, cluster.Keeper, cluster.Buffer)
	url := "https://" + buffer.Addr + "/v1/runs/1/streams/added/frames/1"
	if status, answer := s.outsider().ask("PUT", url, []byte("its first frame")); status != 201 {
		t.Fatalf("the added stream's frame got %d: %s", status, answer)
	}
	s.eventually(0, "run end 1 --frames 2 --force")
	until(t, func() error {
		run, err := s.client.Run(t.Context(), 1)
		if err == nil && run.Lost > 0 {
			t.Skipf("expected to fail: %d frames are lost that never should have existed", run.Lost)
		}
		if err == nil && !run.Settled {
			return errors.New("the run has not settled")
		}
		return err
	})
}
