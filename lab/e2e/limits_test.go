package e2e

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

func (o outsider) getAs(ctx context.Context, token, url string) (*http.Response, error) {
	req := must(http.NewRequestWithContext(ctx, http.MethodGet, url, nil))
	req.Header.Set("Authorization", "Bearer "+token)
	resp, err := o.http.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	_, err = io.Copy(io.Discard, resp.Body)
	return resp, err
}

// flood makes a hundred GETs at once, of which one at least must be answered with 429.
func (o outsider) flood(token, url string) {
	o.t.Helper()
	ctx, refused := context.WithCancel(o.t.Context())
	defer refused()
	var asking sync.WaitGroup
	for range 100 {
		asking.Go(func() {
			resp, err := o.getAs(ctx, token, url)
			if err != nil || resp.StatusCode != http.StatusTooManyRequests {
				return
			}
			refused()
			seconds, _ := strconv.Atoi(resp.Header.Get("Retry-After"))
			if seconds < 1 || resp.Header.Get("Content-Type") != "application/problem+json" {
				o.t.Errorf("a 429 has the headers %v", resp.Header)
			}
		})
	}
	if asking.Wait(); ctx.Err() == nil {
		o.t.Fatalf("the requests for %s met no limit", url)
	}
}

func TestEachReaderHasALimit(t *testing.T) {
	shape := leanShape()
	shape.Tune = func(c *cluster.Config) {
		c.Limits = map[string]cluster.Limit{"default": {Bytes: frameSize / 2}, "token:physicist": {Requests: 1}, "token:admin": {Requests: 1}}
	}
	o := newUser(t, shape).outsider()
	token := func(name string) string { return must(auth.ReadToken(o.Config, name)) }
	keeper := o.Info().Sites[local.Corbel][0]
	o.expect(0, "run start 1")
	sent := o.send(1, "s000", 0, 1)

	// The physicist's flood holds up neither another reader nor the physicist's own monitoring.
	o.flood(token(auth.PhysicistToken), keeper+"/v1/status")
	reader := " --site corbel --token " + token(auth.ReaderToken)
	o.eventually(0, "get 1 s000 0 --local"+reader)
	o.flood(token(auth.PhysicistToken), keeper+"/v1/status")
	read := func(token, url string) *http.Response {
		resp := must(o.getAs(t.Context(), token, url))
		if resp.StatusCode != http.StatusOK {
			t.Fatalf("%s: %s", url, resp.Status)
		}
		return resp
	}
	read(token(auth.PhysicistToken), keeper+"/metrics")

	// Bytes are counted where they are sent, so asking for a redirect's address again is no way round.
	began := time.Now()
	atStore := read(token(auth.ReaderToken), keeper+"/v1/runs/1/streams/s000/frames/0").Request.URL
	for range 5 {
		read("", atStore.String())
	}
	if took := time.Since(began); took < 2*time.Second {
		t.Errorf("twelve seconds' worth of bytes, of which ten may come at once, took %v", took)
	}
	query := atStore.Query()
	query.Set("reader", "token:admin")
	atStore.RawQuery = query.Encode()
	if status, _ := o.ask(http.MethodGet, atStore.String(), nil); status != http.StatusUnauthorized {
		t.Errorf("a ticket under another's name got %d", status)
	}

	// The client waits, even with no patience.
	began = time.Now()
	for range 2 {
		if o.expect(0, "get 1 s000 0 --patience 0s"+reader) != string(sent) {
			t.Error("other bytes came back than were sent")
		}
	}
	if took := time.Since(began); took < time.Second {
		t.Errorf("four seconds' worth of bytes, over the limit, took %v", took)
	}

	// A token that is over its limit at every node still sends frames and ends runs.
	admin, buffer := token(auth.AdminToken), o.Info().Streams["s000"]
	o.flood(admin, keeper+"/v1/status")
	o.flood(admin, buffer+"/metrics")
	for n := 1; n <= 20; n++ {
		if status, answer := o.ask(http.MethodPut, fmt.Sprint(buffer, "/v1/runs/1/streams/s000/frames/", n), sent); status != http.StatusCreated {
			t.Fatalf("frame %d: %d %s", n, status, answer)
		}
		if status, answer := o.ask(http.MethodPut, keeper+"/v1/runs/1", []byte(`{"period": "1s"}`)); status/100 != 2 {
			t.Fatalf("opening the run: %d %s", status, answer)
		}
	}
	if status, answer := o.ask(http.MethodPost, keeper+"/v1/runs/1/end", []byte(`{"frames": 21}`)); status/100 != 2 {
		t.Errorf("ending the run: %d %s", status, answer)
	}
}

