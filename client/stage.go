package client

// The kinds of Stage. The first three bring a frame to a store, and the last two give it a result.
const (
	StageQueue    = "queue"    // from its reaching its buffer until the store began the fetch that succeeded
	StageTransfer = "transfer" // until its last byte had come, with any wait for the link
	StageSync     = "sync"     // until it was durable
	StageWait     = "wait"     // all the time from its reaching its buffer until the commit, but for the work
	StageWork     = "work"     // the attempt that won, with its reading and writing
)

// A Stage is a part of the time that a frame took to reach a store, or to get its result in a pass.
type Stage struct {
	Kind    string  `json:"kind"`
	Seconds float64 `json:"seconds"`
	// Store and From are set for a copy's stages. From is the buffer or store that gave the bytes.
	Store string `json:"store,omitempty"`
	From  string `json:"from,omitempty"`
	// Pass is set for a result's stages.
	Pass string `json:"pass,omitempty"`
}
