package wire

import (
	"errors"
	"io"
	"net/http"
	"runtime"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

func echoingPair(t *testing.T) *pair {
	p := newPair(t)
	p.server.Duplex("/bulk/echo", keepers, func(d *Duplex) { _, _ = io.Copy(d, d) })
	p.serve()
	return p
}

func roundTripOf(d *Duplex, text string) (string, error) {
	if _, err := io.WriteString(d, text); err != nil {
		return "", err
	}
	back := make([]byte, len(text))
	_, err := io.ReadFull(d, back)
	return string(back), err
}

func TestADuplexCarriesBytesUntilItsPeerFallsSilent(t *testing.T) {
	t.Parallel()
	p := echoingPair(t)
	d := assert.Must(p.client.Duplex(t.Context(), p.store, "/bulk/echo"))
	for _, text := range []string{"written before the answer", "and after it"} {
		if back, err := roundTripOf(d, text); back != text || err != nil {
			t.Fatalf("%q came back as %q: %v", text, back, err)
		}
	}
	p.link.dead.Store(p.link.accepted.Load())
	if _, err := roundTripOf(d, "lost"); !errors.Is(err, ErrStalled) {
		t.Fatalf("a read from a silent peer gave %v", err)
	}
}

func TestADuplexsRoundTripLeavesOutALatePeerAndIsNeverStale(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells it")
	}
	t.Parallel()
	const late = 80 * time.Millisecond
	p := newPair(t)
	p.server.Duplex("/bulk/late", keepers, func(d *Duplex) {
		for err := error(nil); err == nil; _, err = io.CopyN(d, d, 1) {
			time.Sleep(late)
		}
	})
	p.serve()
	d := assert.Must(p.client.Duplex(t.Context(), p.store, "/bulk/late"))
	var trip time.Duration
	for tries := 0; tries < 100 && (trip == 0 || trip >= late); tries++ {
		assert.Must(roundTripOf(d, "x"))
		trip = d.RoundTrip()
	}
	if trip == 0 || trip >= late {
		t.Errorf("with a near peer that answers %v late, it is %v", late, trip)
	}
	assert.Must(roundTripOf(d, "x"))
	time.Sleep(time.Second / 2)
	if trip := d.RoundTrip(); trip != 0 {
		t.Errorf("after an idle time it is %v", trip)
	}
}

func TestADuplexIsRefusedToOtherRoles(t *testing.T) {
	t.Parallel()
	p := echoingPair(t)
	d := assert.Must(p.clientOf("worker").Duplex(t.Context(), p.store, "/bulk/echo"))
	if _, err := d.Read(make([]byte, 1)); Status(err) != http.StatusForbidden {
		t.Fatalf("a worker got %v", err)
	}
}

func TestADuplexEndsWhenEitherEndIsRevoked(t *testing.T) {
	t.Parallel()
	for _, revoked := range []string{"keeper", "store"} {
		p := echoingPair(t)
		d := assert.Must(p.client.Duplex(t.Context(), p.store, "/bulk/echo"))
		assert.Must(roundTripOf(d, "before"))
		otherEnd := map[string]*auth.Identity{"keeper": p.server.identity, "store": p.client.identity}[revoked]
		otherEnd.Revocations.Add(auth.Serials{revoked: p.identity(revoked).Leaf().SerialNumber.Int64()})
		if _, err := roundTripOf(d, "after"); err == nil {
			t.Errorf("bytes still cross once the %s is revoked", revoked)
		}
	}
}