func TestARequestCannotCostFarMoreThanItsSenderPays(t *testing.T) {
	shape := leanShape()
	shape.Tune = func(c *cluster.Config) { c.Limits = map[string]cluster.Limit{"default": {Bytes: 1e6}} }
	o := newUser(t, shape).outsider()
	o.expect(0, "run start 1")
	const first = "runs/1/streams/s000/frames/0"
	o.serves(first+"?local=true", o.send(1, "s000", 0, 1))
	as := func(token, method, path, body, ranges string) int {
		req := must(http.NewRequest(method, o.keepers()[0]+"/v1/"+path, strings.NewReader(body)))
		req.Header = http.Header{"Authorization": {"Bearer " + must(auth.ReadToken(o.Config, token))}, "Range": {ranges}}
		resp := must(o.http.Do(req))
		defer resp.Body.Close()
		must(io.Copy(io.Discard, resp.Body))
		return resp.StatusCode
	}

	// Each range of one byte makes a store read 64 KiB. So two modest vector reads fit
	// the ten seconds that a reader may run ahead, and 400 ranges use up 26 s of this limit.
	began := time.Now()
	for i, c := range []struct{ ranges, want int }{
		{60, http.StatusPartialContent}, {60, http.StatusPartialContent},
		{2000, http.StatusBadRequest}, {400, http.StatusPartialContent},
	} {
		if got := as(auth.ReaderToken, http.MethodGet, first, "", "bytes=0-0"+strings.Repeat(",0-0", c.ranges-1)); got != c.want {
			t.Errorf("GET %d, with %d ranges, got %d and not %d", i, c.ranges, got, c.want)
		}
	}
	if took := time.Since(began); took < 24*time.Second {
		t.Errorf("520 ranges are 34 s of the limit, and took %v", took)
	}

	// Passes that cover no frame are begun all at once, so that none has seen the others in the ledger.
	const nothing = `{"frames": [{"from": 4000000000, "to": 4000000001}]}`
	o.eventually(0, "pass show 1 prompt")
	var flood sync.WaitGroup
	for i := range 150 {
		flood.Go(func() { as(auth.PhysicistToken, http.MethodPut, fmt.Sprint("runs/1/passes/p", i), nothing, "") })
	}
	flood.Wait()
	_, answer := o.ask(http.MethodGet, o.keepers()[0]+"/v1/runs/1", nil)
	passes := decode[client.Run](t, string(answer))[0].Passes
	if len(passes) != 1+80 {
		t.Fatalf("the run has %d passes", len(passes))
	}
	o.expect(exitRefused, "reprocess 1 more"+o.asPhysicist(), "owns 80 passes", "admin")
	for i := range 19 {
		flood.Go(func() { as(auth.AdminToken, http.MethodPut, fmt.Sprint("runs/1/passes/q", i), nothing, "") })
	}
	flood.Wait()
	o.expect(exitRefused, "reprocess 1 more --token "+must(auth.ReadToken(o.Config, auth.PhysicistToken)), "100 passes", "admin")
	if got := as(auth.PhysicistToken, http.MethodPut, "runs/1/passes/"+passes[1].Name, nothing, ""); got != http.StatusOK {
		t.Errorf("a repeat of a pass that has begun got %d", got)
	}
	o.expect(0, "reprocess 1 more")
	data := o.send(1, "s001", 0, 1)
	o.serves("runs/1/passes/prompt/streams/s001/frames/0", data)
}
