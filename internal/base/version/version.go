// Package version says which build of Butterfly this is, and which version of
// the messages between nodes it speaks. Each file format has a version of its
// own, beside the code that reads it. docs/formats.md lists them all.
package version

import (
	"cmp"
	"runtime/debug"
	"sync"
)

// Protocol is the version of the messages that this build sends and reads. Raise it with any change that the release
// before could not work beside. Adding a field to a CBOR map is no such change.
const Protocol = 6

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
