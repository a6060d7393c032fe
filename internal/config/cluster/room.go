package cluster

import "github.com/halcyon-daq/butterfly/internal/model/frame"

// The shares of a store that outputs leave free. They can be made again, and frames cannot.
const (
	// FrameReserve is for frames alone.
	FrameReserve = 0.05
	// PromptReserve is for frames, and for the passes that every run gets. It is more than repair needs to make extra copies of frames.
	PromptReserve = 0.15
)

// StoreFull is in the error of a store that refuses a copy for the sake of a reserve.
const StoreFull = "there is no room for outputs"

// Reserve is the share of a store that no copy of a series may fill. It is 0 for frames, and for
// packs of results and files, which are small or have a share of their own, and without which no pass can go on.
func (c *Config) Reserve(s frame.Series) float64 {
	if s.Raw() || s.Parity() || s.File() || s.Stream == frame.PackStream {
		return 0
	}
	if c.TakesData(s.Pass) {
		return FrameReserve
	}
	return PromptReserve
}
