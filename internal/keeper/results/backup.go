package results

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A Backup is what a keeper puts in the stores, so that the ledger can be restored. A full one has
// every key that outlives a session. An incremental one has the changes since the Backup before it.
type Backup struct {
	Keeper string `cbor:"1,keyasint"`
	// Number is 0 in a full backup. A store keeps one backup of each number, so an incremental one takes a number that no restore needs.
	Number int `cbor:"2,keyasint"`
	// From and To are revisions. From is 0 in a full backup.
	From    int64    `cbor:"3,keyasint"`
	To      int64    `cbor:"4,keyasint"`
	Marks   Marks    `cbor:"5,keyasint"` // at To
	Origin  origin   `cbor:"6,keyasint"`
	Records []Record `cbor:"7,keyasint"`

	log *backupLog
	// objects is how many packs and indexes it names, of each pass that has some in the ledger.
	objects map[passID]uint32
}

// Bytes is the backup as a store keeps it.
func (b *Backup) Bytes() []byte { return encode(b) }

// Identity names the ledger that the backup is of.
func (b *Backup) Identity() string { return b.Marks.identity() }

// Shown is what a store keeps beside the backup, for keepers to judge a ledger by: its marks, and the ledgers that its own has replaced.
// It also says which packs were stored before it, so that a keeper that restarts need not store them again.
func (b *Backup) Shown() Marks {
	shown := maps.Clone(b.Marks)
	for _, identity := range b.Origin.Replaces {
		shown[replacedMark+identity] = 0
	}
	for id, count := range b.objects {
		shown[fmt.Sprintf(objectsMark, b.Keeper, id.run, id.name, count)] = 0
	}
	return shown
}

// objectsMark names a keeper, a run, a pass, and how many of its packs and indexes that keeper has stored. Like replacedMark, it has no revision.
const objectsMark = "objects %s %d %q %d"

// A backupLog is what the stores' backups lack of one load of the mirror.
type backupLog struct {
	keys    map[string]Record // as of last, or of the first full backup while that is not stored
	changes []Record          // since then
	last    *Backup           // the newest that is stored; nil until a full one is
	needed  map[int]int64     // by Number, the To of each incremental backup that no full one has replaced

	found map[passID]uint32 // how many objects this site's keepers had stored, by the backups from before the load

	// These are revisions: of the load, of the newest change, and of the newest that may be shown.
	loaded, changed, showable int64
	waiting                   map[frame.Key]int64 // the results that may not be shown yet
	sealed                    bool                // no more may ever be shown
}

func newBackupLog(revision int64, records []Record) *backupLog {
	l := &backupLog{keys: map[string]Record{}, needed: map[int]int64{}, found: map[passID]uint32{}, loaded: revision, changed: revision, waiting: map[frame.Key]int64{}}
	for _, r := range records {
		if lasting(r.Key) {
			l.keys[r.Key] = r
		}
	}
	return l
}

// lasting reports whether a key belongs in a restored ledger. Those that tell of keepers do not.
func lasting(key string) bool {
	return !slices.ContainsFunc([]string{kindHead, kindLive, kindClaim, kindMemo}, func(kind string) bool {
		return strings.HasPrefix(key, nodeKey(kind, ""))
	})
}

