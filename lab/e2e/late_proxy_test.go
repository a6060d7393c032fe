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
