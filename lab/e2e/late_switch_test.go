package e2e

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
)

// Bugs 835 and 913. The requests that come last have the very bytes of the first ones' late twins.
func TestARequestWithoutAVersionDoesNotUndoASwitchOfBuild(t *testing.T) {
	p := newProgrammer(t, "echo first")
	p.expect(0, "run start 1")
	p.send(1, "s000", 0, 1)
	p.serves("runs/1/passes/prompt/streams/s000/frames/0", []byte("first\n"))
	p.eventually(0, "pass show 1 prompt", "unverified")
	switchTo := func(script string) (body string) {
		p.edit(script)
		build := p.newBuild("1 prompt --site ridgeway")
		body = fmt.Sprintf(`{"program_id": %q}`, build)
		p.expectStatus(http.StatusOK, http.MethodPost, "1/passes/prompt/switch-build", body)
		p.awaitPass("1 prompt --site ridgeway", func(pass client.Pass) bool { return len(pass.Builds) == 1 })
		return body
	}
	second := switchTo("echo second")
	p.expectStatus(http.StatusOK, http.MethodPost, "1/passes/prompt/accept-failures", "")
	third := switchTo("echo third")
	p.expectStatus(http.StatusOK, http.MethodPost, "1/passes/prompt/switch-build", third)
	p.expectStatus(http.StatusPreconditionRequired, http.MethodPost, "1/passes/prompt/accept-failures", "")
	p.edit("echo second")
	build := p.newBuild("1 prompt --site ridgeway")
	p.expectStatus(http.StatusPreconditionRequired, http.MethodPost, "1/passes/prompt/switch-build", second)
	p.expect(0, "pass switch-build 1 prompt --site ridgeway "+build)
}
