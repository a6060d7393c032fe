package rig

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/bits"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/lab/drill/rig/wan"
)

type dialer = func(ctx context.Context, network, address string) (net.Conn, error)

func TestNodeIsDownUntilItsLastFaultIsUndone(t *testing.T) {
	r := start(t, "{at: 1s, do: kill, target: leader}", "{at: 2s, do: kill, target: corbel/control}", "{at: 3s, do: pause, target: corbel}")
	spent := r.Usage()[cluster.Ledger]
	leader, control, pause := r.play(0), r.play(1), r.play(2)
	if !slices.Equal(leader.Hit, []string{testLeader}) || !slices.Contains(control.Hit, "corbel-keeper-0") {
		t.Fatalf("hit %v and %v", leader.Hit, control.Hit)
	}
	r.check(control.Undo())
	if r.machine(testLeader).process != nil {
		t.Error("the leader started with a kill still on it")
	}
	eventually(t, "a keeper that started in a pause stops", func() bool { return state(r.machine("corbel-keeper-0").process.pid) == 'T' })
	r.check(errors.Join(pause.Undo(), leader.Undo()))
	eventually(t, "the leader is back", func() bool { return r.answers(r.Dialer("readout"), testLeader, time.Minute) })
	if now := r.Usage()[cluster.Ledger]; now.CPU < spent.CPU || now.PeakRSS < spent.PeakRSS || spent.PeakRSS == 0 {
		t.Errorf("usage went from %+v to %+v", spent, now)
	}
}

func TestWorkersProgramSharesItsFate(t *testing.T) {
	const worker = "ridgeway-worker-0"
	r := start(t, "{at: 1s, do: pause, target: ridgeway/worker}", "{at: 2s, do: preempt, target: ridgeway, notice: 3s}")
	program := r.program(worker)
	pause := r.play(0)
	eventually(t, "the program stops", func() bool { return state(program) == 'T' })
	r.check(pause.Undo())
	eventually(t, "the program goes on", func() bool { return state(program) == 'S' })

	preempt := r.play(1)
	log, _ := os.ReadFile(r.Cluster.LogPath(worker))
	if !slices.Equal(preempt.Hit, []string{worker}) || state(program) != 0 || !bytes.Contains(log, []byte("noticed")) {
		t.Errorf("hit %v; the program's state is %q; the log:\n%s", preempt.Hit, state(program), log)
	}
}

func TestGrownWorkersCanBeDrawnOnlyWhileTheyAreThere(t *testing.T) {
	r := start(t, "{at: 1s, do: grow, target: ridgeway/worker, count: 2}", "{at: 2s, do: black_hole, target: ridgeway/worker}")
	before := r.play(1)
	r.check(before.Undo())
	grow := r.play(0)
	during := r.play(1)
	if len(before.Hit) != 1 || len(during.Hit) != 3 || len(grow.Hit) != 2 || !r.up(grow.Hit[1]) {
		t.Fatalf("hit %v, grew %v, hit %v", before.Hit, grow.Hit, during.Hit)
	}
	flag := r.machine(grow.Hit[0]).file("black-hole")
	_, err := os.Stat(flag)
	r.check(errors.Join(err, during.Undo(), grow.Undo()))
	if _, err := os.Stat(flag); err == nil || r.up(grow.Hit[1]) {
		t.Error("the faults were not undone")
	}
}

func TestStarvedProcessesShareTheirCoresWithTheirPrograms(t *testing.T) {
	const workers, cores = "corbel/worker", 0.1
	r := start(t, "{at: 1s, do: slow_cpu, target: "+workers+", to: 0.1}", "{at: 2s, do: kill, target: "+workers+", count: 1}")
	slow := r.play(0)
	r.check(r.play(1).Undo()) // one of the two starts during the fault
	var spinners []int
	for _, worker := range slow.Hit {
		r.program(worker)
		r.check(syscall.Kill(r.pid(worker), spin))
		spinners = append(spinners, r.child(worker, "sh"))
	}
	// used is the cores that the programs get in two seconds.
	used := func() (seconds float64) {
		read := func() (total float64) {
			for _, pid := range spinners {
				total += (&process{pid: pid}).measure().CPU.Seconds()
			}
			return total
		}
		began, before := time.Now(), read()
		time.Sleep(2 * time.Second)
		return (read() - before) / time.Since(began).Seconds()
	}
	if got := used(); len(spinners) != 2 || got > 1.4*cores {
		t.Errorf("%d programs used %.2f cores", len(spinners), got)
	}
	r.check(slow.Undo())
	eventually(t, "they get more again", func() bool { return used() > 2*cores })
	r.check(r.Close())
	if _, err := os.Stat(string(r.cpuGroups[r.scenario.Faults[0].Seed])); err == nil {
		t.Error("the cgroup was left behind")
	}
}

