package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func TestNoAnswerMakesASenderDropAFrameOrBringBackADeletedOne(t *testing.T) {
	s := newOperator(t, standbyShape(10*frameSize, 3*frameSize/2))
	o, key, data := s.outsider(), frame.Key{Run: 1, Stream: "s000"}, noise(2*frameSize)
	own, standby := s.takers()
	s.expect(0, "run start 1")
	s.kill(s.Config.Select("", cluster.Store)...)

	// Bug 1360: a sender gives a frame up after a 413.
	url := "https://" + standby.Addr + "/v1/" + key.String() + "?elsewhere=true"
	if status, answer := o.ask(http.MethodPut, url, data); status != http.StatusInsufficientStorage {
		t.Errorf("a standby that is smaller than the frame answers %d: %s", status, answer)
	}

	// Bug 1362: a sender sends an absent frame again.
	o.offerAt(own, key, "?until=copied&async=true", data, http.StatusAccepted)
	s.eventually(0, "run end 1 --frames 1 --force")
	s.eventually(0, "run delete 1 --force")
	s.eventually(0, "run delete 1 --force --now")
	stateOf := func(data []byte) client.CopyState {
		question := fmt.Appendf(nil, `[{"frame": 0, "checksum": "%s"}]`, frame.SumOf(data))
		_, answer := o.ask(http.MethodPost, "https://"+own.Addr+"/v1/runs/1/streams/s000/copies", question)
		return client.CopyState(strings.Trim(string(answer), "[]\" \n"))
	}
	until(t, func() error { return check(stateOf(data) != client.OnlyHere, "the buffer still has the frame") })
	if deleted, other := stateOf(data), stateOf(data[1:]); deleted != client.Copied || other != client.Absent {
		t.Errorf("the deleted frame is %s, and other bytes under its name are %s", deleted, other)
	}
}
