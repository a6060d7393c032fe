package inventory

// Pressed reports whether a buffer may soon have to refuse a frame: half of the room that pins leave is in use, or a
// frame waits for room, or it has no disk to keep frames on.
func (g Gauges) Pressed() bool {
	return 2*(g.Used-g.Pinned) > g.Capacity-g.Pinned || g.RoomWait > 0 || g.DiskFull || len(g.DisksOut) > 0
}
