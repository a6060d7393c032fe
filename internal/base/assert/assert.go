// Package assert stops a node whose own code has gone wrong, before it can break a promise.
//
// An assertion is about what this program alone controls. It is never about a request, a peer's
// answer, a file or a clock: those get errors, because nothing from outside may stop a node.
package assert

import (
	"fmt"
	"runtime/debug"
)

// Must is for an error that only a bug can cause, such as a failure to encode numbers and strings.
func Must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// That ends the process unless an invariant holds. It panics in a goroutine of its own,
// because an HTTP server would recover and leave the node running, with its locks held.
func That(holds bool, invariant string, about any) {
	if !holds {
		go panic(fmt.Sprintf("this is a bug in Butterfly: %s, but not for %v\n%s", invariant, about, debug.Stack()))
		select {}
	}
}
