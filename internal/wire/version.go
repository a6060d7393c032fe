package wire

import (
	"fmt"
	"maps"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/halcyon-daq/butterfly/internal/version"
)

const (
	// versionHeader is on every request and answer between nodes. Its value is the
	// protocol version of the message, a space, and the sender's build.
	versionHeader = "Butterfly-Version"
	// maxBuildName bounds what a peer can make this node remember.
	maxBuildName = 64
	// forgetBuildAfter is longer than any call is held, so a peer that is still there is never forgotten.
	forgetBuildAfter = time.Minute
)

var ownVersion = []string{fmt.Sprint(version.Protocol, " ", version.Build())}

// A PeerVersion is what another node said of itself in its latest message.
type PeerVersion struct {
	Build string
	// Protocol is 1 for a message with no version, since the first protocol had none.
	Protocol int
	heard    time.Time
}

// Understood reports whether this build can read the peer's messages.
func (v PeerVersion) Understood() bool {
	return version.OldestProtocol <= v.Protocol && v.Protocol <= version.NewestProtocol
}

// peerVersions checks the versions of messages, and remembers them for the status.
type peerVersions struct {
	mu     sync.Mutex
	byName map[string]PeerVersion
}

// check returns an error if a peer's message must not be read.
//
// The message is refused, and the node goes on. If the node stopped, one machine
// with the wrong build would stop every buffer that it spoke to.
func (p *peerVersions) check(peer string, message http.Header) error {
	v := PeerVersion{Build: "unknown", Protocol: 1, heard: time.Now()}
	if protocol, build, ok := strings.Cut(message.Get(versionHeader), " "); ok {
		v.Build = build[:min(len(build), maxBuildName)]
		v.Protocol, _ = strconv.Atoi(protocol) // no build reads version 0
	}
	p.mu.Lock()
	if p.byName == nil {
		p.byName = map[string]PeerVersion{}
	}
	if _, known := p.byName[peer]; !known {
		p.forgetDeparted()
	}
	p.byName[peer] = v
	p.mu.Unlock()
	if v.Understood() {
		return nil
	}
	return Errorf(http.StatusUpgradeRequired, "%s (build %s) speaks protocol %d, but build %s reads only versions %d to %d; upgrade one release at a time",
		peer, v.Build, v.Protocol, version.Build(), version.OldestProtocol, version.NewestProtocol)
}

// forgetDeparted keeps batch jobs, which come and go, from filling the map. The caller holds mu.
func (p *peerVersions) forgetDeparted() {
	maps.DeleteFunc(p.byName, func(_ string, v PeerVersion) bool { return time.Since(v.heard) > forgetBuildAfter })
}

// checkAnswer closes an answer that is not to be read, and says why.
func (p *peerVersions) checkAnswer(peer string, answer *http.Response) error {
	// A refusal that comes before any handler has no version. Problem documents are the same in all.
	if answer.StatusCode/100 == 2 || answer.Header.Get(versionHeader) != "" {
		if err := p.check(peer, answer.Header); err != nil {
			answer.Body.Close()
			return err
		}
	}
	return readProblem(answer)
}

// PeerVersions is the version of each node that has lately called the server or answered the client.
func PeerVersions(c *Client, s *Server) map[string]PeerVersion {
	all := map[string]PeerVersion{}
	for _, p := range []*peerVersions{&c.versions, &s.versions} {
		p.mu.Lock()
		p.forgetDeparted()
		for name, v := range p.byName {
			if v.heard.After(all[name].heard) {
				all[name] = v
			}
		}
		p.mu.Unlock()
	}
	return all
}
