//go:build lockstep

package lockstep

import "runtime"

// The lockstep tag makes a simulation repeat exactly from its seed; there is no gain to measure. It is off because it needs the edited
// runtime, so only the simulator's own build turns it on. See journal/real-roles.md.
func init() {
	run, join, stop, resume = runtime.LockstepRun, runtime.LockstepJoin, runtime.LockstepStop, runtime.LockstepContinue
}
