package client

import (
	"errors"
	"net/http"
)

// VersionHeader keeps a request that arrives late from undoing a later command. A request that ends, reopens, deletes or undeletes
// a run, controls a pass or a maintenance, or revokes, has in it the version of what it changes, or AskVersion. If a
// keeper has a later version, and the request would change something, the answer is 409 with that version in the same
// header.
const VersionHeader = "Butterfly-Version"

// AskVersion is older than any version.
const AskVersion = "ask"

// maxVersions bounds how often a keeper is asked at once, while others' commands overtake ours.
const maxVersions = 16

// A command is what all attempts at one change have in common. Its zero value has made none.
type command struct {
	version string
	// inDoubt says that an attempt with this version may have been carried out, or may yet be. The version is then kept.
	inDoubt bool
}

// attempt calls send with the command's version, and again with the one that the keeper names if that is safe.
func (c *command) attempt(send func(version string) error) (err error) {
	for range maxVersions {
		if c.version == "" {
			err = send(AskVersion)
		} else {
			err = send(c.version)
			c.inDoubt = c.inDoubt || isTransient(err)
		}
		refusal, ok := errors.AsType[*Error](err)
		if !ok || refusal.Status != http.StatusConflict || refusal.version == "" || c.inDoubt {
			break
		}
		c.version = refusal.version
	}
	return err
}
