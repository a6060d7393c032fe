package history

import "github.com/halcyon-daq/butterfly/internal/model/frame"

// Saved is the frames that the entry calls saved, by not listing them.
func (e Entry) Saved() frame.Set { return frame.Span(0, e.Known).Minus(union(e.Unsaved, "")) }

// Here is the frames of which the entry says that its site has a good copy.
func (e Entry) Here() frame.Set { return frame.Span(0, e.Known).Minus(union(e.Missing, "")) }

// In is the frames that the entry lists as unsaved, with this state.
func (e Entry) In(state string) frame.Set { return union(e.Unsaved, state) }

// union is linear for gaps that are in order, and right for any.
func union(gaps []Gap, state string) frame.Set {
	var s frame.Set
	for _, g := range gaps {
		switch {
		case state != "" && g.State != state || g.From >= g.To:
		case s.Empty() || g.From > s.End():
			s = append(s, frame.Range{From: g.From, To: g.To})
		case g.From == s.End():
			s[len(s)-1].To = g.To
		default:
			s = s.Union(frame.Span(g.From, g.To))
		}
	}
	return s
}
