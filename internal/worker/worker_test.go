package worker

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

const (
	keeper0, keeper1 = "ridgeway-keeper-0", "ridgeway-keeper-1"
	worker0, worker1 = "ridgeway-worker-0", "ridgeway-worker-1"
)

func TestFramesGetResultsPastACorruptASlowAndAFullStore(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2, script(`[ $BUTTERFLY_FRAME != 2 ] || { echo poison >&2; exit 1; }; cat; printf " $BUTTERFLY_PARAM_GAIN"`))
	s.start(keeper0, s.keeper)
	s.start(worker0, Run)
	s.start(worker1, Run)
	s.emit(6)
	for key, r := range s.awaitResults() {
		want := []byte(key.InPass("").String() + " 2")
		switch {
		case r.Closed != 1234 || r.Site != "ridgeway" || !strings.HasPrefix(r.Worker, "ridgeway-worker-"):
			t.Errorf("%+v", r)
		case key.N == 2 && (!r.Failed || r.Error != "exit status 1: poison"):
			t.Errorf("the poison frame's result is %+v", r)
		case key.N != 2 && (r.Failed || r.Sum != r.Key.SumOf(want) || r.Size != int64(len(want))):
			t.Errorf("%+v is not the result of %q", r, want)
		}
	}
}

// gated is a program that notes each start, and finishes only once the gate is open.
func gated(t *testing.T) (spec cluster.Program, starts func() int, open func()) {
	dir := t.TempDir()
	spec = script("cd " + dir + "; echo >>starts; until [ -e gate ]; do sleep 0.02; done; cat")
	starts = func() int {
		noted, _ := os.ReadFile(filepath.Join(dir, "starts"))
		return len(noted)
	}
	return spec, starts, func() { os.WriteFile(filepath.Join(dir, "gate"), nil, 0o600) }
}

func TestAWorkerCarriesItsLeaseToAnotherKeeper(t *testing.T) {
	t.Parallel()
	spec, starts, open := gated(t)
	s := newSite(t, 2, 1, spec)
	kill := s.start(keeper0, s.keeper)
	s.start(worker0, Run)
	s.emit(1)
	eventually(t, "the program starts", func() bool { return starts() == 1 })
	kill()
	open() // so the output is finished while there is no keeper at all
	s.start(keeper1, s.keeper)
	if s.awaitResults(); starts() != 1 {
		t.Errorf("the frame was processed %d times", starts())
	}
}

func TestAStoppedWorkerHandsItsLeaseBack(t *testing.T) {
	t.Parallel()
	spec, starts, open := gated(t)
	s := newSite(t, 1, 2, spec)
	s.start(keeper0, s.keeper)
	stop := s.start(worker0, Run)
	s.emit(1)
	eventually(t, "the program starts", func() bool { return starts() == 1 })
	stop()
	key := raw.At(0).InPass(frame.Prompt)
	if attempts, _ := s.dispatcher(keeper0).Attempts(key); len(attempts) == 0 || attempts[len(attempts)-1].State != "returned" {
		t.Errorf("once the worker has stopped, its keeper says %+v", attempts)
	}
	open()
	s.start(worker1, Run)
	if r := s.awaitResults()[key]; r.Failed || r.Worker != worker1 {
		t.Errorf("%+v", r)
	}
}

func TestWorkersSpreadToAKeeperThatComesLate(t *testing.T) {
	t.Parallel()
	s := newSite(t, 2, 1, script("cat"))
	s.start(keeper0, s.keeper)
	for range 6 {
		s.start(worker0, Run) // as the tasks of one batch job would, with one certificate
	}
	eventually(t, "all are at the first keeper", func() bool { return s.dispatcher(keeper0).Workers().Workers == 6 })
	s.start(keeper1, s.keeper)
	eventually(t, "half are at each", func() bool {
		return s.dispatcher(keeper0).Workers().Slots == 3 && s.dispatcher(keeper1).Workers().Slots == 3
	})
}

func TestAWorkersWordCommitsNothingByItself(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1, script("cat"))
	s.start(keeper0, s.keeper)
	s.emit(1)
	var seq uint64
	poll := func(name string, secret byte, reports ...work.Report) (protocol.PollAnswer, error) {
		seq++
		return protocol.Poll.Call(t.Context(), s.node(name).Client, s.config.Node(keeper0), protocol.PollRequest{
			Secret: [16]byte{secret}, Heartbeat: work.Heartbeat{Seq: seq, Slots: 1, Programs: map[string]string{frame.Prompt: "v1"}, Reports: reports},
		})
	}
	var lease work.Lease
	takeLease := func() {
		last := lease
		eventually(t, "a lease is granted", func() bool {
			answer, _ := poll(worker0, 1)
			for _, job := range answer.Start {
				lease = job.Lease
			}
			return lease.Attempt != last.Attempt
		})
	}
	takeLease()
	finished := func(output, store string) work.Report {
		return work.Report{Lease: lease, State: work.Finished, ProgramID: "v1", Store: store, Sum: lease.Key.SumOf([]byte(output))}
	}
	s.locked(func() { s.outputs[lease.Key.SumOf([]byte("stored"))] = []byte("stored") })

	if answer, err := poll(worker0, 2, finished("stored", "ridgeway-store-2")); err != nil || fmt.Sprint(answer.Drop) != "["+lease.Attempt+"]" {
		t.Errorf("another process with the same certificate got %+v, %v", answer, err)
	}
	if _, err := poll("corbel-worker-0", 1, finished("stored", "ridgeway-store-2")); wire.Status(err) != http.StatusForbidden {
		t.Errorf("a worker of the other site got %v", err)
	}
	answer, err := poll(worker0, 1, finished("stored", keeper0))
	if err != nil || fmt.Sprint(answer.Drop) != "["+lease.Attempt+"]" {
		t.Errorf("an output at a keeper got %+v, %v", answer, err)
	}
	takeLease()
	if _, err := poll(worker0, 1, finished("never stored", "ridgeway-store-2")); err != nil {
		t.Fatal(err)
	}
	time.Sleep(time.Second) // for a wrong commit to show
	s.start(worker0, Run)
	if r := s.awaitResults()[lease.Key]; r.Sum != r.Key.SumOf([]byte(lease.Key.InPass("").String())) {
		t.Errorf("%+v was committed", r)
	}
}
