//go:build lockstep

package lockstep

import "runtime"

func init() {
	run, join, stop, resume = runtime.LockstepRun, runtime.LockstepJoin, runtime.LockstepStop, runtime.LockstepContinue
}
