package inventory

import "cmp"

var reasonsInWords = map[Reason]string{
	Throttled:     "throttled by a buffer that had no room",
	NeverReceived: "never received, as far as any machine knows",
	Destroyed:     "every copy was destroyed",
	Unreadable:    "the copy that is left is unreadable",
	BufferFailed:  "its buffer failed, and it was not sent again",
}

// InWords is the reason for a loss as one would say it.
func (r Reason) InWords() string { return cmp.Or(reasonsInWords[r], string(r)) }
