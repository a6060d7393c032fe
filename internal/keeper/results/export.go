package results

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

// An export file is this text, the version and a newline; an Export; and a checksum of all that.
const exportMagic = "butterfly ledger export, version "

// An Export is what one keeper's mirror held at one revision, less the results that
// were already in the stores' packs. So it stays small, and is of use only beside those stores.
type Export struct {
	Cluster string `cbor:"1,keyasint"`
	Keeper  string `cbor:"2,keyasint"`
	Taken   int64  `cbor:"3,keyasint"` // Unix milliseconds
	// Ledger is the identity of the ledger, and Replaces those of the ledgers that it was restored from.
	Ledger   string   `cbor:"4,keyasint"`
	Replaces []string `cbor:"5,keyasint"`
	// Revision is 0 if the keeper has read no ledger since it started. It may still remember an identity.
	Revision int64 `cbor:"6,keyasint"`
	// Problem is empty if the keeper could use the ledger, and otherwise says why not.
	Problem string `cbor:"7,keyasint"`
	// Unread counts the results that are left out because their pack could not be read.
	Unread uint64 `cbor:"8,keyasint"`

	Gone   []uint64       `cbor:"9,keyasint"`
	Passes []exportedPass `cbor:"10,keyasint"`
}

type exportedPass struct {
	Run  uint64 `cbor:"1,keyasint"`
	Name string `cbor:"2,keyasint"`
	// Spec is nil for a prompt pass that has a Control and has not begun.
	Spec    *Pass   `cbor:"3,keyasint"`
	Control Control `cbor:"7,keyasint"`
	// Done is the deflated doneSet of all Count results. It shows whether the stores still have the rest.
	Done   []byte          `cbor:"4,keyasint"`
	Count  uint64          `cbor:"5,keyasint"`
	Tables []exportedTable `cbor:"6,keyasint"`

	// What AddResults works from.
	packs PackSet
	tail  []*Result
	done  doneSet
}

type exportedTable struct {
	First   uint64 `cbor:"1,keyasint"` // how many of the pass's results come before
	Results []byte `cbor:"2,keyasint"`
}

// Results counts the results of all passes, those in the stores included.
func (e *Export) Results() (n uint64) {
	for _, p := range e.Passes {
		n += p.Count
	}
	return n
}

// Bytes is the export as a file.
func (e *Export) Bytes() []byte {
	file := append(fmt.Appendln(nil, exportMagic+fmt.Sprint(format)), encode(e)...)
	sum := frame.SumOf(file)
	return append(file, sum[:]...)
}

// ParseExport reads a file, and refuses one that is damaged or in another version.
func ParseExport(file []byte) (*Export, error) {
	rest, isExport := bytes.CutPrefix(file, []byte(exportMagic))
	if !isExport {
		return nil, errors.New("this is not an export of a ledger")
	}
	version, body, _ := bytes.Cut(rest, []byte("\n"))
	if string(version) != fmt.Sprint(format) {
		return nil, fmt.Errorf("the export is in version %.20q, and this build reads only version %d", version, format)
	}
	const sumBytes = len(frame.Sum{})
	end := len(file) - sumBytes
	if len(body) < sumBytes || frame.Sum(file[end:]) != frame.SumOf(file[:end]) {
		return nil, errors.New("the export fails its checksum: it is damaged or cut short")
	}
	e, err := decode[Export](body[:len(body)-sumBytes])
	return &e, err
}

// Export begins a copy of the mirror, and is quick. AddResults finishes it.
func (c *Core) Export() *Export {
	e := &Export{Keeper: c.keeper, Ledger: c.seen.identity(), Replaces: c.origin.Replaces, Revision: c.revision, Gone: slices.Sorted(maps.Keys(c.gone))}
	for _, id := range c.passes() {
		s := c.passStates[id]
		e.Passes = append(e.Passes, exportedPass{
			Run: id.run, Name: id.name, Spec: new(s.spec), Control: c.controls[id].Control, Count: s.count(),
			packs: s.PackSet, tail: slices.Clone(s.tail), done: maps.Clone(s.done),
		})
	}
	for _, id := range slices.SortedFunc(maps.Keys(c.controls), passID.compare) {
		if c.passStates[id] == nil {
			e.Passes = append(e.Passes, exportedPass{Run: id.run, Name: id.name, Control: c.controls[id].Control})
		}
	}
	return e
}

// A PackReader returns some of the results that follow a pass's first so many, or none if their pack cannot be read.
type PackReader func(run uint64, pass string, position uint64) []*Result

// AddResults finishes an export that a Core began. It does not use the Core.
func (e *Export) AddResults(read PackReader) {
	for i := range e.Passes {
		p := &e.Passes[i]
		p.Done = deflate(p.done)
		e.Unread += p.addPacks(read)
		p.add(p.packs.last().End, p.tail)
	}
}

// addPacks adds the packed results that the stores may not have yet, and counts those that it cannot read.
func (p *exportedPass) addPacks(read PackReader) (unread uint64) {
	sections := slices.Concat(p.packs.indexes, p.packs.unindexed)
	var position uint64
	for _, s := range sections {
		if s.Object < p.packs.archived {
			position = s.End
		}
	}
	for {
		within, ok := sectionAt(sections, position)
		if !ok {
			return unread
		}
		results := read(p.Run, p.Name, position)
		if len(results) == 0 {
			unread += within.End - position
			position = within.End
			continue
		}
		results = results[:min(uint64(len(results)), within.End-position)]
		p.add(position, results)
		position += uint64(len(results))
	}
}

func (p *exportedPass) add(first uint64, results []*Result) {
	for _, batch := range batches(results) {
		p.Tables = append(p.Tables, exportedTable{First: first, Results: encodeResults(batch)})
		first += uint64(len(batch))
	}
}

// batches cuts results into runs that each fit a write.
func batches(results []*Result) (all [][]*Result) {
	for len(results) > 0 {
		count, weight := 0, 0
		for count < len(results) && weight < maxWriteWeight {
			weight += results[count].weight()
			count++
		}
		all, results = append(all, results[:count]), results[count:]
	}
	return all
}
