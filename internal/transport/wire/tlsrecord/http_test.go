package tlsrecord

import (
	"bytes"
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
)

// serveEcho answers with a request's body, and names its cipher in a header.
func serveEcho(t *testing.T, timeout time.Duration) (addr string) {
	_, config := configs()
	config.NextProtos = []string{"other", "http/1.1"}
	server := &http.Server{
		ErrorLog: log.New(io.Discard, "", 0),
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			w.Header().Set("Cipher", tls.CipherSuiteName(r.TLS.CipherSuite))
			_, _ = w.Write(body)
		}),
		TLSNextProto: map[string]func(*http.Server, *tls.Conn, http.Handler){
			"other": func(_ *http.Server, conn *tls.Conn, _ http.Handler) { _, _ = io.Copy(conn, conn) },
		},
	}
	l := NewListener(listen(t), config, timeout)
	go server.Serve(l)
	t.Cleanup(func() { server.Close() })
	return l.Addr().String()
}

// A lentBody fails if it is copied beyond what fills net/http's own buffer.
type lentBody struct{ *bytes.Buffer }

func (b lentBody) Close() error { return nil }
func (b lentBody) Read(p []byte) (int, error) {
	if len(p) > maxContent && b.Len() > 0 {
		return 0, fmt.Errorf("%d bytes were to be copied", len(p))
	}
	return b.Buffer.Read(p)
}

func TestATransportSendsALentBodyAndNamesItsPeer(t *testing.T) {
	url, want := "https://"+serveEcho(t, time.Hour), randomBytes(3<<20+1)
	config, _ := configs()
	client := &http.Client{Transport: NewTransport(&http.Transport{
		DialContext: new(net.Dialer).DialContext, TLSClientConfig: config, TLSHandshakeTimeout: time.Hour,
	})}
	defer client.CloseIdleConnections()
	for range 2 {
		req := assert.Must(http.NewRequest(http.MethodPut, url, lentBody{bytes.NewBuffer(want)}))
		req.ContentLength = int64(len(want))
		resp := assert.Must(client.Do(req))
		if got := assert.Must(io.ReadAll(resp.Body)); !bytes.Equal(got, want) {
			t.Errorf("%d other bytes came back", len(got))
		}
		if resp.Body.Close(); resp.TLS == nil || !resp.TLS.PeerCertificates[0].Equal(certificate().Leaf) {
			t.Error("the answer lacks its server's certificate")
		}
	}
}

func TestCurlWithEachCipher(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil && os.Getenv("CI") == "" {
		t.Skip("it needs curl")
	}
	url, want, dir := "https://"+serveEcho(t, time.Hour)+"/f", randomBytes(5<<20+3), t.TempDir()
	ca, body := filepath.Join(dir, "ca.pem"), filepath.Join(dir, "body")
	assert.Must(0, os.WriteFile(body, want, 0o600))
	assert.Must(
		0,
		os.WriteFile(ca, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate().Leaf.Raw}), 0o600),
	)
	ciphers := []string{"TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384", "TLS_CHACHA20_POLY1305_SHA256"}
	for _, cipher := range ciphers {
		got, err := exec.Command("curl", "--silent", "--include", "--noproxy", "*", "--cacert", ca,
			"--tls13-ciphers", cipher, "--upload-file", body, url).Output()
		if err != nil || !bytes.HasSuffix(got, want) || !bytes.Contains(got, []byte("Cipher: "+cipher)) {
			t.Errorf("%s: %v, with %.200q", cipher, err, got)
		}
	}
}

func TestOtherProtocolsStayWithCryptoTLS(t *testing.T) {
	config, _ := configs()
	config.NextProtos = []string{"other"}
	conn, want := assert.Must(tls.Dial("tcp", serveEcho(t, time.Hour), config)), randomBytes(1<<20)
	defer conn.Close()
	go writeInPieces(conn, want)
	if got, _ := io.ReadAll(conn); !bytes.Equal(got, want) {
		t.Errorf("%d other bytes came back", len(got))
	}
}

func TestASilentCallerHoldsUpNobodyAndPlainHTTPIsExplained(t *testing.T) {
	addr := serveEcho(t, time.Hour)
	defer assert.Must(net.Dial("tcp", addr)).Close()
	plain := assert.Must(net.Dial("tcp", addr))
	defer plain.Close()
	assert.Must(io.WriteString(plain, "GET / HTTP/1.0\r\n\r\n"))
	if got, _ := io.ReadAll(plain); !strings.Contains(string(got), "HTTP request to an HTTPS server") {
		t.Errorf("the answer was %q", got)
	}
}

func TestAHandshakeEndsWithItsTimeout(t *testing.T) {
	silent := assert.Must(net.Dial("tcp", serveEcho(t, time.Millisecond)))
	defer silent.Close()
	_ = silent.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := silent.Read([]byte{0}); err != io.EOF {
		t.Errorf("the server's gave %v", err)
	}
	config, _ := configs()
	transport := NewTransport(&http.Transport{
		DialContext: new(net.Dialer).DialContext, TLSClientConfig: config, TLSHandshakeTimeout: time.Millisecond,
	})
	_, err := transport.RoundTrip(
		assert.Must(http.NewRequest(http.MethodGet, "https://"+listen(t).Addr().String(), nil)),
	)
	if fmt.Sprint(err) != "TLS handshake timeout" {
		t.Errorf("the client's gave %v", err)
	}
}
