package worker

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/transport/permit"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

func TestOnlyLongWorkAsksForANewPermit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &lease{report: work.Report{Lease: work.Lease{Attempt: "a"}}}
		w := &worker{news: make(chan struct{}, 1), leases: map[string]*lease{"a": l}}
		l.permit.receive("first")
		used := make(chan permit.Token, 1)
		transfer := func() { w.withPermit(t.Context(), l, func(use *permitUse) error { used <- use.token; return nil }) }

		time.Sleep(10 * time.Second)
		transfer()
		if token := <-used; token != "first" {
			t.Fatalf("it used %q", token)
		}

		time.Sleep(time.Hour)
		go transfer()
		<-w.news
		if asked := w.awaitingPermits([]work.Report{l.report}); len(asked) != 1 {
			t.Fatalf("it asks for the permits of %q", asked)
		}
		w.obey(t.Context(), nil, protocol.PollAnswer{Permits: map[string]permit.Token{"a": "second"}})
		if token := <-used; token != "second" {
			t.Fatalf("it used %q", token)
		}
	})
}
