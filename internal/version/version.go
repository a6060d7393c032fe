// Package version says which build of Butterfly this is, and which versions of
// the messages between nodes it speaks. Each file format has a version of its
// own, beside the code that reads it. docs/versions.md lists them all.
package version

import (
	"cmp"
	"runtime/debug"
	"sync"
)

// A release must work beside the one before it, so a change that the older could
// not read takes two releases. The first raises NewestProtocol and reads both
// forms. The second raises Protocol. Adding a field to a CBOR map needs neither.
const (
	// Protocol is the version of the messages that this build sends.
	Protocol = 2
	// It reads the versions from OldestProtocol to NewestProtocol.
	OldestProtocol, NewestProtocol = 2, 2
)

// release is set by the linker, with -X, when a release is built.
var release string

// Build names this build: a release, or else the version that Go derived from the commit.
var Build = sync.OnceValue(func() string {
	stamped := ""
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "(devel)" {
		stamped = info.Main.Version
	}
	return cmp.Or(release, stamped, "unknown")
})