func TestASlowLinkCapsEachDirectionInsideALocationUntilItEnds(t *testing.T) {
	const rate = 500_000
	r := start(t, "{at: 1s, do: slow_link, target: corbel/store, count: 1, to: 500kB/s}",
		"{at: 2s, do: slow_link, target: corbel/store, to: 1GB/s}")
	slow := r.play(0)
	// The lower of two caps counts, and outlasts the other.
	r.check(r.play(1).Undo())
	capped, neighbour := r.machine(slow.Hit[0]).host, r.clients["corbel"]
	// send times a second's worth of the cap.
	send := func(from, to *wan.Host) time.Duration {
		var listener net.Listener
		r.check(to.Do(func() (err error) {
			listener, err = net.Listen("tcp", net.JoinHostPort(to.Addr.String(), "0"))
			return err
		}))
		defer listener.Close()
		sender, err := from.Dial(t.Context(), "tcp", listener.Addr().String())
		r.check(err)
		defer sender.Close()
		receiver, err := listener.Accept()
		r.check(err)
		defer receiver.Close()
		began := time.Now()
		go func() { _, _ = sender.Write(make([]byte, rate)) }()
		_, err = io.ReadFull(receiver, make([]byte, rate))
		r.check(err)
		return time.Since(began)
	}
	if out, in := send(capped, neighbour), send(neighbour, capped); min(out, in) < 900*time.Millisecond {
		t.Errorf("a second's worth took %s to leave, and %s to arrive", out, in)
	}
	r.check(slow.Undo())
	eventually(t, "both directions are quick again", func() bool {
		return max(send(capped, neighbour), send(neighbour, capped)) < 500*time.Millisecond
	})
}

func TestSkewsAddUp(t *testing.T) {
	r := start(t, "{at: 1s, do: skew_clock, target: corbel, by: -10m}", "{at: 2s, do: skew_clock, target: corbel/store, by: 1m}")
	first, second := r.play(0), r.play(1)
	for _, step := range []struct {
		want string
		then func() error
	}{{"-9m0s", first.Undo}, {"1m0s", second.Undo}, {"0s", r.Close}} {
		if offset, _ := os.ReadFile(r.machine("corbel-store-0").file("clock")); string(offset) != step.want {
			t.Errorf("the offset is %q, want %s", offset, step.want)
		}
		r.check(step.then())
	}
}

func TestCutsStopWhatTheyShouldAndNoMore(t *testing.T) {
	r := start(t, "{at: 1s, do: cut, target: corbel}", "{at: 2s, do: cut, target: corbel, from: ridgeway}",
		"{at: 3s, do: cut, target: corbel/store}", "{at: 4s, do: cut, target: leader}")
	for fault, ways := range []map[string]bool{
		{"corbel corbel-store-0": true, "readout corbel-store-0": false, "corbel ridgeway-store-0": false, "readout ridgeway-store-0": true},
		{"readout corbel-store-0": true, "ridgeway corbel-store-0": false, "corbel-store-0 ridgeway-store-0": false},
		{"corbel corbel-store-0": false, "corbel-store-1 corbel-store-0": true, "corbel-store-0 corbel-keeper-0": false, "ridgeway corbel-keeper-0": true},
		{"corbel-ledger-0 " + testLeader: false, "corbel-ledger-0 corbel-ledger-2": true},
	} {
		cut := r.play(fault)
		for way, open := range ways {
			from, to, _ := strings.Cut(way, " ")
			host, patience := r.clients[from], 300*time.Millisecond
			if host == nil {
				host = r.machine(from).host
			}
			if open {
				patience = time.Minute
			}
			if r.answers(host.Dial, to, patience) != open {
				t.Errorf("%s: from %s to %s should be open: %v", r.scenario.Faults[fault], from, to, open)
			}
		}
		r.check(cut.Undo())
	}
}

