package wire

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/base/version"
)

// versionHeader is on every request and answer between nodes. Its value is the
// protocol version of the message, a space, and the sender's build.
const versionHeader = "Butterfly-Version"

const upgradeAdvice = "upgrade all nodes together, as CHANGELOG.md says"

var ownVersion = []string{fmt.Sprint(version.Protocol, " ", version.Build())}

// checkVersion returns an error if a peer's message must not be read.
//
// The message is refused, and the node goes on. If the node stopped, one machine
// with the wrong build would stop every buffer that it spoke to.
func checkVersion(peer string, message http.Header) error {
	number, build, _ := strings.Cut(message.Get(versionHeader), " ")
	protocol, _ := strconv.Atoi(number) // no build reads version 0
	if protocol == version.Protocol {
		return nil
	}
	return Errorf(http.StatusUpgradeRequired,
		"%s (build %.64q) speaks protocol %d, but build %s speaks %d; %s",
		peer, build, protocol, version.Build(), version.Protocol, upgradeAdvice)
}

// checkAnswer closes an answer that is not to be read, and says why.
func checkAnswer(peer string, answer *http.Response) error {
	// A refusal that comes before any handler has no version. Problem documents are the same in all.
	if answer.StatusCode/100 == 2 || answer.Header.Get(versionHeader) != "" {
		if err := checkVersion(peer, answer.Header); err != nil {
			answer.Body.Close()
			return err
		}
	}
	return readProblem(answer)
}
