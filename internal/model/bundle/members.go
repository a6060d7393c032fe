package bundle

import (
	"fmt"

	"github.com/halcyon-daq/butterfly/internal/model/attachment"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// AddOutput adds a result's object, whose layout may be nil.
func (c *Contents) AddOutput(object frame.Copy, layout *attachment.Layout) {
	c.Copies = append(c.Copies, object)
	c.noteAnnex(object.Key.N, layout)
}

func (c *Contents) noteAnnex(n uint32, layout *attachment.Layout) {
	if layout == nil {
		return
	}
	if c.Annexes == nil {
		c.Annexes = map[uint32]*attachment.Layout{}
	}
	c.Annexes[n] = layout
}

// A member is a Member, and where its bytes come from.
type member struct {
	Member
	part  Part
	adler uint32
}

// members has one for each copy, and a second for an output's annex.
func (c Contents) members(dir string) (members []member) {
	add := func(file string, source *frame.Copy, from int64, f frame.Copy) *member {
		m := Member{File: file, Frame: f.Key.N, Size: f.Size, Adler32: frame.FormatAdler(f.Adler)}
		if m.Checksum = f.Checksum().String(); c.Pass != nil {
			m.Checksum, m.OutputChecksum = "", m.Checksum
		}
		if f.Attributes != "" {
			m.Attributes, m.ContentChecksum = f.Attributes, f.Sum.String()
		}
		members = append(members, member{m, Part{Copy: source, From: from, To: from + f.Size}, f.Adler})
		return &members[len(members)-1]
	}
	for i, f := range c.Copies {
		file, layout := fmt.Sprintf("%s%06d", dir, f.Key.N), c.Annexes[f.Key.N]
		m := add(file, &c.Copies[i], 0, layout.Output(f))
		if i > 0 && c.Copies[i-1].Key == f.Key {
			m.File, m.Conflict = file+"."+f.Sum.String(), true
		}
		if layout != nil {
			f.Size, f.Adler = f.Size-layout.Size, layout.AnnexAdler
			add(file+".tar", &c.Copies[i], layout.Size, f).Annex = true
		}
	}
	return members
}
