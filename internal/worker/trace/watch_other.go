//go:build !linux || !(amd64 || arm64)

package trace

import "os"

// Serve has nothing to tell here.
func Serve(int, *os.File, Extra, *Stopwatch, func(Event)) {}
