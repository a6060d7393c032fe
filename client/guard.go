package client

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strconv"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/transport/auth/adminsig"
)

// A guard keeps the token from a keeper whose certificate is revoked. Before each request it has the lookout ask the
// other keepers about the certificate of that very connection. They must show the admin's signature, or else a stolen
// key could shut clients out of every honest keeper.
type guard struct {
	http.RoundTripper
	client *Client
}

func (g guard) RoundTrip(req *http.Request) (*http.Response, error) {
	lookout := g.client.lookout
	i := slices.IndexFunc(lookout.keepers, func(k *keeper) bool { return k.isAt(req.URL) })
	if i < 0 || req.Header.Get("Authorization") == "" {
		return g.RoundTripper.RoundTrip(req)
	}
	var refusal error
	check := func(info httptrace.GotConnInfo) { // called before any of the request is written
		conn, secured := info.Conn.(interface{ ConnectionState() tls.ConnectionState })
		if !secured {
			return
		}
		chain := conn.ConnectionState().VerifiedChains[0]
		if lookout.keeperRevoked(g.client.http, lookout.keepers[i], chain) {
			refusal = fmt.Errorf("this credential of %s was revoked, so it is sent no token",
				chain[0].Subject.CommonName)
			_ = info.Conn.Close()
		}
	}
	ctx := httptrace.WithClientTrace(req.Context(), &httptrace.ClientTrace{GotConn: check})
	resp, err := g.RoundTripper.RoundTrip(req.WithContext(ctx))
	if err != nil && refusal != nil {
		return nil, refusal
	}
	return resp, err
}

// CloseIdleConnections is called by the http.Client's.
func (g guard) CloseIdleConnections() {
	(&http.Client{Transport: g.RoundTripper}).CloseIdleConnections()
}

// provesRevoked reports whether the value of a revocationHeader has an admin's signature that revokes the first
// certificate of a verified chain.
func provesRevoked(value string, chain []*x509.Certificate) bool {
	number, text, _ := strings.Cut(value, " ")
	serial, badSerial := strconv.ParseInt(number, 10, 64)
	signed, badSignature := base64.StdEncoding.DecodeString(text)
	node, authority := chain[0], chain[len(chain)-1]
	if badSerial != nil || badSignature != nil || node.SerialNumber.Int64() > serial {
		return false
	}
	message := adminsig.RevocationMessage(strings.Join(node.Subject.Organization, ""), node.Subject.CommonName, serial)
	return adminsig.Check(authority, message, signed)
}
