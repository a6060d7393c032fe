package inventory

import (
	"cmp"
	"slices"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/optional"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A Reason is why frames were lost.
type Reason string

// The reasons for a loss record.
const (
	Throttled     Reason = "throttled"      // the buffer had no room, and refused it
	NeverReceived Reason = "never_received" // it should exist, and no machine is known to have had it
	Destroyed     Reason = "destroyed"      // it existed, and every copy is gone

	// Unreadable is no record. It is shown in place of Destroyed while a machine keeps a copy that it cannot read, and tries it again.
	Unreadable Reason = "unreadable"

	// BufferFailed records that the buffer was sent the frame, and answered with an error of its own. The frame may yet be
	// sent again, or turn up at a store. If it does not, this is shown in place of NeverReceived.
	BufferFailed Reason = "buffer_failed"

	// Rejected records that other bytes were sent under a frame's name after its run had ended, most likely
	// because the run's number was used again. Those bytes were lost. The frame itself is not.
	Rejected Reason = "rejected"

	// Conflicted records that stores have had different bytes under a frame's name. Nothing need be lost,
	// but the record outlasts the copies, so that losing one content cannot make the other pass for the only one.
	Conflicted Reason = "conflicted"

	// Retaken records that a buffer took a frame anew that had been saved. Its copy is none of those that
	// made the frame so, and does not keep the frame saved if the others are gone.
	Retaken Reason = "retaken"

	// Overdue records that tasks may have gone on without a frame that was out of reach. Nothing need be lost.
	Overdue Reason = "overdue"

	// Forgotten is only in runs of earlier releases. It records that a buffer lost its disk while a stream that the run
	// did not begin with had come up to this number.
	Forgotten Reason = "forgotten"

	// DestroyedSaved is Destroyed for a frame that was already saved, and is shown as that. Records have
	// no order, so this is what tells it from a frame that was destroyed, sent again, and then saved.
	DestroyedSaved Reason = "destroyed_saved"

	// SavedAgain records that a frame which was DestroyedSaved has since been found in two locations.
	// The two take turns, so from the second time on they are numbered: see forfeit.go.
	SavedAgain Reason = "saved_again"
)

// A Loss is a loss record.
type Loss struct {
	_        struct{} `cbor:",toarray"`
	From, To uint32
	Reason   Reason
	At       int64 // Unix milliseconds
	Lasted   int64 // milliseconds from At to the latest of the records that were joined in this one
}

type plainLoss Loss

// MarshalCBOR leaves out a Lasted of 0.
func (l Loss) MarshalCBOR() ([]byte, error) { return optional.Marshal(plainLoss(l), l.Lasted == 0) }

// UnmarshalCBOR reads a loss record with Lasted or without.
func (l *Loss) UnmarshalCBOR(data []byte) error {
	*l = Loss{}
	return optional.Unmarshal(data, (*plainLoss)(l), 5)
}

// Losses are loss records for a set of frames.
func Losses(frames frame.Set, reason Reason, at time.Time) []Loss {
	var losses []Loss
	for _, r := range frames {
		losses = append(losses, Loss{From: r.From, To: r.To, Reason: reason, At: at.UnixMilli()})
	}
	return losses
}

// A Record is the history of one series.
type Record struct {
	_ struct{} `cbor:",toarray"`
	// Seen is the frames that have existed; for outputs, those committed.
	Seen frame.Set
	// Saved is the frames that have been durable in two locations.
	Saved frame.Set
	// Losses are sorted by reason and frame. A copy supersedes one without erasing it.
	Losses []Loss
	// Unpaired is the part of Saved that is not known to be at both sites: a pin stood in for one, or one has lost it.
	Unpaired frame.Set
	// Round grows whenever frames return to Unpaired. Of two records, that of the later round says which are in it.
	Round uint64
}

type plainRecord Record

// UnmarshalCBOR reads a record with Unpaired and Round, or without.
func (r *Record) UnmarshalCBOR(data []byte) error {
	*r = Record{}
	return optional.Unmarshal(optional.Fill(data, 4), (*plainRecord)(r), 5)
}

// SavedSomehow records that frames are saved, and leaves open whether both sites have had them.
func SavedSomehow(frames frame.Set) Record { return Record{Saved: frames, Unpaired: frames} }

// Paired is the frames that both sites had, when they were last heard.
func (r Record) Paired() frame.Set { return r.Saved.Minus(r.Unpaired) }

// Unpairing is the record after a site has lost some frames.
func (r Record) Unpairing(frames frame.Set) Record {
	if frames = frames.Intersect(r.Paired()); !frames.Empty() {
		r.Unpaired, r.Round = r.Unpaired.Union(frames), r.Round+1
	}
	return r
}

// Merge is all that either record says. The order of merges does not matter.
func (r Record) Merge(o Record) Record {
	if r.Round < o.Round {
		r, o = o, r
	} else if r.Round == o.Round {
		r.Unpaired = r.Unpaired.Minus(o.Paired())
	}
	return Record{
		Seen:   r.Seen.Union(o.Seen),
		Saved:  r.Saved.Union(o.Saved),
		Losses: mergeLosses(r.Losses, o.Losses),

		Unpaired: r.Unpaired.Union(o.Unpaired.Minus(r.Saved)), Round: r.Round,
	}
}

// Equal reports whether two records say the same.
func (r Record) Equal(o Record) bool {
	return r.Seen.Equal(o.Seen) && r.Saved.Equal(o.Saved) && slices.Equal(r.Losses, o.Losses) &&
		r.Unpaired.Equal(o.Unpaired) && r.Round == o.Round
}

// Lost is the frames that have a loss record with the given reason.
func (r Record) Lost(reason Reason) frame.Set {
	var lost frame.Set
	for _, l := range r.Losses {
		if l.Reason == reason {
			lost = append(lost, frame.Range{From: l.From, To: l.To})
		}
	}
	return lost
}

// Refused is the frames that a buffer has refused, and that no buffer is known to have taken.
func (r Record) Refused() frame.Set { return r.Lost(Throttled).Minus(r.Seen) }

// LastRefusal is when a frame was last Throttled, or the start of 1970.
func (r Record) LastRefusal() time.Time {
	var latest int64
	for _, l := range r.Losses {
		if l.Reason == Throttled {
			latest = max(latest, l.At+l.Lasted)
		}
	}
	return time.UnixMilli(latest)
}

// Offered is the frames that the detector is known to have sent, whether they were taken or not.
func (r Record) Offered() frame.Set {
	return r.Seen.Union(r.Lost(Throttled)).Union(r.Lost(BufferFailed))
}

// mergeLosses joins records that touch and share a reason, keeping the earliest
// time, so that an hour of throttling is one record.
func mergeLosses(a, b []Loss) []Loss {
	if len(b) == 0 {
		return a
	}
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(x, y Loss) int { return cmp.Or(cmp.Compare(x.Reason, y.Reason), cmp.Compare(x.From, y.From)) })
	merged := all[:1]
	for _, l := range all[1:] {
		if last := &merged[len(merged)-1]; last.Reason == l.Reason && l.From <= last.To {
			latest := max(last.At+last.Lasted, l.At+l.Lasted)
			last.To, last.At = max(last.To, l.To), min(last.At, l.At)
			if l.Reason == Throttled { // each keeper writes the others at its own time, and that is no news
				last.Lasted = latest - last.At
			}
		} else {
			merged = append(merged, l)
		}
	}
	return merged
}

