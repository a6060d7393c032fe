package frame

// parityStream is the stream of every parity's key. CheckName refuses it, so nobody outside can name one.
const parityStream = "_parity"

// ParityKey names the parities of the group that begins with a frame. That frame's stream takes the place of a pass.
func ParityKey(first Key) Key {
	return Key{Run: first.Run, Pass: first.Stream, Stream: parityStream, N: first.N}
}

// Parity reports whether the series holds parities.
func (s Series) Parity() bool { return s.Stream == parityStream }
