package lineage

import "slices"

// UnknownFiles lists the outputs that the inquiry has met as files, and whose results are no longer known.
// Nothing can show whether they were incomplete.
func (q *Inquiry) UnknownFiles() (paths []string) {
	for file, v := range q.Files {
		if v.Gone {
			paths = append(paths, file.Path)
		}
	}
	slices.Sort(paths)
	return paths
}
