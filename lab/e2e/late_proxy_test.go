package e2e

import (
	"net/http"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
)

// Bug 2614. A proxy sends what it has held up on a new connection, so only the request itself can show its age.
func TestARequestThatAProxyHeldUpUndoesNoLaterCommand(t *testing.T) {
	s := newOperator(t, leanShape())
	s.take(1, 2)
	s.atBothSites(0, "gaps 1", "all 4 frames")
	run := func() client.Run { return must(s.client.Run(t.Context(), 1)) }
	paused := func() bool { return run().Passes[0].State == client.Paused }
	deleted := func() bool { return !run().Deleted.IsZero() }
	not := func(is func() bool) func() bool { return func() bool { return !is() } }

	const post, remove = http.MethodPost, http.MethodDelete
	for _, c := range []struct {
		method, path, body, twin, later string
		stands                          func() bool
	}{
		{post, "passes/prompt/pause", "", "pass pause 1 prompt", "pass resume 1 prompt", not(paused)},
		{post, "passes/prompt/resume", "", "pass resume 1 prompt", "pass pause 1 prompt", paused},
		{post, "end", `{"frames": 2}`, "run end 1 --frames 2", "run reopen 1", func() bool { return !run().Ended }},
		{post, "reopen", "", "run reopen 1", "run end 1 --frames 2", func() bool { return run().Ended }},
		{post, "pin", "", "run pin 1", "run unpin 1", func() bool { return !run().Pinned }},
		{post, "unpin", "", "run unpin 1", "run pin 1", func() bool { return run().Pinned }},
		{post, "tags/good", "", "run tag 1 good", "run untag 1 good", func() bool { return run().Tags == nil }},
		{remove, "tags/good", "", "run untag 1 good", "run tag 1 good", func() bool { return run().Tags != nil }},
		{remove, "?force=true", "", "run delete 1 --force", "run undelete 1", not(deleted)},
		{post, "undelete", "", "run undelete 1", "run delete 1 --force", deleted},
	} {
		s.expect(0, c.twin)
		s.expect(0, c.later)
		for _, keeper := range s.outsider().keepers() {
			status, _ := s.outsider().versioned(keeper, c.method, c.path, c.body, "")
			if status != http.StatusPreconditionRequired && status != http.StatusServiceUnavailable || !c.stands() {
				t.Errorf("a late %s %s got %d after `%s`", c.method, c.path, status, c.later)
			}
		}
	}
}

// Bug 6201. The purge was meant for a deletion that has since been undone.
func TestAPurgeThatAProxyHeldUpSparesALaterDeletion(t *testing.T) {
	s := newOperator(t, leanShape())
	s.takeAndEnd(1, 2)
	s.eventually(0, "run delete 1")
	s.expect(0, "run undelete 1")
	s.expect(0, "run delete 1")
	for _, keeper := range s.outsider().keepers() {
		until(t, func() error {
			status, _ := s.outsider().versioned(keeper, http.MethodDelete, "?now=true", "", "")
			if status == http.StatusOK {
				t.Fatal("a late request has purged the run")
			}
			return check(status == http.StatusPreconditionRequired, http.StatusText(status))
		})
	}
	s.expect(0, "run undelete 1")
	s.expect(0, "run delete 1")
	s.expect(0, "run delete 1 --now", "for good")
}

// Bug 6202. The extent that was corrected would hide the stream's lost frames.
func TestAnExtentThatAProxyHeldUpUndoesNoCorrection(t *testing.T) {
	s := newOperator(t, leanShape())
	s.take(1, 2)
	s.expect(0, "run extent 1 s000 --to 2")
	s.expect(0, "run extent 1 s000 --to 9")
	put := func(body, version string, want int) {
		t.Helper()
		for _, keeper := range s.outsider().keepers() {
			got, _ := s.outsider().versioned(keeper, http.MethodPut, "streams/s000/extent", body, version)
			if got != want {
				t.Fatalf("%s with the version %q got %d, and should get %d", body, version, got, want)
			}
		}
	}
	put(`{"to": 2}`, "", http.StatusPreconditionRequired)
	put(`{"to": 2}`, client.AskVersion, http.StatusConflict)
	put(`{"to": 2}`, "0", http.StatusConflict)
	s.expect(0, "run extent 1 s000 --from 0", "9 frames")

	put(`{"to": 5}`, "", http.StatusOK) // an end that was never given is no copy
	s.expect(0, "run extent 1 s000 --to 2", "2 frames")
}

// Bug 6200.
func TestADeletionSaysWhatItsPurgeWaitsFor(t *testing.T) {
	s := newOperator(t, leanShape())
	s.send(1, "s000", 50, 1)
	s.eventually(0, "run delete 1 --force", "cannot be purged yet", "are unknown")
}
