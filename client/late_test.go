package client

import (
	"net/http"
	"testing"
	"time"
)

// A lateAnswer is a node whose handler returns when its caller hangs up, and whose empty 200 then overtakes the cancellation.
type lateAnswer struct{}

func (lateAnswer) RoundTrip(r *http.Request) (*http.Response, error) {
	<-r.Context().Done()
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: http.NoBody, Request: r}, nil
}

func TestAnAnswerThatComesAfterGivingUpIsNone(t *testing.T) {
	c := &Client{http: &http.Client{Transport: lateAnswer{}}, stall: time.Millisecond, bearer: new(bearer)}
	resp, err := c.doOnce(t.Context(), request{method: http.MethodGet, url: "https://keeper/v1/status"})
	if err == nil {
		resp.Body.Close()
	}
	if !isTransient(err) {
		t.Errorf("the client says %v, and should try another node", err)
	}
}
