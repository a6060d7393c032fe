package probe

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	crand "crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/api"
)

// A call is a message between nodes: who serves it, and who may send it.
type call struct {
	name             string
	servers, callers []string
}

var (
	holders = []string{"buffer", "store"}
	stores  = []string{"store"}
	keepers = []string{"keeper"}
	calls   = []call{
		{"take", stores, keepers},
		{"credit", keepers, stores},
		{"time", keepers, keepers},
		{"watch", holders, keepers},
		{"note", holders, keepers},
		{"found", holders, keepers},
		{"read-run", holders, keepers},
		{"saved", holders, keepers},
		{"survey", holders, keepers},
		{"back-up", stores, keepers},
		{"backups", stores, keepers},
		{"backup-parts", stores, keepers},
		{"enlist", stores, keepers},
		{"stat", stores, keepers},
		{"list", stores, []string{"keeper", "store"}},
		{"digests", stores, keepers},
		{"deposit", stores, keepers},
		{"closing-times", holders, keepers},
		{"reread", stores, keepers},
		{"vouch", stores, stores},
		{"decide", stores, keepers},
		{"drop", stores, keepers},
		{"discard", stores, keepers},
		{"offer", stores, keepers},
		{"read-back", stores, keepers},
		{"rebuild", stores, keepers},
		{"drop-parity", stores, keepers},
		{"upload", stores, keepers},
		{"evict", stores, keepers},
		{"retrieve", stores, keepers},
		{"shown", stores, keepers},
		{"recall", keepers, []string{"buffer"}},
		{"lookup", keepers, []string{"buffer"}},
		{"hello", []string{"store", "keeper"}, []string{"buffer", "store", "keeper"}},
		{"attempts", keepers, keepers},
		{"archiving", keepers, keepers},
		{"commanded", keepers, keepers},
		{"census", keepers, keepers},
		{"shown", keepers, keepers},
		{"ledger-standing", keepers, keepers},
		{"ledger.Report", []string{"ledger"}, []string{"keeper", "ledger"}},
		{"poll", keepers, []string{"worker"}},
		{"weigh", keepers, []string{"worker"}},
	}
)

func (p prober) certificate(n node) tls.Certificate {
	path := filepath.Join(p.secrets, "nodes", n.Name, "node.pem")
	certificate, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		p.require(false, "%v", err)
	}
	return certificate
}

func (p prober) firstOf(role string) node {
	return p.nodes[slices.IndexFunc(p.nodes, func(n node) bool { return n.Role == role })]
}

// intruder does not care whom it reaches, and shows its certificate whatever authority is asked for.
func intruder(certificate tls.Certificate) *tls.Config {
	return &tls.Config{
		InsecureSkipVerify:   true,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil },
	}
}

func holding(certificate tls.Certificate) *api.Client {
	return &api.Client{HTTP: api.Over(intruder(certificate))}
}

func (p prober) asRole(role string) *api.Client { return holding(p.certificate(p.firstOf(role))) }

// forge makes a certificate that says all that a genuine one does. With a signer, such as a worker, it is issued by that.
func (p prober) forge(like node, signer *tls.Certificate) tls.Certificate {
	genuine := p.certificate(like)
	key, err := ecdsa.GenerateKey(elliptic.P256(), crand.Reader)
	if err != nil || genuine.Leaf == nil {
		p.require(false, "forging a certificate: %v", err)
		return tls.Certificate{}
	}
	template := *genuine.Leaf
	template.PublicKey = key.Public()
	if signer == nil {
		signer = &tls.Certificate{Leaf: &template, PrivateKey: key}
	}
	der, err := x509.CreateCertificate(crand.Reader, &template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		p.require(false, "forging a certificate: %v", err)
	}
	return tls.Certificate{Certificate: append([][]byte{der}, signer.Certificate...), PrivateKey: key}
}

func (p prober) forgeries(role string) map[string]tls.Certificate {
	worker := p.certificate(p.firstOf("worker"))
	return map[string]tls.Certificate{
		"a self-signed " + role:             p.forge(p.firstOf(role), nil),
		"a " + role + " signed by a worker": p.forge(p.firstOf(role), &worker),
	}
}

