package client

// The levels of a Verdict.
const (
	Fine    = "fine"
	Warning = "warning" // a promise is at risk
	Alarm   = "alarm"   // a promise is being broken, or is about to be
)

// A Verdict answers one of a shift crew's questions, in plain sentences.
type Verdict struct {
	// Topic is data, processing, readout, sites, room or limit.
	Topic    string   `json:"topic"`
	Level    string   `json:"level"`
	Headline string   `json:"headline"`
	Details  []string `json:"details"`
	// Action is the first thing to do, unless all is fine. Runbook is the entry with the rest, as a path in the repository and at a keeper.
	Action  string `json:"action,omitempty"`
	Runbook string `json:"runbook,omitempty"`
	// Seconds is how long this keeper has had this headline.
	Seconds float64 `json:"for_s"`
}

// Health is one keeper's judgement of the cluster, renewed every second. Rates are
// in bytes a second. A forecast is absent when things are not heading that way.
type Health struct {
	Verdicts []Verdict `json:"verdicts"`
	// Limits is what holds the cluster back now, the most telling first. It is empty if nothing does.
	Limits []Limit `json:"limits,omitempty"`

	// IntakeRate is what the buffers take from the detector.
	IntakeRate float64         `json:"intake_rate"`
	Buffers    []BufferHealth  `json:"buffers"`
	Sites      []SiteHealth    `json:"sites"`
	Machines   []MachineHealth `json:"machines,omitempty"`
	Silence    Silence         `json:"silence,omitzero"`
	// Refusing says that a buffer has refused a frame, or turned one away, in the last 10 s.
	Refusing bool `json:"refusing,omitempty"`
	// OnStandby names the standby of each stream that has sent frames to one in the last 10 s,
	// unless its own buffer answers and has taken some too.
	OnStandby map[string]string `json:"on_standby,omitempty"`
	// NoBuffer is the streams of which neither the buffer nor a standby answers.
	NoBuffer []string `json:"no_buffer,omitempty"`

	// OldestUnsavedSeconds is the age of the oldest frame that is neither saved nor
	// lost. OldestExposedSeconds is that of the oldest which for 10 s has not been held either.
	OldestUnsavedSeconds float64 `json:"oldest_unsaved_s"`
	OldestExposedSeconds float64 `json:"oldest_exposed_s"`
	// OldestBufferedSeconds is that of the oldest of those that a buffer has. It leaves out gaps.
	OldestBufferedSeconds float64 `json:"oldest_buffered_s"`
	// SavedAlone counts the saved frames, of all runs, that only one location is known to have. SavedUnreachable counts those that no answering machine has.
	SavedAlone       int `json:"saved_alone,omitempty"`
	SavedUnreachable int `json:"saved_unreachable,omitempty"`

	// Unprocessed frames exist, and have no prompt result yet.
	Unprocessed              int     `json:"unprocessed"`
	OldestUnprocessedSeconds float64 `json:"oldest_unprocessed_s"`
	DeadlineSeconds          float64 `json:"deadline_s"`
	// Stuck is the oldest of them, if frames have waited 10 s for a slot while some are idle. Its Story says why.
	Stuck *StuckFrame `json:"stuck,omitempty"`
	// LateSeconds is how soon a result will be late, if the workers go on falling behind as in the last minute.
	LateSeconds float64 `json:"late_s,omitempty"`
	// The waits run from a frame's close to its prompt result, over the latest results.
	MedianWaitSeconds  float64 `json:"median_wait_s,omitempty"`
	LongestWaitSeconds float64 `json:"longest_wait_s,omitempty"`
}

// A KeeperStatus is a keeper as another last heard it.
type KeeperStatus struct {
	Name          string  `json:"name"`
	Location      string  `json:"location"`
	URL           string  `json:"url"`
	Up            bool    `json:"up"`
	SilentSeconds float64 `json:"silent_s"`
}

// A StuckFrame names a frame that waits for its prompt result while slots are idle.
type StuckFrame struct {
	Run    uint64 `json:"run"`
	Stream string `json:"stream"`
	Frame  uint32 `json:"frame"`
}

// Silence is the streams of the open, live run that have sent nothing for three periods, and at least 10 s.
type Silence struct {
	Run     uint64   `json:"run"`
	Streams []string `json:"streams"`
	// All says that no stream is known to be sending.
	All bool `json:"all"`
	// Seconds is how long the first of them has been silent.
	Seconds float64 `json:"for_s"`
}

// BufferHealth is the outlook of a buffer that answers.
type BufferHealth struct {
	Name string `json:"name"`
	// Fill and Pinned are shares of its capacity.
	Fill   float64 `json:"fill"`
	Pinned float64 `json:"pinned"`
	// HeadroomSeconds is how long its room would last if no frame left it.
	HeadroomSeconds float64 `json:"headroom_s,omitempty"`
	// ThrottleSeconds is how long its room will last as it is filling now.
	ThrottleSeconds float64 `json:"throttle_s,omitempty"`
}

// MachineHealth is the traffic of a buffer or a store that answers.
type MachineHealth struct {
	Name string `json:"name"`
	// Rate is what a buffer takes from the detector, or a store over its site's link.
	Rate int64 `json:"rate"`
	// Queue counts the frames that a buffer has yet to release, or the copies that a store has yet to finish.
	Queue int `json:"queue"`
}

// SiteHealth is one site's link and debt.
type SiteHealth struct {
	Name string `json:"name"`
	// Silent says that none of its stores answers.
	Silent       bool    `json:"silent"`
	LiveRate     float64 `json:"live_rate"`
	BackfillRate float64 `json:"backfill_rate"`
	// LinkCapacity is the best rate that its link has lately carried while copies waited. The link may have more.
	LinkCapacity float64 `json:"link_capacity,omitempty"`
	// The debt is the frames that exist and that the site does not have. DebtOthers counts the outputs, files, packs and frames of
	// deleted runs that it lacks, and DebtBytes is the size of both. It is Behind if it lacks anything that is not on its way for the first time.
	DebtOthers   int     `json:"debt_others,omitempty"`
	DebtFrames   int     `json:"debt_frames"`
	DebtBytes    int64   `json:"debt_bytes"`
	Behind       bool    `json:"behind"`
	RepaySeconds float64 `json:"repay_s,omitempty"`
	// RoomSeconds is how long its stores would last at their recent rate if nothing more were archived or deleted.
	// FullSeconds is the same, once they are over half full of what cannot be evicted.
	RoomSeconds float64 `json:"room_s,omitempty"`
	FullSeconds float64 `json:"full_s,omitempty"`
}
