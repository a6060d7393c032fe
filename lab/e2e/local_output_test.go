package e2e

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
)

// Bug 209.
func TestASitesOwnCopyOfAnIncompleteOutputDoesNotPassForWhole(t *testing.T) {
	const get = "get 1 s000 0 --pass sums --local --site corbel"
	u := newUser(t, leanShape())
	u.takeShortRuns(1)
	u.expect(0, "reprocess 1 sums --span 0")
	u.expect(0, "wait 1 --pass sums")
	u.eventually(0, get)
	u.expect(0, "reprocess 1 chained --input sums --span 0")
	u.expect(0, "wait 1 --pass chained")
	o := u.outsider()
	o.awaitAtCorbel(http.StatusOK, "runs/1/passes/chained/streams/s000/frames/0")

	u.send(1, "s000", 1, 1)
	u.send(1, "s001", 1, 1)
	u.eventually(0, "run end 1 --frames 2")
	u.eventually(0, "results 1 --pass sums --site corbel", "--redoes sums --streams s000")
	u.expect(exitUnfinished, get, "--redoes sums")

	for _, c := range []struct {
		pass, header, value string
		want                int
	}{
		{"sums", "User-Agent", "mine", http.StatusConflict},
		{"sums", client.DoubtHeader, "true", http.StatusOK},
		{"chained", "User-Agent", "curl/8.14.1", http.StatusConflict},
		{"chained", "User-Agent", "mine", http.StatusConflict},
		{"chained", client.DoubtHeader, "true", http.StatusOK},
		{"prompt", "User-Agent", "curl/8.14.1", http.StatusOK},
	} {
		status, answer := o.firstOutput(c.pass, c.header, c.value)
		if status != c.want || status != http.StatusOK && !strings.Contains(answer, "--redoes sums") {
			t.Errorf("%v got %d: %.300q", c, status, answer)
		}
	}
}

// firstOutput asks Corbel for a pass's first output by plain HTTP, with one more header.
func (o outsider) firstOutput(pass, header, value string) (status int, answer string) {
	url := o.Info().Sites["corbel"][0] + "/v1/runs/1/passes/" + pass + "/streams/s000/frames/0"
	req := must(http.NewRequest(http.MethodGet, url, nil))
	req.Header.Set("Authorization", "Bearer "+o.Info().Token)
	req.Header.Set(header, value)
	resp := must(o.http.Do(req))
	defer resp.Body.Close()
	return resp.StatusCode, string(must(io.ReadAll(resp.Body)))
}
