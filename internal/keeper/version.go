package keeper

import (
	"math"
	"net/http"
	"strconv"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

// A request that its client has given up may still arrive, after the client has had it carried out elsewhere and somebody has
// given the opposite command. So a request that can undo another names the version of what it changes: a run's end, its deletion
// or a pass's control. If that has a later version by now, the request changes nothing. It succeeds if it had nothing to change.

// A premise is the version that a request names in client.VersionHeader.
type premise struct {
	asks    bool // it names none yet, and asks for one
	version uint64
}

// unconditional is the premise of a request without the header.
var unconditional = premise{version: math.MaxUint64}

func premiseOf(r *http.Request) (premise, error) {
	const maxDigits = 19
	switch text := r.Header.Get(client.VersionHeader); {
	case r.Header.Values(client.VersionHeader) == nil:
		return unconditional, nil
	case text == client.AskVersion:
		return premise{asks: true}, nil
	default:
		version, err := strconv.ParseUint(text, 10, 64)
		if err != nil || len(text) > maxDigits {
			return premise{}, wire.Errorf(http.StatusBadRequest, "%s must be a number or %q, not %.40q", client.VersionHeader, client.AskVersion, text)
		}
		return premise{version: version}, nil
	}
}

// holdsAt reports whether the request may change something that has the given version.
func (p premise) holdsAt(version uint64) bool { return !p.asks && version <= p.version }

// refuse answers a request whose premise does not hold, and tells it the version.
func (p premise) refuse(w http.ResponseWriter, version uint64) error {
	w.Header().Set(client.VersionHeader, strconv.FormatUint(version, 10))
	if p.asks {
		return wire.Errorf(http.StatusConflict, "nothing was changed: repeat the request with %s: %d", client.VersionHeader, version)
	}
	return wire.Errorf(http.StatusConflict, "another command was carried out after this one was given, and stands: look at the run, and give this one again if it is still wanted")
}

// ledgerPremise is premiseOf for a change to the ledger. It answers a request that asks, with a version that is up to date.
func (k *keeper) ledgerPremise(w http.ResponseWriter, r *http.Request, version func() uint64) (premise, error) {
	p, err := premiseOf(r)
	if err != nil || !p.asks {
		return p, err
	}
	if err := k.resultDB.CatchUp(r.Context()); err != nil {
		return p, wire.Errorf(http.StatusServiceUnavailable, "this request needs the ledger's majority: %v", err)
	}
	return p, p.refuse(w, version())
}
