package frame

import "golang.org/x/sys/cpu"

var adlerHasVector = cpu.X86.HasAVX2

// adlerVector is the sum of p's bytes, and the sum of each byte times its
// distance from p's end. p is one or more whole steps, and at most a span.
//
//go:noescape
func adlerVector(p []byte) (sum, weighted uint32)
