package resultdb

import (
	"errors"
	"net/http"

	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// Unreadable is a client's answer when a result cannot be looked up. Only one that may yet be read gets 503.
func Unreadable(key frame.Key, cause error) error {
	if errors.Is(cause, results.ErrPackLost) {
		return wire.Errorf(http.StatusGone, "the result of %s is lost, since %w: reprocess the run under a new name",
			key, results.ErrPackLost)
	}
	return wire.Errorf(http.StatusServiceUnavailable, "cannot read the result of %s: %v", key, cause)
}
