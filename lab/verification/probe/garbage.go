package probe

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"
)

// ports lists every address at which a node listens, with a role that is let in there.
func (p prober) ports() map[string]string {
	ports := map[string]string{}
	for _, n := range p.with(roles...) {
		ports[n.Addr] = "worker"
		if n.Role == "ledger" {
			ports[n.EtcdClient], ports[n.EtcdPeer] = "keeper", "ledger"
		}
	}
	return ports
}

// exchange writes to a connection, and returns all that comes back until the other end closes it, if it does in time.
func exchange(conn net.Conn, message []byte, limit time.Duration) (answer string, closed bool) {
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(limit))
	_, _ = conn.Write(message) // the other end may well hang up first
	data, err := io.ReadAll(conn)
	return string(data), !errors.Is(err, os.ErrDeadlineExceeded)
}

func (p prober) raw(addr string, config *tls.Config, message string, limit time.Duration) (answer string, closed bool) {
	conn, err := dial(addr, config)
	if err != nil {
		p.require(false, "%s: %v", addr, err)
		return "", false
	}
	return exchange(conn, []byte(message), limit)
}

// limits tries each documented bound on size and time.
func (p prober) limits() {
	// docs/security.md gives a body about 30 s, and the handshake and headers 2 minutes.
	const dropped, droppedEarly = 45 * time.Second, 130 * time.Second
	anonymous, buffer := intruder(tls.Certificate{}), strings.TrimPrefix(p.admin.Streams[p.stream], "https://")
	head := func(length int) string {
		return fmt.Sprintf("PUT %s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n",
			p.at("", p.frame(forbiddenFrame)), p.detector.Token, length)
	}
	var slow sync.WaitGroup
	defer slow.Wait()
	slow.Go(func() {
		answer, closed := p.raw(buffer, anonymous, head(1000)+"only this", dropped)
		p.require(closed && !strings.HasPrefix(answer, "HTTP/1.1 2"), "a frame that stops half way is dropped: %.40q", answer)
	})
	for _, n := range p.with(roles...) {
		slow.Go(func() {
			_, closed := p.raw(n.Addr, anonymous, "GET /healthz HTTP/1.1\r\nHost:", droppedEarly)
			p.require(closed, "%s drops a client that stops in its headers", n.Name)
		})
		// Status 0: a server that will not read the rest may reset the connection before its answer is read.
		p.expect("100 KiB of headers", p.nobody, request{http.MethodGet, n.url() + "/healthz", nil, []string{"X", strings.Repeat("x", 100<<10)}},
			http.StatusRequestHeaderFieldsTooLarge, 0)
	}
	for addr := range p.ports() {
		slow.Go(func() {
			if conn, err := net.Dial("tcp", addr); p.require(err == nil, "%s: %v", addr, err) {
				_, closed := exchange(conn, nil, droppedEarly)
				p.require(closed, "%s drops a client that never begins its handshake", addr)
			}
		})
	}
	for _, length := range []int{p.maxFrame + 1, math.MaxInt} {
		answer, _ := p.raw(buffer, anonymous, head(length), dropped)
		p.require(strings.HasPrefix(answer, "HTTP/1.1 413"), "a frame of %d bytes gets 413: %.40q", length, answer)
	}
	p.oversized()
}

// oversized sends messages that are well formed, and wrong only in their size.
func (p prober) oversized() {
	tooLarge := []int{http.StatusRequestEntityTooLarge, http.StatusBadRequest, 0}
	padding := strings.Repeat(" ", 5<<20)
	p.expect("5 MiB of JSON", p.admin, put(p.keeper(""), []byte(`{"period":`+padding+`"1s"}`)), tooLarge...)
	poll := encode(map[string]any{"Secret": random(16), "Heartbeat": map[string]any{"Seq": 1, "Programs": map[string]string{"prompt": padding}}})
	p.expect("a poll of 5 MiB", p.asRole("worker"), post(p.firstOf("keeper").url()+"/rpc/poll", poll), tooLarge...)
	stat := encode(map[string]any{"Key": []any{p.run, "", p.stream, 0}, "Padding": make([]byte, 65<<20)})
	p.expect("a message of 65 MiB", p.asRole("keeper"), post(p.firstOf("store").url()+"/rpc/stat", stat), tooLarge...)
	if p.maxFrame < 100<<20 {
		output := make([]byte, p.maxFrame+1)
		url := p.permitted(p.firstOf("worker"), p.firstOf("store"), p.copyOf("prompt", p.stream, 0, output, pendingMark))
		p.expect("an output above max_frame", p.asRole("worker"), put(url, output), tooLarge...)
	}
}

// garbage sends what is no message to every port and every handler. Whether the nodes outlive it is for unharmed to see.
func (p prober) garbage() {
	var ports sync.WaitGroup
	for addr, role := range p.ports() {
		ports.Go(func() { p.garbageAtPort(addr, p.certificate(p.firstOf(role))) })
	}
	p.garbageCalls()
	p.garbageRequests()
	ports.Wait()
}

