package client

import (
	"context"
	"net/url"
)

// An Owner is an identity that has begun passes: what it uses, and what it may.
type Owner struct {
	Name string `json:"name"`
	// Weight is its part of the slots that prompt passes leave.
	Weight int `json:"weight"`
	// Passes counts its passes and their redos, in all runs that are not deleted. The Unfinished are not Over.
	Passes     int `json:"passes"`
	Unfinished int `json:"unfinished"`
	// OutputBytes is the size of one copy of each of their outputs that the stores have.
	OutputBytes int64 `json:"output_bytes"`
	// CPUSeconds is the sum of its passes', and PeakMemory the highest of theirs.
	CPUSeconds float64 `json:"cpu_s,omitempty"`
	PeakMemory int64   `json:"peak_memory,omitempty"`
	// MaxOwnPasses is its quota in one run, and MaxOutputBytes that in all. Each is 0 if it has none.
	MaxOwnPasses   int   `json:"max_own_passes,omitempty"`
	MaxOutputBytes int64 `json:"max_output_bytes,omitempty"`
	// Largest is up to 1,000 of its passes, the largest first. Only an answer about this one owner has it.
	Largest []OwnedPass `json:"largest,omitempty"`
}

// An OwnedPass is one of an Owner's passes, and the room that it takes.
type OwnedPass struct {
	Run         uint64  `json:"run"`
	Name        string  `json:"name"`
	State       string  `json:"state"`
	OutputBytes int64   `json:"output_bytes"`
	CPUSeconds  float64 `json:"cpu_s,omitempty"`
	PeakMemory  int64   `json:"peak_memory,omitempty"`
}

// Owners lists those who own passes, by name. Unless name is empty, it lists only that one, if it owns any.
func (c *Client) Owners(ctx context.Context, name string) ([]Owner, error) {
	return get[[]Owner](ctx, c, "/v1/owners?"+url.Values{"name": {name}}.Encode())
}
