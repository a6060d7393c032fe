package e2e

import (
	"bytes"
	"net/http"
	"testing"
)

// Bug 843.
func TestTheRunBeforeFollowsADeletionAtTheOtherSiteAtOnce(t *testing.T) {
	s := newOperator(t, leanShape())
	o := s.outsider()
	s.take(1, 1)
	s.eventually(0, "run end 1 --frames 1")
	s.atBothSites(0, "wait 1")
	for i := range 10 {
		deletes := i%2 == 0
		line := []string{"run delete 1 --force", "run undelete 1"}[i%2]
		ended := make(chan outcome, 1)
		go func() { ended <- s.pipe(nil, line+" --site ridgeway") }()
		for shown := false; !shown && len(ended) == 0; {
			status, run := o.ask(http.MethodGet, o.keepers()[0]+"/v1/runs/1?passes=false", nil)
			shown = status == http.StatusOK && bytes.Contains(run, []byte(`"deleted"`)) == deletes
		}
		status, answer := o.atCorbel("runs/2/before")
		if got := <-ended; got.code != 0 {
			t.Fatal(got)
		}
		if deletes && status == http.StatusOK || !deletes && bytes.Contains(answer, []byte("was deleted")) {
			t.Errorf("Ridgeway shows the outcome of `%s`, but Corbel still answers %d", line, status)
		}
	}
}
