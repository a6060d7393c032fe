package e2e

import (
	"io"
	"net/http"
	"syscall"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Bugs 2010 and 2404.
func TestABufferThatIsGivenUpTakesNoStreamAndNoFrameWithIt(t *testing.T) {
	shape := leanShape()
	shape.Buffers = 2
	s := newOperator(t, shape)
	buffers, o := s.Config.Select("", cluster.Buffer), s.outsider()
	old, frames := buffers[0], "https://"+buffers[0].Addr+"/v1/runs/1/streams/s000/frames/"
	s.take(1, 1)
	body, rest := io.Pipe()
	req := must(http.NewRequestWithContext(t.Context(), http.MethodPut, frames+"1", body))
	req.Header.Set("Authorization", "Bearer "+o.bearer)
	acknowledged := make(chan bool, 1)
	go func() {
		resp, err := o.http.Do(req)
		acknowledged <- err == nil && resp.Body.Close() == nil && resp.StatusCode < http.StatusMultipleChoices
	}()
	must(rest.Write(noise(frameSize)))
	s.send(1, "s000", 2, 1)
	s.atBothSites(0, "where 1 s000 2", "saved")

	must(0, s.Signal(old.Name, syscall.SIGSTOP))
	s.edit(without(old.Name))
	s.expect(exitRefused, s.applying("--give-up "+old.Name), "the stream s000 cannot be removed")
	s.edit(func(*cluster.Config) { buffers[1].Streams = []string{"s000", "s001"} })
	s.eventually(0, s.applying("--give-up "+old.Name))
	must(0, s.Signal(old.Name, syscall.SIGCONT))
	until(t, func() error {
		status, answer := o.ask(http.MethodPut, frames+"0", []byte("other bytes"))
		return check(status == http.StatusNotFound, string(answer))
	})
	if rest.Close(); <-acknowledged {
		t.Error("a buffer that no keeper asks has acknowledged a frame")
	}
}
