package results

import (
	"fmt"
	"maps"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/model/work"
)

// A Spare takes the place of a calibration with which a prompt pass began, and which can no longer be read. It serves
// the attempts that are leased afterwards, also those of redos. An attempt's Scope says how many spares it knew of, so
// each result goes on naming the file that it was made with.
type Spare struct {
	Name           string // of the file, which is among the pass's Newest
	Lost           string // the checksum of the bytes that it replaces
	Path, Checksum string
}

// FirstFiles is the name under which a Scope's Skipped counts those spares. No file has that name.
const FirstFiles = "first:"

// SpareList lists the spares, oldest first.
func (c Control) SpareList() (spares []Spare) {
	for line := range strings.Lines(c.Spares) {
		var s Spare
		_, _ = fmt.Sscan(line, &s.Name, &s.Lost, &s.Path, &s.Checksum) // AddSpare wrote it
		spares = append(spares, s)
	}
	return spares
}

// AddSpare adds a spare, unless another has come since the caller knew of so many.
func (c *Control) AddSpare(known int, s Spare) {
	if len(c.SpareList()) == known {
		c.Spares += fmt.Sprintln(s.Name, s.Lost, s.Path, s.Checksum)
	}
}

// WithSpares is a pass whose files have given way to some spares, in turn.
func WithSpares(p Pass, spares []Spare) Pass {
	for _, s := range spares {
		if _, chosen := p.Newest[s.Name]; chosen && p.FileChecksums[s.Name] == s.Lost {
			p.Files, p.FileChecksums = maps.Clone(p.Files), maps.Clone(p.FileChecksums)
			p.Files[s.Name], p.FileChecksums[s.Name] = s.Path, s.Checksum
		}
	}
	return p
}

// AsGiven is WithSpares, for those of all the spares that an attempt knew of.
func AsGiven(p Pass, spares []Spare, scope work.Scope) Pass {
	if len(spares) == 0 {
		return p
	}
	return WithSpares(p, spares[:min(len(spares), scope.SkippedOf(FirstFiles).Len())])
}
