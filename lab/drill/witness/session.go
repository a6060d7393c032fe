// Package witness plays the clients of a drill: the detector, the processing
// program, and an observer at each site. They use the public HTTP interface
// alone, without package client's retries and checks, which would hide what
// they are there to see. They record, and judge nothing. Only a detector that
// fails over uses the shipped sender, since that is then part of what is tested.
package witness

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/lab/drill/history"
	"github.com/halcyon-daq/butterfly/lab/drill/workload"
)

// A Dialer opens connections from one location.
type Dialer func(ctx context.Context, network, addr string) (net.Conn, error)

// A Session is what the witnesses of one drill have in common.
type Session struct {
	Plan    *workload.Plan
	Start   history.Time // the detector's
	Cluster client.Connection
	history.Recorder
}

// A Share is one of Of equal parts of the work, counted from 0.
type Share struct{ Index, Of int }

// Whole is all the work.
var Whole = Share{0, 1}

func (s Share) has(i int) bool { return i%s.Of == s.Index }

// check refuses a cluster that lacks something that the scenario names.
func (s *Session) check() error {
	for _, site := range s.Plan.Scenario.Sites {
		if len(s.Cluster.Sites[site.Name]) == 0 {
			return fmt.Errorf("the cluster has no site %s", site.Name)
		}
	}
	for _, stream := range s.Plan.Streams {
		if s.Cluster.Streams[stream] == "" {
			return fmt.Errorf("the cluster has no stream %s", stream)
		}
	}
	return nil
}

// elapsed is the time since the detector's start.
func (s *Session) elapsed() time.Duration { return history.Now().Sub(s.Start) }

// SleepUntil waits for a time counted from the detector's start.
func (s *Session) SleepUntil(ctx context.Context, t time.Duration) bool {
	return clock.Sleep(ctx, t-s.elapsed())
}

// A caller makes requests from one location.
type caller struct {
	http  *http.Client
	token string
}

func (s *Session) caller(dial Dialer) (*caller, error) {
	if err := s.check(); err != nil {
		return nil, err
	}
	roots, err := auth.LoadCA(s.Cluster.CA)
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{
		DialContext:         dial,
		TLSClientConfig:     &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS13},
		TLSHandshakeTimeout: time.Minute,
		MaxIdleConnsPerHost: max(256, len(s.Plan.Streams)), // all streams close their frames together
		IdleConnTimeout:     30 * time.Second,
	}
	return &caller{&http.Client{Transport: transport}, s.Cluster.Token}, nil
}

// do makes one request, and hands the body of a successful answer to read, if that is not nil.
func (c *caller) do(ctx context.Context, method, url string, body []byte, read func(io.Reader) error) history.Exchange {
	e := history.Exchange{Sent: history.Now()}
	status, err := c.roundTrip(ctx, method, url, body, read)
	e.Took, e.Status = history.Now()-e.Sent, status
	if err != nil {
		e.Error = fmt.Sprintf("%.200s", err)
	}
	return e
}

func (c *caller) roundTrip(ctx context.Context, method, url string, body []byte, read func(io.Reader) error) (int, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return 0, err
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	request.Header.Set("Butterfly-Accept-Doubt", "true") // so that a cut-off site's listings are judged too
	response, err := c.http.Do(request)
	if err != nil {
		return 0, errors.Unwrap(err) // without the address, which the event has in short
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		var problem struct{ Detail string }
		_ = json.NewDecoder(io.LimitReader(response.Body, 1<<16)).Decode(&problem) // the status says enough
		return response.StatusCode, errors.New(problem.Detail)
	}
	if read != nil {
		if err := read(response.Body); err != nil {
			return 0, err
		}
	}
	_, _ = io.Copy(io.Discard, response.Body) // only so that the connection is used again
	return response.StatusCode, nil
}

// get is do for a GET that must be answered within a time.
func (c *caller) get(ctx context.Context, within time.Duration, url string, read func(io.Reader) error) history.Exchange {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	return c.do(ctx, http.MethodGet, url, nil, read)
}

func decodeInto(v any) func(io.Reader) error {
	return func(body io.Reader) error { return json.NewDecoder(body).Decode(v) }
}
