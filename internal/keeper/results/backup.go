package results

import (
	"maps"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

// A Backup is what a keeper puts in the stores, so that the ledger can be restored. A full one has
// every key that outlives a session. An incremental one has the changes since the Backup before it.
type Backup struct {
	Keeper string `cbor:"1,keyasint"`
	// Number counts the keeper's backups from its last full one, which is 0.
	Number int `cbor:"2,keyasint"`
	// From and To are revisions. From is 0 in a full backup.
	From    int64    `cbor:"3,keyasint"`
	To      int64    `cbor:"4,keyasint"`
	Marks   Marks    `cbor:"5,keyasint"` // at To
	Origin  origin   `cbor:"6,keyasint"`
	Records []Record `cbor:"7,keyasint"`

	log *backupLog
}

// Bytes is the backup as a store keeps it.
func (b *Backup) Bytes() []byte { return encode(b) }

// A backupLog is what the stores' backups lack of one load of the mirror.
type backupLog struct {
	keys    map[string]Record
	changes []Record // since the last Backup
	last    *Backup  // the next one builds on it; nil if that must be full

	// These are revisions: of the load, of the newest change, and of the last Backup that has ended.
	loaded, changed, ended int64
	waiting                map[frame.Key]int64 // the results that are newer than that Backup
}

func newBackupLog(revision int64, records []Record) *backupLog {
	l := &backupLog{keys: map[string]Record{}, loaded: revision, changed: revision, waiting: map[frame.Key]int64{}}
	for _, r := range records {
		if lasting(r.Key) {
			l.keys[r.Key] = r
		}
	}
	return l
}

// lasting reports whether a key belongs in a restored ledger. Those that tell of keepers do not.
func lasting(key string) bool {
	return !slices.ContainsFunc([]string{kindHead, kindLive, kindClaim}, func(kind string) bool { return strings.HasPrefix(key, nodeKey(kind, "")) })
}

// add takes in a change that the mirror has made, and the results that it brought.
func (l *backupLog) add(r Record, winners []*Result) {
	if !lasting(r.Key) {
		return
	}
	replay(l.keys, r)
	l.changes, l.changed = append(l.changes, r), r.Revision
	for _, w := range winners {
		l.waiting[w.Key] = r.Revision
	}
}

func replay(keys map[string]Record, change Record) {
	if change.Deleted {
		delete(keys, change.Key)
	} else {
		keys[change.Key] = change
	}
}

func sortedByKey(keys map[string]Record) []Record {
	return slices.SortedFunc(maps.Values(keys), func(a, b Record) int { return strings.Compare(a.Key, b.Key) })
}

// NextBackup returns the backup to store now, if any, and the packs and indexes that it names and that may be
// only in the ledger, by their keys there. The caller must report to BackupEnded before it asks again.
func (c *Core) NextBackup(full bool) (_ *Backup, unarchived map[frame.Key]string) {
	l := c.backups
	if c.marks.identity() == "" || !full && l.last != nil && len(l.changes) == 0 {
		return nil, nil
	}
	b := &Backup{Keeper: c.keeper, To: c.revision, Marks: maps.Clone(c.marks), Origin: c.origin, Records: l.changes, log: l}
	if full || l.last == nil {
		b.Records = sortedByKey(l.keys)
	} else {
		b.Number, b.From = l.last.Number+1, l.last.To
	}
	l.changes, unarchived = nil, map[frame.Key]string{}
	for id, s := range c.passStates {
		for n := s.archived; n < s.objects(); n++ {
			unarchived[id.object(n)] = objectKey(id.object(n))
		}
	}
	return b, unarchived
}

// BackupEnded says whether the stores took a backup. If they did not, its results are shown
// all the same: the ledger has them, and a store's failure must not hide them.
func (c *Core) BackupEnded(b *Backup, stored bool) {
	l := b.log // not the Core's, if the mirror has been loaded again meanwhile
	if l.last, l.ended = b, b.To; !stored {
		l.last = nil
	}
	maps.DeleteFunc(l.waiting, func(_ frame.Key, revision int64) bool { return revision <= b.To })
}

// BackedUp reports whether what the mirror has of a revision may be shown, or acknowledged.
func (c *Core) BackedUp(revision int64) bool {
	return c.marks.identity() == "" || c.backups.ended >= min(revision, c.backups.changed)
}

// ResultBackedUp reports whether a frame's result may be shown.
func (c *Core) ResultBackedUp(k frame.Key) bool {
	return c.BackedUp(max(c.backups.loaded, c.backups.waiting[k]))
}
