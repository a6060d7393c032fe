package ledger

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/bbolt"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
)

var rounds = flag.Int("rounds", 3, "how often members are damaged or killed, and in thousands how often a database is")

// spoil damages a file's bytes, mostly by one bit of a byte that is in use.
func spoil(random *rand.Rand, file []byte) []byte {
	file = bytes.Clone(file)
	used := len(bytes.TrimRight(file, "\x00"))
	if used == 0 {
		return file
	}
	at := random.IntN(used)
	switch random.IntN(10) {
	case 0:
		return file[:at]
	case 1:
		clear(file[at&^511 : min(at&^511+512, used)])
	case 2:
		copy(file[at&^4095:min(at&^4095+4096, used)], file[random.IntN(used)&^4095:])
	case 3, 4, 5: // a page's offsets and sizes
		file[min(at&^4095+random.IntN(128), used-1)] ^= 1 << random.IntN(8)
	default:
		for file[at] == 0 {
			at++
		}
		file[at] ^= 1 << random.IntN(8)
	}
	return file
}

// churn has the database written in every way that etcd has, until stopped.
func (b *bench) churn() (stop func()) {
	ctx, cancel := context.WithCancel(b.t.Context())
	stopLoad, done := b.load(), make(chan struct{})
	go func() {
		defer close(done)
		for i := 0; clock.Sleep(ctx, 20*time.Millisecond); i++ {
			lease, err := b.client.Grant(ctx, 3)
			if err != nil {
				continue
			}
			_, _ = b.client.Put(ctx, fmt.Sprint("churn/", i%7), strings.Repeat("x", i%5*1500), clientv3.WithLease(lease.ID))
			if i%10 == 0 {
				_, _ = b.client.Compact(ctx, lease.Revision)
			}
		}
	}()
	return func() {
		cancel()
		stopLoad()
		<-done
	}
}

func (b *bench) expectNoDamage() {
	b.t.Helper()
	for _, name := range b.at("") {
		if _, err := os.Stat(b.data(name) + ".damaged"); err == nil {
			b.t.Errorf("%s has set sound data aside", name)
		}
	}
}

// bbolt's check reports such keys from a goroutine that goes on reading, after the file has been unmapped.
func TestKeysOutOfOrderCrashNoMember(t *testing.T) {
	b := newBench(t, "guarded", 3)
	b.ready(b.at("")...)
	var puts []clientv3.Op
	for i := range maxTxnOps {
		puts = append(puts, clientv3.OpPut(fmt.Sprint("many/", i), ""))
	}
	var revisions []int64
	b.until("enough for it to read", func(ctx context.Context) bool {
		if answer, err := b.client.Txn(ctx).Then(puts...).Commit(); err == nil {
			revisions = append(revisions, answer.Header.Revision)
		}
		return len(revisions) == 4
	})
	key := func(main, sub int64) []byte {
		return mvcc.RevToBytes(mvcc.Revision{Main: main, Sub: sub}, mvcc.NewRevBytes())
	}
	names := b.at(corbel)
	b.each(names, func(name string) error {
		path := datadir.ToBackendFileName(b.data(name))
		b.until("a commit of the database", func(context.Context) bool { return bytes.Contains(readStill(t, path), key(revisions[3], 0)) })
		b.kill(name)
		return os.WriteFile(path, bytes.ReplaceAll(readStill(t, path), key(revisions[0], 10), key(revisions[0], 12)), 0o600)
	})
	b.start(names...)
	b.verify()
}

func TestMembersWithDamagedFilesComeBackRight(t *testing.T) {
	b, random := newBench(t, "guarded", 3), rand.New(rand.NewPCG(1, 2))
	b.ready(b.at("")...)
	defer b.churn()()
	for range *rounds {
		b.write(20)
		names := b.at([]string{ridgeway, readout, corbel}[random.IntN(3)])
		b.kill(names...)
		b.each(names, func(name string) error {
			only := []string{"", "db", ".wal"}[random.IntN(3)]
			return filepath.WalkDir(b.data(name), func(path string, entry fs.DirEntry, err error) error {
				if err != nil || entry.IsDir() || !strings.HasSuffix(path, only) {
					return err
				}
				file, err := os.ReadFile(path)
				check(t, err)
				return os.WriteFile(path, spoil(random, file), 0o600)
			})
		})
		b.start(names...)
		b.verify()
	}
}

