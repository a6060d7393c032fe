package disk

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/fxamacker/cbor/v2"
)

// maxChanges bounds what one caller adds to a batch, to about half of deletionReserve.
const maxChanges = 4096

// A request is one caller's changes, all of one operation.
type request struct {
	changes []change
	encoded []byte
	kept    entry // what a put left on the disk
	refused error
}

// spare is how much of the log's reserve a request must leave.
func (d *Disk) spare(r *request) int64 {
	if !d.opened { // its copies are on the disk already
		return 0
	}
	switch r.changes[0].Op {
	case opPut:
		return reserve
	case opNotes:
		return deletionReserve
	default:
		return 0
	}
}

// records lists what the request would have the index name.
func (r *request) records() []extent {
	var records []extent
	for _, c := range r.changes {
		if c.Op == opPut {
			records = append(records, c.Entry.At)
		}
	}
	return records
}

// commit makes changes durable and then visible, with one sync for all who commit meanwhile.
func (d *Disk) commit(changes ...change) error {
	_, err := d.submit(changes)
	return err
}

// submit is commit, and also returns the entry that a put has left in the index.
func (d *Disk) submit(changes []change) (kept entry, err error) {
	var encoded bytes.Buffer
	for i := range changes {
		if err := cbor.MarshalToBuffer(&changes[i], &encoded); err != nil {
			return entry{}, err
		}
	}
	r := &request{changes: changes, encoded: encoded.Bytes()}
	if d.submitAll(r); r.refused != nil {
		return entry{}, r.refused
	}
	return r.kept, nil
}

// submitAll puts some requests in one batch, and leaves each with its outcome.
func (d *Disk) submitAll(requests ...*request) {
	if len(requests) == 0 {
		return
	}
	err := d.commits.joinAll(requests, d.commitBatch)
	for _, r := range requests {
		r.refused = cmp.Or(r.refused, err)
	}
}

// commitBatch appends some requests to the log with one sync, applies them to the index, and tells the owner.
func (d *Disk) commitBatch(requests []*request) error {
	batch, payload := d.admit(requests)
	var err error
	if len(batch) > 0 {
		err = d.log.append(payload)
	}
	if errors.Is(err, errRemoved) {
		_ = d.closeLog() // so that the next change begins a new one
	}

	d.mu.Lock()
	switch {
	case err != nil:
		d.keepInDoubt(batch)
	case len(batch) > 0:
		d.releaseInDoubt()
		for _, r := range batch {
			for _, c := range r.changes {
				r.kept = d.apply(c)
			}
		}
	}
	changed, freed := d.index.settle()
	d.space.discard(freed...)
	d.recents.drop(freed...)
	d.mu.Unlock()

	for _, s := range changed {
		d.changed(s, d.index.holdings[s])
	}
	return err
}

// apply makes a change that the log has.
func (d *Disk) apply(c change) entry {
	if c.Op == opPut {
		d.space.accounts.add(c.Entry.At)
	}
	return d.index.apply(c)
}

// admit picks the requests that the log has room for and whose pages could be
// loaded, so that nothing can fail between the sync and the index.
func (d *Disk) admit(requests []*request) (batch []*request, payload []byte) {
	unready := d.prepareLog()
	for _, r := range requests {
		r.refused = unready
		if r.refused == nil {
			r.refused = d.log.makeRoom(envelopeSize(len(payload)+len(r.encoded), mirrored), d.spare(r))
		}
		if r.refused == nil {
			r.refused = d.loadFor(r.changes)
		}
		if r.refused == nil {
			batch, payload = append(batch, r), append(payload, r.encoded...)
		} else {
			d.abandon(r.records()...)
		}
	}
	return batch, payload
}

// keepInDoubt keeps the records of a batch whose append failed from being reclaimed. The append may
// have reached the disk all the same, so after a crash the log might name them.
func (d *Disk) keepInDoubt(batch []*request) {
	for _, r := range batch {
		for _, at := range r.records() {
			d.space.use(at)
			d.space.abandon(at)
			d.inDoubt = append(d.inDoubt, at)
		}
	}
}

// releaseInDoubt lets those records go, once another batch has durably overwritten the failed ones.
func (d *Disk) releaseInDoubt() {
	for _, at := range d.inDoubt {
		d.space.letGo(at)
	}
	d.inDoubt = nil
}
