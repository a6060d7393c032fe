package e2e

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

func inBatch(number any, data string) string {
	return fmt.Sprintf("%v %d %s\n%s", number, len(data), frame.SumOf([]byte(data)), data)
}

// postBatch gives each frame's status, or else that of the whole request.
func (u user) postBatch(body string) (statuses []int) {
	info := u.Info()
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: must(auth.LoadCA(info.CA))}}
	defer transport.CloseIdleConnections()
	req := must(http.NewRequestWithContext(u.t.Context(), http.MethodPost,
		info.Streams["s000"]+"/v1/runs/1/streams/s000/frames?wait=30s", strings.NewReader(body)))
	req.Header.Set("Authorization", "Bearer "+info.Token)
	req.Header.Set("Expect", "100-continue")
	transport.ExpectContinueTimeout = hangLimit
	resp := must(transport.RoundTrip(req))
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return []int{resp.StatusCode}
	}
	var answers []client.BatchAnswer
	must(0, json.NewDecoder(resp.Body).Decode(&answers))
	for _, answer := range answers {
		statuses = append(statuses, answer.Status)
	}
	return statuses
}

func TestEachFrameOfABatchHasItsOwnAnswer(t *testing.T) {
	shape := leanShape()
	shape.Tune = func(c *cluster.Config) { c.MaxFrame = 10_000 }
	u := newUser(t, shape)
	u.expect(0, "run start 1")
	damaged := strings.Replace(inBatch(2, "two"), "two", "owt", 1)
	for i, c := range []struct {
		body string
		want []int
	}{
		// None of these keeps frame 0, or its other bytes would conflict below.
		{inBatch(0, "other") + strings.TrimSuffix(inBatch(1, "one"), "e"), []int{400}},
		{inBatch(0, "other") + "1 -1 x\n", []int{400}},
		{strings.Repeat(inBatch(0, "other"), client.MaxBatchFrames+1), []int{413}},
		{inBatch(0, "other") + inBatch(1, strings.Repeat("x", client.MaxBatchBytes)), []int{413}},

		{inBatch(0, "zero\n") + damaged + inBatch("x", "") + inBatch(1, ""), []int{201, 400, 400, 201}},
		{inBatch(1, "other") + inBatch(3, strings.Repeat("x", 10_001)) + inBatch(2, "two"), []int{409, 413, 201}},
		{inBatch(0, "zero\n"), []int{200}},
	} {
		if got := u.postBatch(c.body); !slices.Equal(got, c.want) {
			t.Errorf("batch %d gave %v, and not %v", i, got, c.want)
		}
	}

	rest := noise(300 * 100)
	if o := u.pipe(rest, "send 1 s000 --first 3 --frame-size 100B"); o.code != 0 {
		t.Fatal(o)
	}
	u.expect(0, "run end 1 --frames 303")
	until(t, func() error {
		if o := u.pipe(nil, "get 1 s000 0-302"); !bytes.Equal([]byte(o.out), append([]byte("zero\ntwo"), rest...)) {
			return fmt.Errorf("the frames are not those that were sent: %d bytes, %s", len(o.out), o.err)
		}
		return nil
	})
}
