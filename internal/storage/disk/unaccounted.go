package disk

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// Unaccounted names all that may be a raw frame, or may have been one, and is not in the holdings. It first takes
// back the suspects that read right. It is for a Disk from OpenToRead, which nothing else may be using.
func (d *Disk) Unaccounted() (problems error) {
	named := map[string]bool{}
	for _, s := range d.suspects() {
		named[path.Base(s.name())] = true
		if err := d.verify(s); err == nil {
			problems = errors.Join(problems, d.amend([]change{s.change(opTakeBack)}))
		} else if s.Series.Raw() {
			problems = errors.Join(problems, fmt.Errorf("%s was set aside: %w", s.id().key, err))
		}
	}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(d.index.missing))) {
		problems = errors.Join(problems, fmt.Errorf("%s is missing", dataName(id)))
	}
	if d.rebuilt { // or else the log accounts for every byte
		files, err := listData(d.fs)
		problems = errors.Join(problems, err)
		for _, id := range slices.Sorted(slices.Values(files)) {
			problems = errors.Join(problems, d.checkExplained(dataName(id), id))
		}
	}
	aside, err := d.fs.List(damagedDir)
	for _, name := range slices.Sorted(slices.Values(aside)) {
		if !named[name] {
			problems = errors.Join(problems, d.checkSetAside(name))
		}
	}
	return errors.Join(problems, err)
}

// checkSetAside fails if a file in damaged/ may be all that is left of a raw frame.
func (d *Disk) checkSetAside(name string) error {
	var id uint64
	if n, _ := fmt.Sscanf(name, "data.%d", &id); n == 1 {
		return d.checkExplained(asideName(id), id)
	}
	parts := strings.Split(name, ".") // as suspect.name joins them; a raw frame has no pass
	if len(parts) < 6 || parts[1] != "" {
		return nil
	}
	end := parts[len(parts)-3:]
	key := frame.Key{Stream: strings.Join(parts[2:len(parts)-3], ".")}
	if n, _ := fmt.Sscan(parts[0]+" "+end[0], &key.Run, &key.N); n < 2 || !key.Series().Raw() {
		return nil
	}
	copies, err := d.Select(key.Series(), frame.SetOf(key.N))
	if !slices.ContainsFunc(copies, func(c frame.Copy) bool { return c.Sum.String() == end[1] }) {
		err = errors.Join(err, fmt.Errorf("%s was set aside in %s/%s", key, damagedDir, name))
	}
	return err
}

// checkExplained fails if a data file has bytes that are neither an index page nor the record of a known copy.
func (d *Disk) checkExplained(name string, id uint64) error {
	f, err := d.fs.Open(name, false)
	if err != nil {
		return err
	}
	defer f.Close()
	size, err := f.Size()
	switch {
	case err != nil || size > maxSegment && d.index.files[id] > 0: // a file so long has one record
		return err
	case size > maxSegment || size == 0:
		return fmt.Errorf("%s may be what is left of a frame", name)
	}
	data, holes, err := readAround(f, 0, size)
	if err != nil || holes {
		return errors.Join(err, fmt.Errorf("a part of %s cannot be read", name))
	}
	for _, c := range d.secret.records(data, place{file: id}) {
		if known, _ := d.find(c.Series.At(c.Entry.N), c.Entry.Sum); known != (entry{}) {
			clear(data[c.Entry.At.Offset:min(c.Entry.At.end(), size)])
		}
	}
	for offset, page := range d.secret.envelopes(data, place{file: id}, mirrored) {
		clear(data[offset:][:envelopeSize(len(page), mirrored)])
	}
	if at := slices.IndexFunc(data, func(b byte) bool { return b != 0 }); at >= 0 {
		return fmt.Errorf("%s, from byte %d, may be what is left of a frame", name, at)
	}
	return nil
}
