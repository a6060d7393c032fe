package e2e

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"hash/adler32"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// An upload is a PUT written by hand, so that it can be wrong in ways that no client allows.
type upload struct {
	path    string // below /v1/runs/
	headers []string
	body    []byte
	// truncated ends the connection's sending half after the body.
	truncated bool
}

func sized(path string, body []byte, headers ...string) upload {
	return upload{path: path, body: body, headers: append(headers, fmt.Sprint("Content-Length: ", len(body)))}
}

func chunked(path string, body []byte, end string) upload {
	body = fmt.Appendf(nil, "%x\r\n%s\r\n%s", len(body), body, end)
	return upload{path: path, body: body, headers: []string{"Transfer-Encoding: chunked"}, truncated: end == ""}
}

const lastChunk = "0\r\n\r\n"

// put returns the buffer's status, and checks that an error is explained.
func (u user) put(up upload) int {
	roots := must(auth.LoadCA(auth.CAPath(u.Config)))
	conn := must(tls.Dial("tcp", u.Config.Select("", cluster.Buffer)[0].Addr, &tls.Config{RootCAs: roots}))
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(hangLimit))
	go func() { // a refusal may come before the body is taken, and break these writes
		headers := append([]string{"Host: buffer", "Authorization: Bearer " + u.Info().Token}, up.headers...)
		_, _ = fmt.Fprintf(conn, "PUT /v1/runs/%s HTTP/1.1\r\n%s\r\n\r\n%s", up.path, strings.Join(headers, "\r\n"), up.body)
		if up.truncated {
			_ = conn.CloseWrite()
		}
	}()
	resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		u.t.Errorf("PUT %s: %v", up.path, err)
		return 0
	}
	defer resp.Body.Close()
	if body, _ := io.ReadAll(resp.Body); resp.StatusCode >= 400 {
		var problem client.Error
		if resp.Header.Get("Content-Type") != "application/problem+json" || json.Unmarshal(body, &problem) != nil || problem.Detail == "" {
			u.t.Errorf("PUT %s: %s is explained by %q", up.path, resp.Status, body)
		}
	}
	return resp.StatusCode
}

func TestBadInputIsRefusedAndLosesNothing(t *testing.T) {
	const maxFrame = 1_000_000
	shape := smallShape()
	shape.Tune = func(c *cluster.Config) { c.MaxFrame = maxFrame }
	u := newUser(t, shape)
	u.expect(0, "run start 1")
	first, second, largest := noise(frameSize), noise(frameSize), noise(maxFrame)
	const taken, free = "1/streams/s000/frames/0", "1/streams/s000/frames/1"

	for _, step := range []struct {
		what string
		upload
		want int
	}{
		{"a good frame", sized(taken, first, "Butterfly-Checksum: "+frame.SumOf(first).String()), 201},
		{"the same bytes again", sized(taken, first), 200},
		{"other bytes under its name", sized(taken, second), 409},
		{"its first half under its name", sized(taken, first[:frameSize/2]), 409},

		{"a truncated body", upload{free, []string{"Content-Length: 100001"}, second, true}, 400},
		{"a truncated chunked body", chunked(free, second, ""), 400},
		{"an oversized body", sized(free, noise(maxFrame+1)), 413},
		{"an oversized chunked body", chunked(free, noise(maxFrame+1), lastChunk), 413},
		{"a wrong checksum", sized(free, second, "Butterfly-Checksum: "+frame.SumOf(first).String()), 400},
		{"a wrong adler32", sized(free, second, fmt.Sprintf("Digest: adler32=%08x", adler32.Checksum(first))), 400},
		{"an unannounced trailer", chunked(free, second, "0\r\nDigest: adler32=00000001\r\n\r\n"), 400},
		{"a malformed checksum", sized(free, second, "Butterfly-Checksum: xyz"), 400},
		{"a part of a frame", sized(free, second[1:], fmt.Sprintf("Content-Range: bytes 1-%d/%d", len(second)-1, len(second))), 400},
		{"a malformed wait", sized(free+"?wait=soon", second), 400},

		{"an unknown stream", sized("1/streams/s999/frames/1", second), 404},
		{"a stream called ..", sized("1/streams/../frames/1", second), 400},
		{"an escaped ..", sized("1/streams/%2e%2e/frames/1", second), 400},
		{"a path through ..", sized("1/streams/s001%2f..%2fs000/frames/1", second), 400},
		{"a negative frame", sized("1/streams/s000/frames/-1", second), 400},
		{"a frame past 32 bits", sized("1/streams/s000/frames/4294967297", second), 400},
		{"a run that is no number", sized("one/streams/s000/frames/1", second), 400},

		// None of those has taken the name, or recorded it as lost.
		{"the frame at last", chunked(free, second, lastChunk), 201},
		{"the largest frame", sized("1/streams/s001/frames/0", largest, fmt.Sprintf("Digest: adler32=%08x", adler32.Checksum(largest))), 201},
		{"an empty frame", sized("1/streams/s001/frames/1", nil), 201},
	} {
		if got := u.put(step.upload); got != step.want {
			t.Errorf("%s got %d, not %d", step.what, got, step.want)
		}
	}
	if o := u.redirect(noise(20*maxFrame), "send 1 s000 --first 2"); o.code != exitRefused {
		t.Errorf("send of an oversized frame: %s", o)
	}
	if o := u.redirect(second, "send 1 s999"); o.code != exitNotFound {
		t.Errorf("send to an unknown stream: %s", o)
	}

	u.expect(0, "run end 1 --frames 2")
	u.eventually(0, "gaps 1", "all 4 frames are saved and here")
	u.eventually(0, "verify 1", "4 frames and 4 outputs")
	if got := u.expect(0, "get 1 s000 0-1") + u.expect(0, "get 1 s001 0-1"); got != string(bytes.Join([][]byte{first, second, largest}, nil)) {
		t.Error("the sites have other bytes than were accepted")
	}
	// The buffer has let go of the bytes by now or soon will, and must not forget them.
	if same, other := u.put(sized(taken, first)), u.put(sized(taken, second)); same != 200 || other != 409 {
		t.Errorf("once saved, the same bytes got %d and others %d", same, other)
	}
}

