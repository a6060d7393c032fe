//go:build !linux

package workdir

import "errors"

func keepsAccessTimes(string) bool { return true }

// armForOpening is not needed here, since no process is watched, and so none is given a stand-in.
func armForOpening(string) (*tripwire, error) { return nil, errors.ErrUnsupported }

func takeNotices() {}
