package record

import "time"

// A Log is a keeper's listing of the cluster's events. The audit's are Final, and begin at the first event.
// The others are the follower's, and begin after its cursor.
type Log struct {
	Keeper  string  `json:"keeper"`
	Status  int     `json:"status"`
	Final   bool    `json:"final,omitempty"`
	Entries []Entry `json:"entries,omitempty"`
}

// An Entry is one of the cluster's events.
type Entry struct {
	Cursor  string    `json:"cursor"`
	Time    time.Time `json:"time"`
	Kind    string    `json:"kind"`
	Text    string    `json:"text"`
	Run     int64     `json:"run,omitempty"`
	Pass    string    `json:"pass,omitempty"`
	Frames  int       `json:"frames,omitempty"`
	Results int       `json:"results,omitempty"`
}

// Milestones are the kinds and passes of the events that a run must have once, when it is over.
func Milestones(passes []string) []Entry {
	milestones := []Entry{{Kind: "run_opened"}, {Kind: "run_ended"}, {Kind: "run_settled"}}
	for _, pass := range passes {
		milestones = append(milestones, Entry{Kind: "pass_complete", Pass: pass})
	}
	return milestones
}

// Marks says whether the event is a run's milestone.
func (e Entry) Marks(run int64, milestone Entry) bool {
	return e.Run == run && e.Kind == milestone.Kind && e.Pass == milestone.Pass
}
