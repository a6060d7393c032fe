package ledger

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/datadir"
)

// Each story is played on nine members under load. Afterwards all must be back, with every acknowledged write.
var stories = map[string]func(b *bench){
	"each location restarts in turn": func(b *bench) {
		for _, location := range []string{ridgeway, readout, corbel} {
			b.kill(b.at(location)...)
			b.write(20)
			b.start(b.at(location)...)
			b.ready(b.at(location)...)
		}
	},
	"a site is wiped under a leader that remembers its acknowledgements": func(b *bench) {
		b.leader()
		b.kill(b.at(corbel)...)
		b.wipe(b.at(corbel)...)
		b.start(b.at(corbel)...)
	},
	"a site is rolled back under the same leader": func(b *bench) {
		b.leader()
		b.kill(b.at(corbel)...)
		rollBack := b.backUp(b.at(corbel)...)
		b.start(b.at(corbel)...)
		b.verify()
		b.kill(b.at(corbel)...)
		rollBack()
		b.start(b.at(corbel)...)
	},
	"a site is dark and the leader is wiped": func(b *bench) {
		leader := b.leader()
		b.signal(syscall.SIGSTOP, b.at(ridgeway)...)
		b.kill(leader)
		b.wipe(leader)
		b.write(20)
		b.start(leader)
		b.ready(leader)
		b.kill("corbel-ledger-0") // the majority now needs the wiped member
		b.write(20)
		b.start("corbel-ledger-0")
		b.signal(syscall.SIGCONT, b.at(ridgeway)...)
	},
	"both sites restart at once": func(b *bench) {
		b.kill(b.at(ridgeway, corbel)...)
		b.start(b.at(ridgeway, corbel)...)
	},
	"a cold start with a member missing": func(b *bench) {
		all := b.at("")
		b.kill(all...)
		b.start(all[1:]...)
		b.write(20)
		b.start(all[0])
	},
	"a cold start with a site wiped": func(b *bench) {
		b.kill(b.at("")...)
		b.wipe(b.at(ridgeway)...)
		b.start(b.at("")...)
	},
	"members return with damaged files": func(b *bench) {
		names := b.at(corbel)
		b.kill(names...)
		wals, _ := filepath.Glob(filepath.Join(datadir.ToWALDir(b.data(names[0])), "*.wal"))
		b.scribble(wals[0], 1000, 2000)
		b.scribble(datadir.ToBackendFileName(b.data(names[1])), 8192, 1<<20)
		b.scribble(datadir.ToBackendFileName(b.data(names[2])), 0, 8192)
		b.start(names...)
		b.ready(names...)
		b.each(names, func(name string) error {
			_, err := os.Stat(b.data(name) + ".damaged")
			return err
		})
	},
}

func (b *bench) scribble(path string, from, to int) {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	check(b.t, err)
	defer file.Close()
	_, err = file.WriteAt(bytes.Repeat([]byte{0x5a}, to-from), int64(from))
	check(b.t, err)
}

func TestFaultsLoseNoWrite(t *testing.T) {
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, "guarded", 3)
			b.ready(b.at("")...)
			stop := b.load()
			defer stop()
			b.write(100)
			story(b)
			b.write(20)
			b.verify()
			if !strings.Contains(name, "damaged") {
				b.expectNoDamage()
			}
		})
	}
}

