package disk

import (
	"bytes"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func FuzzEnvelopeIsFoundAfterAnyJunk(f *testing.F) {
	k := secret{1}
	f.Add([]byte(magic+magic), []byte("payload"))
	f.Add(k.appendEnvelope(nil, []byte("from another file"), place{file: 2}, mirrored), []byte{})
	f.Fuzz(func(t *testing.T, junk, payload []byte) {
		start, found := place{file: 1}, 0
		data := k.appendEnvelope(bytes.Clone(junk), payload, start.plus(int64(len(junk))), mirrored)
		for offset, got := range k.envelopes(data, start, mirrored) {
			if found++; offset != int64(len(junk)) || !bytes.Equal(got, payload) {
				t.Fatalf("found %q at %d", got, offset)
			}
		}
		if found != 1 {
			t.Fatalf("found %d envelopes", found)
		}
	})
}

// The fuzzer cannot forge checksums, so its payloads are given good envelopes.
func FuzzPayloads(f *testing.F) {
	k := secret{1}
	c := newCopy(raw.At(3), 0, 5, frame.Primary)
	e := entryOf(c, extent{File: 1, Length: 100})
	x := newIndex()
	x.apply(change{Op: opPut, Series: raw, Entry: e})
	x.settle()
	x.store(map[pageID]extent{pageOf(c.Key): {File: 2, Length: 200}})
	f.Add(encode(trailer{Copy: c, Blocks: blockSums{}.add(content(c))}))
	f.Add(encode([]entry{e}))
	f.Add(append(encode(change{Op: opPut, Series: raw, Entry: e}), encode(change{Op: opMark, Series: raw, Entry: e})...))
	f.Add(encode(x.snapshot(2, accounts{})))
	f.Fuzz(func(t *testing.T, payload []byte) {
		for _, found := range k.records(k.appendEnvelope(content(c), payload, place{1, c.Size}, single), place{file: 1}) {
			if err := found.check(); err != nil || found.Entry.Sum != found.Series.At(0).SumOf(content(c)[c.Size-found.Entry.Size:]) {
				t.Fatalf("took %v for a record: %v", found, err)
			}
		}
		if page, err := k.decodePage(k.appendEnvelope(nil, payload, place{}, mirrored), extent{}); err == nil {
			new(holdingBuilder).add(page)
		}
		if changes, err := decodeChanges(payload); err == nil {
			x := newIndex()
			for _, c := range changes {
				x.apply(c)
			}
			x.settle()
		}
		if x, _, err := decodeSnapshot(payload); err == nil {
			x.pageIDs()
		}
	})
}