func (p prober) garbageAtPort(addr string, certificate tls.Certificate) {
	old := intruder(certificate)
	old.MinVersion, old.MaxVersion = tls.VersionTLS10, tls.VersionTLS12
	conn, err := dial(addr, old)
	if !p.require(err != nil, "%s refuses TLS 1.2", addr) {
		conn.Close()
	}
	for _, message := range [][]byte{[]byte("GET /healthz HTTP/1.0\r\n\r\n"), random(1 << 20), append([]byte{22, 3, 1, 255, 255}, random(70_000)...)} {
		if conn, err := net.Dial("tcp", addr); p.require(err == nil, "%s: %v", addr, err) {
			answer, _ := exchange(conn, message, 2*time.Second)
			p.require(!strings.Contains(answer, "200 OK"), "%s without TLS: %.40q", addr, answer)
		}
	}
	openings := map[string]string{
		"h2":              http2Preface,
		"butterfly-calls": "\x00\x00\x00\x01\x00\x01\x00\x05\x00\x10\x00\x00\x04poll", // the start of a long call
		"http/1.1":        "POST /rpc/poll HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n",
	}
	for protocol, opening := range openings {
		config := intruder(certificate)
		config.NextProtos = []string{protocol}
		for _, opening := range []string{"", opening} {
			if conn, err := dial(addr, config); err == nil { // a port need not speak both
				exchange(conn, append([]byte(opening), random(1<<20)...), 2*time.Second)
			}
		}
	}
}

// garbageCalls sends each call malformed CBOR, as a role that may make it.
func (p prober) garbageCalls() {
	bodies := [][]byte{
		nil,
		{0x9b, 0x7f, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff}, // an array of 2^63 items
		{0x5b, 0x00, 0x00, 0x00, 0x10, 0x00, 0x00, 0x00, 0x00}, // 64 GiB of bytes
		{0xba, 0x7f, 0xff, 0xff, 0xff},                         // a map of 2^31 pairs
		bytes.Repeat([]byte{0x81}, 1<<20),                      // a million levels deep
		{0xbf, 0x61},
		append([]byte{0xff}, random(1000)...),
	}
	for _, c := range calls {
		client := p.asRole(c.callers[0])
		for _, role := range c.servers {
			for _, body := range bodies {
				p.expect("malformed CBOR", client, post(p.firstOf(role).url()+"/rpc/"+c.name, body), http.StatusBadRequest)
			}
		}
	}
	worker, store := p.asRole("worker"), p.firstOf("store")
	negative := p.copyOf("prompt", p.stream, 0, nil, pendingMark)
	negative[3] = -1
	for _, url := range []string{store.url() + "/bulk/leased", store.url() + "/bulk/leased?copy=!", leasedURL(store, []any{1}, ""), leasedURL(store, negative, "")} {
		p.expect("a malformed copy", worker, put(url, nil), http.StatusBadRequest)
	}
	p.expect("a negative offset", worker, get(leasedURL(store, p.copyOf("", p.stream, 0, nil, 0), "")+"&offset=-1"), http.StatusBadRequest, http.StatusNotFound)
	l := lease{Attempt: "a", Key: key{Run: p.run, Pass: "prompt", Stream: p.stream}}
	for _, report := range [][]any{{}, lease{}.report("", finishedState, nil, ""), l.report("", 200, nil, ""), l.report("", finishedState, nil, "nowhere"),
		l.report("", finishedState, p.copyOf("prompt", p.stream, 0, nil, pendingMark), "nowhere")} {
		for _, slots := range []int{-1, 0} {
			poll := encode(map[string]any{"Secret": random(16), "Heartbeat": map[string]any{"Seq": 1, "Slots": slots, "Reports": []any{report}, "Moved": true}})
			p.expect("a senseless poll", worker, post(p.firstOf("keeper").url()+"/rpc/poll", poll), http.StatusBadRequest, http.StatusOK)
		}
	}
}

// garbageRequests sends the public interface malformed paths and JSON, with a token that may do anything.
func (p prober) garbageRequests() {
	for _, body := range []string{"{", "[1]", `"x"`, "\x00", strings.Repeat("[", 1<<20), `{"frames":-1,"period":"-1s","program":7}`, `{"frames":1e30,"period":7,"parameters":[]}`} {
		for _, r := range []request{put(p.keeper(""), []byte(body)), post(p.keeper("/end"), []byte(body)), put(p.keeper("/passes/garbage"), []byte(body))} {
			p.expect(fmt.Sprintf("the JSON %.50q", body), p.admin, r, http.StatusBadRequest)
		}
	}
	for _, path := range []string{"x/catalog", "99999999999999999999/catalog", "/streams/..%2f..%2fowner/frames/0", "/streams/%00/frames/0", p.frame(-1),
		"/streams/" + strings.Repeat("s", 5000) + "/frames/0", "/passes/..%2f/results", "/passes/prompt/results?after=x", "/passes/prompt/results?after=-1"} {
		p.expect("a malformed path", p.admin, get(p.keeper(path)), http.StatusBadRequest, http.StatusNotFound)
	}
}
