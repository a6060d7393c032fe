package wire

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptrace"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/transport/wire/tlsrecord"
)

func TestBothEndsOfATransferUseOurRecords(t *testing.T) {
	p, ends := newPair(t), make(chan net.Conn, 2)
	p.server.Bulk("GET /bulk/x", keepers, func(_ http.ResponseWriter, r *http.Request, _ Peer) error {
		ends <- r.Context().Value(connKey{}).(net.Conn)
		return nil
	})
	p.serve()
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { ends <- info.Conn }}
	ctx := httptrace.WithClientTrace(t.Context(), trace)
	assert.Must(p.client.Bulk(ctx, p.store, http.MethodGet, "/bulk/x", nil, 0)).Body.Close()
	for _, end := range []net.Conn{<-ends, <-ends} {
		if _, ours := end.(*tlsrecord.Conn); !ours {
			t.Errorf("one end is a %T", end)
		}
	}
}

// A request follows its caller's last message of the handshake at once, and the two can be held up together.
func TestAFirstRequestMayHaveBeenSentBeforeTheHandshakeEnded(t *testing.T) {
	p, sentAfter := newPair(t), make(chan time.Time, 1)
	p.server.Bulk("GET /bulk/x", keepers, func(_ http.ResponseWriter, r *http.Request, _ Peer) error {
		sentAfter <- SentAfter(r)
		return nil
	})
	p.serve()
	var greeted time.Time
	config := p.identity("keeper").ClientTLS(p.store)
	config.VerifyConnection = func(tls.ConnectionState) error { greeted = time.Now(); return nil }
	conn := assert.Must(tls.Dial("tcp", p.store.Addr, config))
	defer conn.Close()
	req := assert.Must(http.NewRequest(http.MethodGet, "https://store/bulk/x", nil))
	req.Header[versionHeader] = ownVersion
	assert.Must(0, req.Write(conn))
	if late := (<-sentAfter).Sub(greeted); late > 0 {
		t.Errorf("the request is taken for %v newer than it can be", late)
	}
}
