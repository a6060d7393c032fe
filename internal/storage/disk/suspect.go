package disk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A suspect is a copy that failed verification. It has left the holding, so that repair replaces it. But the fault may
// have been the cable's, and the copy may be the last. So its record stays where it is, and is read again from time
// to time, until it verifies and is taken back, or the disk has the copy anew, or a deletion names it.
type suspect struct {
	_      struct{} `cbor:",toarray"`
	Series frame.Series
	Entry  entry
}

func (s suspect) change(op operation) change { return change{Op: op, Series: s.Series, Entry: s.Entry} }

// name is where a person finds the suspect's bytes.
func (s suspect) name() string {
	return fmt.Sprintf("%s/%d.%s.%s.%d.%s.%d", damagedDir, s.Series.Run, s.Series.Pass, s.Series.Stream, s.Entry.N, s.Entry.Sum, s.Entry.At.File)
}

// A copyID names a copy, wherever its record is.
type copyID struct {
	key frame.Key
	sum frame.Sum
}

func (s suspect) id() copyID { return copyID{s.Series.At(s.Entry.N), s.Entry.Sum} }

// listSuspects gives them in the order of their records.
func (x *index) listSuspects() (all []suspect) {
	for _, s := range x.suspects {
		all = append(all, s)
	}
	slices.SortFunc(all, func(a, b suspect) int {
		return cmp.Or(cmp.Compare(a.Entry.At.File, b.Entry.At.File), cmp.Compare(a.Entry.At.Offset, b.Entry.At.Offset))
	})
	return all
}

// isSuspect reports whether this very record is a suspect's.
func (x *index) isSuspect(s suspect) bool {
	known, ok := x.suspects[s.id()]
	return ok && known.Entry.At == s.Entry.At
}

// dismiss forgets a copy's suspect, if it has one, and frees that record unless it is the one to be kept.
func (x *index) dismiss(id copyID, kept extent) {
	s, ok := x.suspects[id]
	delete(x.suspects, id)
	if ok && s.Entry.At == kept {
		decrement(x.files, kept.File) // the put counts it again
	} else if ok {
		x.free(s.Entry.At)
	}
}

func (d *Disk) suspects() []suspect {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.index.listSuspects()
}

// setAside makes a copy a suspect, and shows its bytes to a person: most of them are probably right. The caller has the record in use.
func (d *Disk) setAside(s suspect, cause error) {
	var err error
	if s.Entry.Size > chunkSize { // it has a file of its own
		err = d.fs.Link(dataName(s.Entry.At.File), s.name())
	} else {
		err = d.copyOut(s.Entry.At, s.name())
	}
	if err == nil || errors.Is(err, os.ErrExist) {
		err = d.fs.SyncDir(damagedDir)
	}
	err = errors.Join(err, d.commit(s.change(opSuspect)))
	if d.corrupt.Add(1); d.onSetAside != nil {
		d.onSetAside(s.id().key)
	}
	d.logger.Error("corrupt copy set aside", "key", s.id().key, "cause", cause, "in", s.name(), "error", err)
}

// copyOut copies what can be read of a record to a file.
func (d *Disk) copyOut(at extent, name string) error {
	f, err := d.fs.Open(dataName(at.File), false)
	if err != nil {
		return err
	}
	defer f.Close()
	data, _, err := readAround(f, at.Offset, at.end())
	if err != nil {
		return err
	}
	return overwrite(d.fs, name, data)
}

// verify reads a record's copy from the device, and fails unless it is right.
func (d *Disk) verify(s suspect) error {
	f, err := d.fs.Open(dataName(s.Entry.At.File), true)
	if err != nil {
		return unreadable(err)
	}
	defer f.Close()
	r := Reader{copy: s.Entry.copy(s.Series), entry: s.Entry, reading: reading{file: f, uncached: true}}
	r.window = takeWindow(s.Entry.Size)
	defer r.window.giveBack()
	return r.verifyAll(func([]byte) {})
}

// An outcome is how a trial ended.
type outcome uint8

const (
	unread outcome = iota // the device gave an error or wrong bytes, and the copy may be intact
	gone                  // its file is absent, or too short
	returned
)

func outcomeOf(readErr error) outcome {
	if mayBeIntact(readErr) {
		return unread
	}
	return gone
}

