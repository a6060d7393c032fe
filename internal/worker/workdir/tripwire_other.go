//go:build !linux

package workdir

func keepsAccessTimes(string) bool { return true }

// armForOpening is not needed here, where to open /dev/stdout only copies a descriptor.
func armForOpening(string) (*tripwire, error) { return &tripwire{}, nil }

func takeNotices() {}
