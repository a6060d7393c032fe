package api

import (
	"fmt"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/base/version"
)

// With another number, a thief is turned away for its version, and no check of its rights is made.
func TestTheThiefSpeaksTheNodesProtocol(t *testing.T) {
	if !strings.HasPrefix(NodeVersion, fmt.Sprint(version.Protocol, " ")) {
		t.Errorf("it says %q, and the protocol is %d", NodeVersion, version.Protocol)
	}
}
