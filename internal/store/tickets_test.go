package store

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// Bug 3166.
func TestARevocationVoidsItsReadersTickets(t *testing.T) {
	const reader = auth.TokenPrefix + auth.ReaderToken
	v := newVictim(t, "https://tape.example")
	v.tickets = auth.NewTickets()
	stated := assert.Must(v.stat(t.Context(), wire.Peer{}, protocol.StatRequest{Key: v.frame.Key, Reader: reader}))
	v.Identity.Revocations.Add(auth.Serials{"worker": 1})
	if _, err := v.tickets.Use(v.ticketSubject(v.frame.Key.String(), reader), stated.Ticket); err != nil {
		t.Fatalf("after another's revocation: %v", err)
	}
	v.Identity.Revocations.Add(auth.Serials{reader: 1})
	address := "/v1/runs/1/streams/s/frames/0?reader=" + reader + "&ticket=" + stated.Ticket
	err := v.download(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, address, nil))
	if wire.Status(err) != http.StatusUnauthorized {
		t.Errorf("after the reader's revocation: %v", err)
	}
}
