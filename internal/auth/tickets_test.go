package auth

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTickets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tickets := NewTickets()
		ticket := tickets.Issue("frames/1", time.Minute)
		time.Sleep(time.Minute - time.Second)
		if err := tickets.Check("frames/1", ticket); err != nil {
			t.Error(err)
		}
		if tickets.Check("frames/12", ticket) == nil {
			t.Error("it opened another frame")
		}
		if NewTickets().Check("frames/1", ticket) == nil {
			t.Error("another process took it")
		}
		time.Sleep(time.Second)
		if tickets.Check("frames/1", ticket) == nil {
			t.Error("it was replayed after its time")
		}
		if later := tickets.Issue("frames/2", time.Minute); tickets.Check("frames/1", later[:11]+ticket[11:]) == nil {
			t.Error("it was given another ticket's expiry")
		}
	})
}

func FuzzTicket(f *testing.F) {
	tickets := NewTickets()
	f.Add("a", NewTickets().Issue("a", time.Hour))
	f.Add("", "")
	f.Fuzz(func(t *testing.T, subject, ticket string) {
		if tickets.Check(subject, ticket) == nil {
			t.Error("a ticket that was never issued passed")
		}
	})
}
