package request

import (
	"net/http"
	"strconv"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/keeper/resultdb"
	"github.com/halcyon-daq/butterfly/internal/keeper/watch"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// A request that its client has given up may still arrive, after the client has had it carried out elsewhere and
// somebody has given the opposite command. So a request that can undo another names the version of what it changes: a
// run's end, its deletion or a pass's control. If that has a later version by now, the request changes nothing. It
// succeeds if it had nothing to change.
//
// A request that names no version is given the one that the keeper knew when it last spoke on that connection, since
// the request was sent after that. If that is out of date, a client who is still there is told to repeat the request.

// A Premise is the version that a request means to change.
type Premise struct {
	Asks    bool // it names none yet, and asks for one
	Implied bool // it has no client.VersionHeader
	version uint64
}

// PremiseOf is the premise of a request that changes a subject.
func PremiseOf(w http.ResponseWriter, r *http.Request, heard *watch.Watcher, subject watch.Subject) (Premise, error) {
	p, err := ParsePremise(r)
	if p.Implied {
		p.version = heard.VersionAt(subject, wire.SentAfter(r))
	}
	if !p.Asks {
		w.Header().Set("Connection", "close") // so the client's next command is dated by a handshake of its own
	}
	return p, err
}

// ParsePremise reads a request's client.VersionHeader.
func ParsePremise(r *http.Request) (Premise, error) {
	const maxDigits = 19
	switch text := r.Header.Get(client.VersionHeader); {
	case r.Header.Values(client.VersionHeader) == nil:
		return Premise{Implied: true}, nil
	case text == client.AskVersion:
		return Premise{Asks: true}, nil
	default:
		version, err := strconv.ParseUint(text, 10, 64)
		if err != nil || len(text) > maxDigits {
			return Premise{}, wire.Errorf(http.StatusBadRequest, "%s must be a number or %q, not %.40q",
				client.VersionHeader, client.AskVersion, text)
		}
		return Premise{version: version}, nil
	}
}

// HoldsAt reports whether the request may change something that has the given version.
func (p Premise) HoldsAt(version uint64) bool { return !p.Asks && version <= p.version }

// MayBeLate reports whether the request names no version, though what it would switch has had two commands. It may then
// be a copy of the first, which a proxy held up until after the second. Only the version can tell.
func (p Premise) MayBeLate(commands uint64) bool { return p.Implied && commands >= 2 }

// Refuse answers a request whose premise does not hold, and tells it the version.
func (p Premise) Refuse(w http.ResponseWriter, version uint64) error {
	w.Header().Set(client.VersionHeader, strconv.FormatUint(version, 10))
	if p.Implied {
		w.Header().Set("Retry-After", "0")
		return wire.Errorf(http.StatusServiceUnavailable, "nothing was changed, since this request may be older than "+
			"a command that it would undo: repeat it if it is still wanted")
	}
	if p.Asks {
		return wire.Errorf(http.StatusConflict, "nothing was changed: repeat the request with %s: %d",
			client.VersionHeader, version)
	}
	return wire.Errorf(http.StatusConflict,
		"another command was carried out after this one was given, and stands: look at its effect, and give this one "+
			"again if it is still wanted")
}

// DemandVersion answers a request that may be the late copy of a command that was overruled.
func DemandVersion(w http.ResponseWriter, version uint64) error {
	w.Header().Set(client.VersionHeader, strconv.FormatUint(version, 10))
	return wire.Errorf(http.StatusPreconditionRequired, "this would undo a command, and may be older than "+
		"it: if it is still wanted, repeat the request with %s: %d", client.VersionHeader, version)
}

// LedgerPremise is PremiseOf for a change to the ledger. It answers a request that asks, with a version that is up to
// date.
func LedgerPremise(
	w http.ResponseWriter, r *http.Request, heard *watch.Watcher, subject watch.Subject,
	db *resultdb.DB, version func() uint64,
) (Premise, error) {
	p, err := PremiseOf(w, r, heard, subject)
	if err != nil || !p.Asks {
		return p, err
	}
	if err := db.CatchUp(r.Context()); err != nil {
		return p, wire.Errorf(http.StatusServiceUnavailable, "this request needs the ledger's majority: %v", err)
	}
	return p, p.Refuse(w, version())
}
