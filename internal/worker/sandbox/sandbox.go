// Package sandbox starts a program so that it cannot get at its worker's secrets, with no need for root.
//
// Go cannot run code between fork and exec. So the worker starts its own binary
// again as a launcher, which shuts itself in and then becomes the program. The
// program keeps that process, and so is the worker's child like any other.
package sandbox

import (
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// A Kind is the kernel feature that keeps a program from the secrets.
type Kind string

// The kinds, the best first.
const (
	// Namespaces gives the program a user and a mount namespace, in which the secrets' directory is empty.
	Namespaces Kind = "namespaces"
	// Landlock lets the program read every file that is not among the secrets. The kernel takes only lists of
	// what is allowed, so the program cannot read what is created, after its start, in a directory above them.
	Landlock Kind = "landlock"
	// None leaves the files readable.
	None Kind = "none"
)

// A Sandbox hides some files and directories from programs.
type Sandbox struct {
	Kind Kind
	// CanWatch says that this machine allows a Task to have a Watcher.
	CanWatch   bool
	hidden     []string
	data       []string                   // see KeepUnmountable
	neighbours atomic.Pointer[neighbours] // see Protect
	// GuardsSockets says that some hidden paths are sockets at which a program could get other workers' keys.
	GuardsSockets bool

	mounts struct { // see readMounts
		sync.Mutex
		table   *os.File
		points  []string
		pinData bool
	}
}

// neighbours are other nodes' directories on this machine.
type neighbours struct {
	data []string
	// mounted are the paths that Namespaces make read-only, for data and for other workers' scratch.
	mounted []string
}

// A Task is what differs between the programs that are started in a sandbox.
type Task struct {
	// Scratch is a directory of which the program sees only the entries in Own. That takes Namespaces.
	Scratch string
	Own     []string
	// Linked are real paths that the program may only read. That takes Namespaces too.
	Linked []string
	// Tag, if set, becomes the program's soft RLIMIT_LOCKS, by which the worker knows its processes.
	Tag uint64
	// Unconfined says that nothing is hidden from the program.
	Unconfined bool
	// Watcher, if set, is the gate at which the program submits to package watch.
	Watcher *os.File
	// Complaints, if set, is where the launcher says why it could not shut itself in.
	Complaints *os.File

	watcher int // the launcher's descriptor for Watcher, or 0
}

// credentials are the environment variables that hold a credential for Butterfly, or lead to one.
var credentials = []string{
	"BEARER_TOKEN", "BEARER_TOKEN_FILE", "BUTTERFLY_CONNECT", "CREDENTIALS_DIRECTORY", "SLURM_JWT",
}

// Environ is this process's environment, less its credentials.
func Environ() []string {
	return slices.DeleteFunc(os.Environ(), func(variable string) bool {
		name, _, _ := strings.Cut(variable, "=")
		return slices.Contains(credentials, name)
	})
}