func TestThrottlingIsRecordedAndWaitingAvoidsIt(t *testing.T) {
	const room = 5 // frames
	shape := smallShape()
	shape.Streams, shape.Capacity = []string{"s000"}, []cluster.Size{room*frameSize + frameSize/2}
	u := newUser(t, shape)
	u.expect(0, "run start 1")
	u.each("", cluster.Store, u.Kill)
	u.send(1, "s000", 0, room)
	u.eventually(exitUnfinished, "gaps 1", "s000 buffered no: in_buffer 5 0-4")

	put := func(n int, query string) int {
		return u.put(sized(fmt.Sprint("1/streams/s000/frames/", n, query), noise(frameSize)))
	}
	if refused, again := put(5, ""), put(5, ""); refused != 503 || again != 410 {
		t.Errorf("with no room a frame got %d, then %d", refused, again)
	}
	start := time.Now()
	if got := put(6, "?wait=1s"); got != 503 || time.Since(start) < time.Second {
		t.Errorf("a frame that could wait 1s got %d after %s", got, time.Since(start))
	}
	if o := u.redirect(
		noise(frameSize),
		"send 1 s000 --first 7 --wait 0s",
	); o.code != exitRefused ||
		!o.says("frames 7", "recorded as lost") {
		t.Error(o)
	}

	// The loss records were durable before they were answered.
	u.each("", cluster.Buffer, u.Kill)
	u.each("", cluster.Buffer, u.StartNode)
	if err := u.WaitReady(t.Context(), u.Config.Select("", cluster.Buffer)[0].Name); err != nil {
		t.Fatal(err)
	}
	waited := make(chan int)
	go func() { waited <- put(8, "?wait=2m") }()
	u.each("", cluster.Store, u.StartNode)
	if got := <-waited; got != 201 {
		t.Errorf("a frame that waited for the stores got %d", got)
	}
	if got := put(5, ""); got != 410 {
		t.Errorf("with room again, a refused frame got %d", got)
	}

	u.expect(0, "run end 1 --frames 9")
	for _, site := range u.Config.Sites {
		u.expect(0, "wait 1 --site "+site, "6 results", "3 frames lost")
		u.eventually(exitUnfinished, "gaps 1 --site "+site, "FRAMES s000 lost: throttled no: lost 3 5-7 lost: throttled: refused")
	}
	u.eventually(0, "verify 1", "6 frames and 6 outputs")
}