// Records are records on their way from one node to another.
type Records struct {
	Runs   map[uint64]RunRecord `cbor:"1,keyasint,omitempty"`
	Series []SeriesRecord       `cbor:"2,keyasint,omitempty"`
	// CaughtUp tells a store that it has caught up, in the life with this Boot. It is never written to disk.
	CaughtUp uint64 `cbor:"3,keyasint,omitempty"`
}

// A SeriesRecord is a Record with its name.
type SeriesRecord struct {
	_      struct{} `cbor:",toarray"`
	Series frame.Series
	Record Record
}

// joinSeries merges the records that are of the same series.
func joinSeries(records []SeriesRecord) (joined []SeriesRecord) {
	places := map[frame.Series]int{}
	for _, s := range records {
		if i, ok := places[s.Series]; ok {
			joined[i].Record = joined[i].Record.Merge(s.Record)
		} else {
			places[s.Series], joined = len(joined), append(joined, s)
		}
	}
	return joined
}

// Empty reports whether there is nothing to send.
func (r Records) Empty() bool { return len(r.Runs)+len(r.Series) == 0 && r.CaughtUp == 0 }

// Check refuses records with a name that no cluster could hold.
func (r Records) Check() error {
	for _, s := range r.Series {
		if err := s.Series.Check(); err != nil {
			return err
		}
	}
	return nil
}
