package custody

import "github.com/halcyon-daq/butterfly/internal/model/frame"

// Copied reports whether a frame is in custody, and a store that still answers has acknowledged its bytes.
func (c *Custody) Copied(key frame.Key, sum frame.Sum) bool {
	e := c.byKey[key]
	return e != nil && e.Sum == sum && (c.at(e, 0) || c.at(e, 1))
}
