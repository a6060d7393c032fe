package auth

import (
	"testing"
	"testing/synctest"
	"time"
)

// check is a request that takes no time.
func (t *Tickets) check(subject, ticket string) error {
	done, err := t.Use(subject, ticket)
	if err == nil {
		done()
	}
	return err
}

func TestATicketLastsWhileItIsUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tickets := NewTickets()
		ticket := tickets.Issue("frames/1")
		done := must(tickets.Use("frames/1", ticket))
		time.Sleep(time.Hour)
		must(0, tickets.check("frames/2", tickets.Issue("frames/2")))
		done()
		for piece := range 5 {
			time.Sleep(time.Minute - time.Second)
			if err := tickets.check("frames/1", ticket); err != nil {
				t.Fatalf("piece %d: %v", piece, err)
			}
		}
		if len(tickets.uses) != 1 {
			t.Errorf("%d tickets are remembered, and one is in use", len(tickets.uses))
		}
		time.Sleep(time.Minute)
		if tickets.check("frames/1", ticket) == nil {
			t.Error("it outlasted a minute without use")
		}
	})
}

func TestTickets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tickets := NewTickets()
		ticket, unused := tickets.Issue("frames/1"), tickets.Issue("frames/3")
		time.Sleep(time.Minute - time.Second)
		if err := tickets.check("frames/1", ticket); err != nil {
			t.Error(err)
		}
		if tickets.check("frames/12", ticket) == nil {
			t.Error("it opened another frame")
		}
		if NewTickets().check("frames/1", ticket) == nil {
			t.Error("another process took it")
		}
		time.Sleep(time.Second)
		if tickets.check("frames/3", unused) == nil {
			t.Error("it was replayed after its time")
		}
		if later := tickets.Issue("frames/2"); tickets.check("frames/1", later[:11]+ticket[11:]) == nil {
			t.Error("it was given another ticket's expiry")
		}
	})
}

func FuzzTicket(f *testing.F) {
	tickets := NewTickets()
	f.Add("a", NewTickets().Issue("a"))
	f.Add("", "")
	f.Fuzz(func(t *testing.T, subject, ticket string) {
		if tickets.check(subject, ticket) == nil {
			t.Error("a ticket that was never issued passed")
		}
	})
}