// Beyond the entries that a leader keeps, a wiped member needs its whole database.
func TestWipedMemberIsRefilledFromASnapshot(t *testing.T) {
	const victim = "corbel-ledger-0"
	b := newBench(t, "guarded", 1)
	b.leader()
	b.until("the largest transaction", func(context.Context) bool {
		var puts []clientv3.Op
		for i := range maxTxnOps {
			puts = append(puts, clientv3.OpPut(fmt.Sprint("big/", i), strings.Repeat("x", maxRequest/maxTxnOps-50)))
		}
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		_, err := b.client.Txn(ctx).Then(puts...).Commit()
		return err == nil
	})
	var wg sync.WaitGroup
	for range 100 {
		wg.Go(func() {
			for done := 0; done < 2*catchUpEntries/100 && t.Context().Err() == nil; {
				if b.put(t.Context()) {
					done++
				}
			}
		})
	}
	wg.Wait()
	b.kill(victim)
	b.wipe(victim)
	b.start(victim)
	b.verify()
	b.until("a later write to reach its database", func(ctx context.Context) bool {
		_, _ = b.client.Put(ctx, "after the snapshot", "")
		db, _ := os.ReadFile(datadir.ToBackendFileName(b.data(victim)))
		return bytes.Contains(db, []byte("after the snapshot"))
	})
	b.kill(b.at("")...) // what it was given, and what it wrote since, must also survive a restart
	b.start(b.at("")...)
	b.verify()
	b.expectNoDamage()
}

// etcd's database has no checksums, so a flipped bit in a value would be served for ever.
func TestRottenValueIsOutvoted(t *testing.T) {
	const victim, value = "ridgeway-ledger-0", "a value that is easy to find"
	b := newBench(t, "guarded", 1)
	b.until("a commit", func(ctx context.Context) bool { _, err := b.client.Put(ctx, "v", value); return err == nil })
	b.verify()
	path := datadir.ToBackendFileName(b.data(victim))
	b.until("the value to leave the log", func(context.Context) bool {
		db, _ := os.ReadFile(path)
		return bytes.Contains(db, []byte(value))
	})
	b.kill(victim)
	db, err := os.ReadFile(path)
	check(t, err)
	check(t, os.WriteFile(path, bytes.ReplaceAll(db, []byte(value), []byte(strings.ToUpper(value))), 0o600))
	b.start(victim)
	b.verify()
	b.heals(b.direct("corbel-keeper-0", victim), value)
}

func (b *bench) heals(client *clientv3.Client, value string) {
	b.until("the member to heal", func(ctx context.Context) bool {
		answer, err := client.Get(ctx, "v")
		if err != nil {
			return false
		}
		_, _ = client.Compact(ctx, answer.Header.Revision) // as happens every minute
		return string(answer.Kvs[0].Value) == value
	})
	b.verify()
}

// No checksum is read while a member runs.
func TestAValueThatRotsUnderARunningMemberIsNeverServed(t *testing.T) {
	const victim, value = "ridgeway-ledger-0", "a value that is easy to find"
	b, client := benchWithValue(t, victim, value)
	b.until("the member to find the rot", func(ctx context.Context) bool {
		if _, err := os.Stat(b.data(victim) + ".damaged"); err == nil {
			return true
		}
		b.rot(victim, value, false)
		b.put(ctx) // or it would go on reading what it has in memory
		if answer, err := client.Get(ctx, "v"); err == nil && string(answer.Kvs[0].Value) != value {
			t.Fatalf("the member served %q", answer.Kvs[0].Value)
		}
		return false
	})
	b.heals(client, value)
}

// A value that went wrong before it got its checksum looks sound. Only the others can tell.
func TestAWrongValueWithARightChecksumIsOutvoted(t *testing.T) {
	const victim, value = "ridgeway-ledger-0", "a value that is easy to find"
	b, client := benchWithValue(t, victim, value)
	b.until("the value to go wrong", func(ctx context.Context) bool {
		b.rot(victim, value, true)
		b.put(ctx)
		answer, err := client.Get(ctx, "v")
		return err == nil && string(answer.Kvs[0].Value) != value
	})
	b.heals(client, value)
}

// benchWithValue has committed a value, and gives a client of one member alone.
func benchWithValue(t *testing.T, member, value string) (*bench, *clientv3.Client) {
	b := newBench(t, "guarded", 1)
	b.verify()
	b.until("a commit", func(ctx context.Context) bool { _, err := b.client.Put(ctx, "v", value); return err == nil })
	return b, b.direct("corbel-keeper-0", member)
}