// add takes in a change that the mirror has made, and the results that it brought.
func (l *backupLog) add(r Record, winners []*Result) {
	if !lasting(r.Key) {
		return
	}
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

// advance moves the first n changes into the keys.
func (l *backupLog) advance(n int) {
	for _, r := range l.changes[:n] {
		replay(l.keys, r)
	}
	l.changes = l.changes[n:]
}

// NextBackup returns the backup that readers wait for, if any, and the packs and indexes that it names and that may be
// only in the ledger, by their keys there. The caller must report it to BackupStored, or give it up, before it asks again.
// Only the first after a load is full. One that fails is made again, with the changes that have come since.
func (c *Core) NextBackup() (_ *Backup, unarchived map[frame.Key]string) {
	l := c.backups
	if c.marks.identity() == "" || l.last != nil && len(l.changes) == 0 {
		return nil, nil
	}
	b := &Backup{Keeper: c.keeper, To: c.revision, Marks: maps.Clone(c.marks), Origin: c.origin, Records: l.changes, log: l, objects: map[passID]uint32{}}
	if l.last == nil {
		l.advance(len(l.changes))
		b.Records = sortedByKey(l.keys)
	} else {
		b.Number, b.From = 1, l.last.To
		for l.needed[b.Number] > 0 {
			b.Number++
		}
	}
	unarchived = map[frame.Key]string{}
	for id := range c.busy {
		s := c.passStates[id]
		s.addUnarchived(unarchived)
		if s.archived < s.objects() {
			b.objects[id] = s.objects()
		}
	}
	return b, unarchived
}

// Unarchived is the packs and indexes that are still in the ledger, with their keys there.
func (c *Core) Unarchived() map[frame.Key]string {
	unarchived := map[frame.Key]string{}
	for _, s := range c.passStates {
		s.addUnarchived(unarchived)
	}
	return unarchived
}

func (s PackSet) addUnarchived(to map[frame.Key]string) {
	for n := s.archived; n < s.objects(); n++ {
		to[s.pass.object(n)] = objectKey(s.pass.object(n))
	}
}

// FullBackup returns a full backup of what the stores have already, or nil. It ends where the
// next incremental one begins, so it can be stored while those go on, and no reader waits for it.
func (c *Core) FullBackup() *Backup {
	l := c.backups
	if l.last == nil {
		return nil
	}
	return &Backup{Keeper: c.keeper, To: l.last.To, Marks: l.last.Marks, Origin: l.last.Origin, Records: sortedByKey(l.keys), log: l, objects: l.last.objects}
}

// BackupStored says that a store has a backup, so that what is in it may be shown.
func (c *Core) BackupStored(b *Backup) {
	l := b.log // not the Core's, if the mirror has been loaded again meanwhile
	switch {
	case l.last == nil:
		l.last = b
	case b.Number == 0:
		maps.DeleteFunc(l.needed, func(_ int, to int64) bool { return to <= b.To })
	default:
		l.advance(len(b.Records))
		l.last, l.needed[b.Number] = b, b.To
	}
	c.stored = l.last.Marks
	if !l.sealed {
		l.showable = max(l.showable, b.To)
		maps.DeleteFunc(l.waiting, func(_ frame.Key, revision int64) bool { return revision <= b.To })
	}
}

// Stored is the marks of the last backup that this Core has had stored. Seen would not do for a restore, since claims move it on too.
func (c *Core) Stored() Marks { return c.stored }

// StoredThrough is Stored, if that backup has every change up to a revision, and otherwise nil.
func (c *Core) StoredThrough(revision int64) Marks {
	if l := c.backups; c.revision >= revision && l.last != nil && l.last.To >= min(revision, l.changed) {
		return l.last.Marks
	}
	return nil
}

// BackupsFound tells a Core that has just been loaded of the marks of the backups in the stores.
// What those have may be shown at once, so stores that are full hide no run that was finished before.
func (c *Core) BackupsFound(shown []Marks) {
	l := c.backups
	for name, revision := range newestOf(shown, c.Identity()) {
		l.showable = max(l.showable, revision)
		var keeper string
		var id passID
		var count uint32
		if _, err := fmt.Sscanf(name, objectsMark, &keeper, &id.run, &id.name, &count); err == nil && !slices.Contains(c.other.keepers, keeper) {
			l.found[id] = max(l.found[id], count)
		}
	}
}

// Remembered says that the keeper's disk has these marks. What a restore wrote in their ledger may then be shown,
// since it came from backups, and stores that are full take no new one. A later restore learns of it from the marks.
func (c *Core) Remembered(seen Marks) {
	if l := c.backups; c.loaded && len(c.origin.Replaces) > 0 && !l.sealed {
		l.showable = max(l.showable, seen[c.Identity()])
	}
}

// StoredBefore reports whether a keeper of this site had stored a pack or an index of this very ledger before the mirror was loaded.
// That a store has its name would not show that, since a restored ledger uses names again.
func (c *Core) StoredBefore(object frame.Key) bool { return object.N < c.backups.found[passOf(object)] }

// Seal lets nothing more be shown until the next Load. A restore is about to read the backups, and would miss one that is stored later.
func (c *Core) Seal() { c.backups.sealed = true }

// Identity names the ledger that the mirror is of. It changes with a restore, and is empty until the ledger has one.
func (c *Core) Identity() string { return c.marks.identity() }

// BackedUp reports whether what the mirror has of a revision may be shown, or acknowledged. Nothing may before the first backup.
func (c *Core) BackedUp(revision int64) bool {
	return c.backups.showable >= max(min(revision, c.backups.changed), 1)
}

// PassBackedUp reports whether all of a pass's results may be shown.
func (c *Core) PassBackedUp(run uint64, pass string) bool {
	s := c.passStates[passID{run, pass}]
	return s == nil || c.BackedUp(s.newest())
}

// ResultBackedUp reports whether a frame's result may be shown.
// One that came with the load has no revision of its own, and goes by the newest in its pass.
func (c *Core) ResultBackedUp(k frame.Key) bool {
	loaded := c.backups.loaded
	if s := c.passStates[passID{k.Run, k.Pass}]; s != nil {
		loaded = min(loaded, s.newest())
	}
	return c.BackedUp(max(loaded, c.backups.waiting[k]))
}
