package custody

// Frames is how many frames are in custody.
func (c *Custody) Frames() int { return c.frames.Len() }
