package client

import (
	"errors"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// sayings is what each keeper answers, by its host. One that has no entry is silent.
type sayings struct{ sync.Map }

func (s *sayings) RoundTrip(r *http.Request) (*http.Response, error) {
	said, ok := s.Load(r.URL.Host)
	if !ok {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	header := http.Header{revocationHeader: {notRevoked}}
	if said == "true" {
		header = http.Header{revokedHeader: {"true"}}
	}
	return &http.Response{StatusCode: http.StatusUnauthorized, Header: header, Body: http.NoBody}, nil
}

func TestOneKeeperIsBelievedAndSilentOnesAreWaitedForOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var said sayings
		l := &lookout{keepers: []*keeper{{url: "https://a"}, {url: "https://b"}}, verdicts: map[suspect]*verdict{}}
		for i, step := range []struct {
			a, b    string
			revoked bool
			waits   time.Duration
		}{
			{"", "", false, verdictWait},
			{"", "", false, 0},
			{"false", "", false, 0},
			{"false", "true", true, 0},
			{"false", "", true, 0},
			{"", "", true, verdictWait},
			{"false", "false", false, 0}, // a false revocation was cured
		} {
			said.Clear()
			for host, answer := range map[string]string{"a": step.a, "b": step.b} {
				if answer != "" {
					said.Store(host, answer)
				}
			}
			began := time.Now()
			l.revoked(&http.Client{Transport: &said}, nil)
			synctest.Wait()
			if got := l.revoked(&http.Client{Transport: &said}, nil); got != step.revoked || time.Since(began) != step.waits {
				t.Errorf("step %d gives %t after %s", i, got, time.Since(began))
			}
			time.Sleep(verdictLife)
		}
	})
}

// A thief could otherwise have an honest node give the success.
func TestARedirectAcknowledgesNoFrame(t *testing.T) {
	honest := serve(t, answer(200, ""))
	c := twoSites(t, http.RedirectHandler(honest.URL, http.StatusSeeOther).ServeHTTP, unasked(t))
	if err := c.Send(t.Context(), name, []byte("x"), 0); err == nil || errors.Is(err, ErrRefused) {
		t.Errorf("got %v", err)
	}
}
