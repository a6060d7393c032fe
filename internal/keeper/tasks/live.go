package tasks

// Live is the newest run unless it has ended, or else 0.
func (s site) Live() uint64 {
	if urgent := s.Urgent(); len(urgent) > 0 && !s.mailbox.runRecord(urgent[0]).Ended {
		return urgent[0]
	}
	return 0
}