// takeBack returns a suspect to the holding if it verifies now.
func (d *Disk) takeBack(s suspect) (outcome, error) {
	if err := d.verify(s); err != nil {
		return outcomeOf(err), nil
	}
	if err := d.commit(s.change(opTakeBack)); err != nil {
		return unread, err
	}
	d.logger.Warn("a copy that was set aside verifies, and is taken back", "key", s.id().key)
	_ = d.fs.Remove(s.name()) // or else it goes with its run
	return returned, nil
}

// recall returns the copies of a lost page to the holding if it can be read now.
// Their records are where they were, since nothing frees what the index has forgotten.
func (d *Disk) recall(at extent, s frame.Series) (outcome, error) {
	page, err := d.readPage(at)
	if err != nil {
		return outcomeOf(err), nil
	}
	var changes []change
	for _, e := range page {
		if e.hasBytes() {
			changes = append(changes, change{Op: opRecall, Series: s, Entry: e})
		}
	}
	if err := d.commitAll(changes); err != nil {
		return unread, err
	}
	d.logger.Warn("a lost index page reads right, and its copies are taken back", "series", s, "copies", len(changes))
	d.forgetLostPage(at)
	return returned, nil
}

func (d *Disk) forgetLostPage(at extent) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.lost, at)
	d.space.letGo(at)
}

// A trial reads a suspect or a lost page again.
type trial struct {
	at     extent
	series frame.Series
	frames frame.Range // those that may come back
	try    func() (outcome, error)
}

func (d *Disk) trials() (all []trial) {
	for _, s := range d.suspects() {
		all = append(all, trial{s.Entry.At, s.Series, frame.Range{From: s.Entry.N, To: s.Entry.N + 1}, func() (outcome, error) { return d.takeBack(s) }})
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for at, id := range d.lost {
		all = append(all, trial{at, id.series, id.frames(), func() (outcome, error) { return d.recall(at, id.series) }})
	}
	return all
}

// firstRetrial is how soon a suspect is read again, which is well before keepers call its frame
// destroyed (timing.Loss). Each wait is twice the last, so that a bad sector is seldom disturbed.
const firstRetrial = time.Second

// retrySuspects takes back a volume's suspects and lost pages as they verify, until ctx ends.
func (a *Array) retrySuspects(ctx context.Context, v *Volume) {
	type retrial struct {
		due  time.Time
		wait time.Duration
		last outcome
	}
	var retrials map[extent]retrial
	for clock.Sleep(ctx, firstRetrial) {
		next, unreadable, anyBack := map[extent]retrial{}, map[frame.Series]frame.Set{}, false
		for _, t := range v.disk.trials() {
			r := retrials[t.at]
			if ctx.Err() == nil && v.Problem() == nil && !time.Now().Before(r.due) {
				r.last, _ = call(v, func() (outcome, error) {
					ended, err := t.try()
					return ended, v.disk.explainChangeError(err)
				}, nil)
				anyBack = anyBack || r.last == returned
				r.wait = max(firstRetrial, 2*r.wait)
				r.due = time.Now().Add(r.wait)
			}
			if next[t.at] = r; r.last == unread {
				unreadable[t.series] = unreadable[t.series].Union(frame.Set{t.frames})
			}
		}
		v.unreadable.Store(&unreadable)
		if retrials = next; anyBack {
			a.mu.Lock()
			a.announce(ServiceChange{}) // a buffer must take charge of them again
			a.mu.Unlock()
		}
	}
}

// Unreadable is the frames that have left the holdings because they, or their page, did not read right. They may yet.
func (a *Array) Unreadable() map[frame.Series]frame.Set {
	all := map[frame.Series]frame.Set{}
	for _, v := range a.volumes {
		if own := v.unreadable.Load(); own != nil {
			for s, frames := range *own {
				all[s] = all[s].Union(frames)
			}
		}
	}
	return all
}

// removeDamaged gives up a run's copies that were set aside. A suspect that the deletion does not name stays, since it is in no archive and may yet verify.
func (d *Disk) removeDamaged(run uint64, removes func(frame.Copy) bool) error {
	var dismissals []change
	spared := map[string]bool{}
	for _, s := range d.suspects() {
		switch {
		case s.Series.Run != run:
		case !removes(s.Entry.copy(s.Series)):
			spared[s.name()] = true
		default:
			dismissals = append(dismissals, s.change(opDismiss))
		}
	}
	names, err := d.fs.List(damagedDir)
	for _, name := range names {
		if strings.HasPrefix(name, fmt.Sprint(run, ".")) && !spared[damagedDir+"/"+name] {
			err = errors.Join(err, d.fs.Remove(damagedDir+"/"+name))
		}
	}
	return errors.Join(err, d.commitAll(dismissals))
}