// If a checksum could be wrong, a power cut would empty every member at once.
func TestNoMomentOfDeathLooksLikeDamage(t *testing.T) {
	b := newBench(t, "guarded", 1)
	b.ready(b.at("")...)
	defer b.churn()()
	for range *rounds {
		b.ready(b.at(corbel)...)
		for range 20 {
			b.write(1)
			time.Sleep(rand.N(50 * time.Millisecond))
			b.signal(syscall.SIGSTOP, b.at(corbel)...)
			path := datadir.ToBackendFileName(b.data(b.at(corbel)[0]))
			file := readStill(t, path)
			if check(t, checkDatabase(file)); len(checksumOf(t, file)) < dbChecksumSize {
				t.Error("a member that serves has a database with no whole checksum")
			}
			b.signal(syscall.SIGCONT, b.at(corbel)...)
		}
		b.kill(b.at("")...)
		b.start(b.at("")...)
		time.Sleep(rand.N(300 * time.Millisecond))
		b.kill(b.at("")...)
		b.start(b.at("")...)
	}
	b.verify()
	b.expectNoDamage()
}

func checksumOf(t *testing.T, file []byte) (dbChecksum []byte) {
	check(t, readPages(file, func(bucket, key, value []byte) {
		if isDBChecksum(bucket, key) {
			dbChecksum = value
		}
	}))
	return dbChecksum
}

// readStill reads the file of a process that has been told to stop, once it has.
func readStill(t *testing.T, path string) (file []byte) {
	for {
		again, err := os.ReadFile(path)
		if check(t, err); bytes.Equal(file, again) {
			return file
		}
		file = again
	}
}

// Whatever passes the check, bbolt must find sound, and holding what it did.
func TestDamageToADatabaseIsFoundOrHarmless(t *testing.T) {
	b, random := newBench(t, "guarded", 1), rand.New(rand.NewPCG(3, 4))
	stop := b.churn()
	b.write(200)
	stop()
	b.verify()
	b.kill(b.at("")...)
	path := filepath.Join(t.TempDir(), "db")
	file := readStill(t, datadir.ToBackendFileName(b.data(b.at(corbel)[0])))
	file = file[:native.Uint64(newestMeta(file)[40:])*uint64(os.Getpagesize())]
	sound := contents(t, path, file)
	check(t, removeChecksum(path))
	check(t, checkDatabase(readStill(t, path))) // as after a death in the first moments

	// The list of buckets is one page among many, and the checksum goes with it.
	for count := range uint16(len(schema.AllBuckets)) {
		short := bytes.Clone(file)
		native.PutUint16(short[int(native.Uint64(newestMeta(file)[16:]))*os.Getpagesize()+10:], count)
		if checkDatabase(short) == nil && len(contents(t, path, short)) > 0 {
			t.Errorf("only %d buckets are left, and it passes", count)
		}
	}

	// Chance seldom hits the small entries, such as the voters. A key and its value lie end to end.
	for name, value := range sound {
		_, key, _ := strings.Cut(name, "/")
		spoiled := []byte(key + value)
		spoiled[len(spoiled)-1] ^= 1
		if checkDatabase(bytes.ReplaceAll(file, []byte(key+value), spoiled)) == nil {
			t.Errorf("damage to %q was not found", name)
		}
	}
	if checkDatabase(bytes.ReplaceAll(file, dbChecksumKey, []byte("butterfly-checksun"))) == nil {
		t.Error("a checksum with a damaged name passes for no checksum")
	}

	found := 0
	for i := range 1000 * *rounds {
		spoiled := spoil(random, file)
		if checkDatabase(spoiled) != nil {
			found++
			continue
		}
		if got := contents(t, path, spoiled); !maps.Equal(got, sound) {
			left := len(got)
			maps.DeleteFunc(got, func(key, value string) bool { return sound[key] == value })
			t.Errorf("damage %d was not found: %d entries of %d are left, and these are new: %.80q", i, left, len(sound), got)
		}
	}
	t.Logf("%d of %d were found, in %d bytes", found, 1000**rounds, len(file))
}

// contents is what bbolt makes of a file.
func contents(t *testing.T, path string, file []byte) map[string]string {
	check(t, os.WriteFile(path, file, 0o600))
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{NoFreelistSync: true})
	check(t, err)
	defer db.Close()
	entries := map[string]string{}
	check(t, db.View(func(tx *bbolt.Tx) error {
		for problem := range tx.Check() {
			t.Error(problem)
		}
		return tx.ForEach(func(bucket []byte, b *bbolt.Bucket) error {
			return b.ForEach(func(key, value []byte) error {
				if name := string(bucket) + "/" + string(key); name != "meta/butterfly-checksum" && name != "meta/confState" {
					entries[name] = string(value)
				}
				return nil
			})
		})
	}))
	return entries
}

// The log's checksums leave out the type of a record.
func TestALogWithAVoteForAnEntryIsRefused(t *testing.T) {
	for term, sound := range map[uint64]bool{7: true, 0: false, 0x8e9e05c52164694d: false} {
		storage := raft.NewMemoryStorage()
		check(t, storage.Append([]*raftpb.Entry{{Index: new(uint64(1)), Term: new(uint64(5))}, {Index: new(uint64(2)), Term: &term}}))
		if _, _, err := stored(storage); (err == nil) != sound {
			t.Errorf("with a last term of %d: %v", term, err)
		}
	}
}
