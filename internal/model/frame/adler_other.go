//go:build !amd64

package frame

const adlerHasVector = false

func adlerVector([]byte) (sum, weighted uint32) { panic("no vector adler32 on this processor") }