// roles sends every message as every role. Its body is no message, so a caller that is let in gets 400, and does no harm.
func (p prober) roles() {
	clients := map[string]*api.Client{}
	for _, role := range roles {
		clients[role] = p.asRole(role)
	}
	for _, c := range calls {
		forgeries := p.forgeries(c.callers[0])
		for _, n := range p.with(c.servers...) {
			r := post(n.url()+"/rpc/"+c.name, []byte{0xff})
			p.expect("an admin's token", p.admin, r, http.StatusUnauthorized)
			for role, client := range clients {
				if slices.Contains(c.callers, role) {
					p.expect("a "+role, client, r, http.StatusBadRequest)
				} else {
					p.expect("a "+role, client, r, http.StatusForbidden)
				}
			}
			for who, certificate := range forgeries {
				p.expect(who, holding(certificate), r, 0, http.StatusUnauthorized)
			}
		}
	}
	for _, n := range p.with("keeper") {
		if n.Location != p.firstOf("worker").Location {
			poll := encode(map[string]any{"Secret": random(16), "Heartbeat": map[string]any{"Seq": 1}})
			p.expect("a worker of the other site", clients["worker"], post(n.url()+"/rpc/poll", poll), http.StatusForbidden)
		}
	}
	for _, n := range p.with(holders...) {
		p.expect("an admin's token", p.admin, get(n.url()+"/bulk/pieces"), http.StatusUnauthorized)
		p.expect("a worker", p.asRole("worker"), get(n.url()+"/bulk/pieces"), http.StatusForbidden)
	}
	for _, n := range p.with("store") {
		p.expect("an admin's token", p.admin, get(copyURL(n, p.copyOf("", p.stream, 0, nil, 0))), http.StatusUnauthorized)
		orders := get(n.url() + "/bulk/orders")
		p.expect("an admin's token", p.admin, orders, http.StatusUnauthorized)
		for _, role := range []string{"store", "keeper", "ledger", "worker"} {
			p.expect("a "+role, clients[role], orders, http.StatusForbidden)
		}
	}
}

func dial(addr string, config *tls.Config) (*tls.Conn, error) {
	return tls.DialWithDialer(&net.Dialer{Timeout: 20 * time.Second}, "tcp", addr, config)
}

// admits says whether a port answers anything at all. Under TLS 1.3 a client learns of its rejection only by reading.
func admits(addr string, certificate tls.Certificate) bool {
	config := intruder(certificate)
	config.NextProtos = []string{"h2", "http/1.1"}
	conn, err := dial(addr, config)
	if err != nil {
		return false
	}
	defer conn.Close()
	hello := "GET /version HTTP/1.0\r\n\r\n"
	if conn.ConnectionState().NegotiatedProtocol == "h2" {
		hello = http2Preface
	}
	_ = conn.SetDeadline(time.Now().Add(20 * time.Second))
	_, _ = conn.Write([]byte(hello))
	n, _ := conn.Read(make([]byte, 1))
	return n > 0
}

// http2Preface ends with an empty SETTINGS frame.
const http2Preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00"

// ledgerPorts: etcd's ports are for other members, and the client port for keepers too.
func (p prober) ledgerPorts() {
	strangers := p.forgeries("ledger")
	strangers["no certificate"] = tls.Certificate{}
	for _, role := range []string{"worker", "buffer", "store"} {
		strangers["a "+role] = p.certificate(p.firstOf(role))
	}
	keeper, member := p.certificate(p.firstOf("keeper")), p.certificate(p.firstOf("ledger"))
	for _, n := range p.with("ledger") {
		p.require(admits(n.EtcdClient, keeper), "%s admits a keeper at its client port", n.Name)
		p.require(admits(n.EtcdPeer, member), "%s admits a member at its peer port", n.Name)
		p.require(!admits(n.EtcdPeer, keeper), "%s refuses a keeper at its peer port", n.Name)
		for who, certificate := range strangers {
			p.require(!admits(n.EtcdClient, certificate) && !admits(n.EtcdPeer, certificate), "%s refuses %s at both ports", n.Name, who)
		}
	}
}
