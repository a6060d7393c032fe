package auth

import (
	"crypto/x509"
	"testing"
	"time"
)

func TestOnlyAWorkersOwnKeyMakesItsJobs(t *testing.T) {
	c := newConfig(t)
	store, worker := must(LoadIdentity(c, c.Nodes[0])), must(LoadIdentity(c, c.Nodes[1]))
	chainOf := func(id *Identity, job string) []*x509.Certificate {
		return parseCertificates(must(id.IssueJob(job, time.Hour)))[:2]
	}
	credential := must(worker.IssueJob("one", time.Hour))
	genuine := parseCertificates(credential)[:2]
	if peer, _ := peerInChain(genuine); store.checkCaller(genuine, nil) != nil || peer.String() != "worker/one" {
		t.Fatalf("a genuine job, %s, is refused: %v", peer, store.checkCaller(genuine, nil))
	}

	ofJob, other := chainOf(must(LoadJob(c, c.Nodes[1], credential)), "two"), newConfig(t)
	posing := parseCertificates(must(sign(nodeTemplate(c, c.Nodes[0], 1, time.Now()), must(worker.certificate()))))[0]
	for name, chain := range map[string][]*x509.Certificate{
		"a store's job":                     chainOf(store, "one"),
		"a job without its node":            genuine[:1],
		"a job under another node's name":   {genuine[0], store.Leaf()},
		"a job's job":                       ofJob,
		"a job's job under the node's name": {ofJob[0], genuine[1]},
		"a job's job with the whole chain":  {ofJob[0], genuine[0], genuine[1]},
		"a job that poses as a store":       {posing, genuine[1]},
		"another authority's job":           chainOf(must(LoadIdentity(other, other.Nodes[1])), "one"),
	} {
		if store.checkCaller(chain, nil) == nil {
			t.Errorf("%s was admitted", name)
		}
	}
}