// rot changes a value in a running member's database, wherever it is.
func (b *bench) rot(member, value string, withChecksum bool) {
	b.signal(syscall.SIGSTOP, member)
	defer b.signal(syscall.SIGCONT, member)
	file, err := os.OpenFile(datadir.ToBackendFileName(b.data(member)), os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return // it has just been set aside
	}
	check(b.t, err)
	defer file.Close()
	db := readStill(b.t, file.Name())
	_ = readPages(db, func(_, revision, sound []byte) { // the caller tries again
		rotten := bytes.ReplaceAll(sound, []byte(value), []byte(strings.ToUpper(value)))
		if bytes.Equal(rotten, sound) {
			return
		}
		if body := len(rotten) - checksumSize; withChecksum {
			copy(rotten[body:], checksum(revision, rotten[:body]))
		}
		for at := range len(db) {
			if bytes.HasPrefix(db[at:], sound) {
				_, err := file.WriteAt(rotten, int64(at))
				check(b.t, err)
			}
		}
	})
}

// A paused member keeps its connections open, so only the router can notice.
func TestClientLeavesPausedMembers(t *testing.T) {
	b := newBench(t, "guarded", 1)
	b.verify()
	b.leader()
	var lease clientv3.LeaseID
	b.until("a lease", func(ctx context.Context) bool {
		granted, err := b.client.Grant(ctx, 20)
		if err == nil {
			lease = granted.ID
		}
		return err == nil
	})
	renewals, err := b.client.KeepAlive(t.Context(), lease)
	check(t, err)
	<-renewals
	watch := b.client.Watch(t.Context(), "k/", clientv3.WithPrefix(), clientv3.WithRev(1))

	b.signal(syscall.SIGSTOP, b.at(corbel)...)
	defer b.signal(syscall.SIGCONT, b.at(corbel)...)
	b.write(10)
	for range 4 { // together longer than the lease
		if <-renewals == nil {
			t.Fatal("the lease lapsed")
		}
	}
	seen := map[string]bool{}
	b.until("the watch to show every write", func(ctx context.Context) bool {
		select {
		case answer := <-watch:
			for _, event := range answer.Events {
				if seen[string(event.Kv.Key)] {
					t.Errorf("the watch showed %s twice", event.Kv.Key)
				}
				seen[string(event.Kv.Key)] = true
			}
		case <-ctx.Done():
		}
		for key := range b.acked {
			if !seen[key] {
				return false
			}
		}
		return true
	})
}

func TestPortsAdmitOnlyTheirRoles(t *testing.T) {
	b := newBench(t, "guarded", 1)
	member := b.Config.Node("corbel-ledger-0")
	b.ready(member.Name)
	for name, want := range map[string][2]bool{
		"ridgeway-ledger-0": {true, true},
		"corbel-keeper-0":   {true, false},
		"corbel-store-0":    {false, false},
		"corbel-worker-0":   {false, false},
		"readout-buffer-0":  {false, false},
		"":                  {false, false},
	} {
		config := &tls.Config{InsecureSkipVerify: true}
		if name != "" {
			config = b.node(name).Identity.ClientTLS(member)
		}
		if got := [2]bool{answers(member.EtcdClient, config), answers(member.EtcdPeer, config)}; got != want {
			t.Errorf("%q gets into the client and peer ports: %v, want %v", name, got, want)
		}
	}
}

// answers reports whether a port says anything after the handshake, which is when TLS 1.3 refuses a client.
func answers(addr string, config *tls.Config) bool {
	conn, err := tls.Dial("tcp", addr, config)
	if err != nil {
		return false
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(patience))
	_, _ = conn.Write([]byte("GET / HTTP/1.0\r\n\r\n"))
	_, err = conn.Read(make([]byte, 1))
	return err == nil
}
