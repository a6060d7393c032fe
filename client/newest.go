package client

import (
	"maps"
)

// NewestPrefix comes before the name of one of the cluster file's passes, and stands for its newest whole output.
const NewestPrefix = "newest:"

// A Newest is a prompt pass's file that the cluster chooses. The choice is among the Files once the pass has begun,
// unless no run had an output.
type Newest struct {
	Pass string `json:"pass"`
	// Rolling says that the pass has several spans, so that this run's own outputs serve its later frames.
	Rolling bool `json:"rolling,omitempty"`
	// Note says why the run did not begin with the output of the run before.
	Note string `json:"note,omitempty"`
}

// Rolls reports whether any of the pass's files is Rolling.
func (s PassSpec) Rolls() bool {
	for _, n := range s.Newest {
		if n.Rolling {
			return true
		}
	}
	return false
}

// AsAsked is the spec without what the cluster has chosen for its Newest.
func (s PassSpec) AsAsked() PassSpec {
	if len(s.Newest) == 0 {
		return s
	}
	s.Files, s.FileChecksums, s.Newest = maps.Clone(s.Files), maps.Clone(s.FileChecksums), maps.Clone(s.Newest)
	for name, n := range s.Newest {
		s.Newest[name] = Newest{Pass: n.Pass}
		delete(s.Files, name)
		delete(s.FileChecksums, name)
	}
	return s
}

// FilesOf is all the files that one of the pass's results was made with, by name.
func (s PassSpec) FilesOf(r Result) map[string]Input {
	files := map[string]Input{}
	for name, path := range s.Files {
		files[name] = Input{Path: path, Checksum: s.FileChecksums[name]}
	}
	maps.Copy(files, r.Files)
	return files
}
