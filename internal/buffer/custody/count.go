package custody

import "time"

// Frames is how many frames are in custody.
func (c *Custody) Frames() int { return c.frames.Len() }

// OldestUnplaced is the age of the oldest frame that no site has, or 0.
func (c *Custody) OldestUnplaced(now time.Time) time.Duration { return c.uplink.waited(now) }