func TestKillKeepsWhatPowerLossAndWipeDoNot(t *testing.T) {
	const store, keeper = "ridgeway-store-0", "ridgeway-keeper-0" // with and without a volume
	r := start(t, "{at: 1s, do: kill, target: ridgeway}", "{at: 2s, do: power_loss, target: ridgeway/store}", "{at: 3s, do: wipe, target: ridgeway}")
	r.check(errors.Join(r.writeSynced(store, "synced", nil), r.writeSynced(keeper, "synced", nil)))
	r.check(os.WriteFile(r.path(store, "unsynced"), []byte("x"), 0o644))
	for fault, want := range [][3]bool{{true, true, true}, {false, true, true}, {false, false, false}} {
		r.play(fault)
		if got := [3]bool{r.has(store, "unsynced"), r.has(store, "synced"), r.has(keeper, "synced")}; got != want {
			t.Errorf("after %s: got %v, want %v", r.scenario.Faults[fault], got, want)
		}
	}
}

func TestRollbackOfWhoeverLeads(t *testing.T) {
	r := start(t, "{at: 1s, do: rollback, target: leader, age: 900ms}")
	r.check(r.writeSynced(testLeader, "older", nil))
	r.Begin()
	m := r.machine(testLeader)
	eventually(t, "the snapshot is taken", func() bool {
		m.mu.Lock()
		defer m.mu.Unlock()
		return len(m.snapshots) > 0
	})
	r.check(r.writeSynced(testLeader, "newer", nil))
	r.check(r.play(0).Undo())
	eventually(t, "the leader is back", func() bool { return r.answers(r.Dialer("corbel"), testLeader, time.Minute) })
	if !r.has(testLeader, "older") || r.has(testLeader, "newer") {
		t.Error("the disk is not as it was")
	}
}

func TestDiskStaysFullOrSlowThroughARestart(t *testing.T) {
	const store = "ridgeway-store-0"
	r := start(t, "{at: 1s, do: fill_disk, target: ridgeway/store}", "{at: 2s, do: slow_disk, target: ridgeway/store, to: 200kB/s}",
		"{at: 3s, do: power_loss, target: ridgeway/store}")
	fill, slow := r.play(0), r.play(1)
	r.check(r.play(2).Undo())
	if err := r.writeSynced(store, "file", make([]byte, 200_000)); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("a write to a full disk got %v", err)
	}
	r.check(fill.Undo())
	began := time.Now()
	r.check(r.writeSynced(store, "file", make([]byte, 200_000)))
	if took := time.Since(began); took < 800*time.Millisecond {
		t.Errorf("a second's worth of writing took %s", took)
	}
	r.check(slow.Undo())
}

func TestCorruptFlipsOneBitInOneCopyOfEachFrame(t *testing.T) {
	r := start(t, "{at: 1s, do: corrupt, target: corbel, count: 3}")
	var segment []byte
	for n := range uint32(8) { // at odd offsets, and across the chunks of a scan
		segment = append(append(segment, "header!"...), testFrames.Content(frame.Key{N: n})...)
	}
	stores := []string{"corbel-store-0", "corbel-store-1", "ridgeway-store-0"}
	for _, store := range stores {
		r.check(r.writeSynced(store, "segment", segment))
	}
	effect := r.play(0)
	var flipped []uint32
	for _, store := range stores {
		stored, err := os.ReadFile(r.path(store, "segment"))
		r.check(err)
		for i := range stored {
			if diff := stored[i] ^ segment[i]; diff != 0 {
				size := len(segment) / 8
				if flipped = append(flipped, uint32(i/size)); bits.OnesCount8(diff) != 1 || i%size < len("header!") || !slices.Contains(effect.Hit, store) {
					t.Errorf("%s: byte %d differs by %08b", store, i, diff)
				}
			}
		}
	}
	var reported []uint32
	for _, key := range effect.Corrupted {
		reported = append(reported, key.N)
	}
	slices.Sort(flipped)
	slices.Sort(reported)
	if !slices.Equal(flipped, reported) || len(slices.Compact(flipped)) != 3 || slices.Contains(effect.Hit, "ridgeway-store-0") {
		t.Errorf("flipped frames %v, reported %v on %v", flipped, reported, effect.Hit)
	}
}

func FuzzScanFindsEveryMarker(f *testing.F) {
	f.Add([]byte("..ab"+strings.Repeat(".", 200)+"abab"), uint8(3))
	f.Fuzz(func(t *testing.T, file []byte, step uint8) {
		frames := Frames{Marker: []byte("ab"), Identify: func([]byte) (frame.Key, bool) { return frame.Key{}, true }}
		found := 0
		frames.scan(bytes.NewReader(file), make([]byte, headSize+1+int(step)), func(_ frame.Key, offset int64) {
			if found++; !bytes.HasPrefix(file[offset:], frames.Marker) {
				t.Errorf("there is no marker at %d", offset)
			}
		})
		if want := bytes.Count(file, frames.Marker); found != want {
			t.Errorf("found %d of %d", found, want)
		}
	})
}
