package e2e

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"hash/adler32"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

const rogueName = "ridgeway-worker-0"

// A rogue is a process that has a worker's secrets, and does with them what it likes.
type rogue struct {
	*node.Node
	t       *testing.T
	request protocol.PollRequest
}

// rogue gives a process for each number.
func (u user) rogue(process byte) *rogue {
	n := must(node.New(node.System, u.Config, rogueName, slog.New(slog.DiscardHandler)))
	u.t.Cleanup(n.Client.Close)
	return &rogue{Node: n, t: u.t, request: protocol.PollRequest{Secret: [16]byte{process}}}
}

func (r *rogue) poll(slots int, reports ...work.Report) (protocol.PollAnswer, error) {
	r.request.Heartbeat = work.Heartbeat{Seq: r.request.Heartbeat.Seq + 1, Slots: slots, Programs: map[string]string{client.Prompt: "forged"}, Reports: reports}
	return protocol.Poll.Call(r.t.Context(), r.Client, r.Config.Node("ridgeway-keeper-0"), r.request)
}

func (r *rogue) awaitLease() (job protocol.Job) {
	until(r.t, func() error {
		answer, err := r.poll(1)
		if len(answer.Start) == 0 {
			return fmt.Errorf("no lease yet: %v", err)
		}
		job = answer.Start[0]
		return nil
	})
	return job
}

func outputOf(key frame.Key, data []byte) frame.Copy {
	return frame.Copy{Key: key, Sum: key.SumOf(data), Size: int64(len(data)), Mark: frame.Pending}
}

func finished(job protocol.Job, output frame.Copy, store string) work.Report {
	return work.Report{Lease: job.Lease, State: work.Finished, ProgramID: "forged", Store: store, Sum: output.Sum, Size: output.Size}
}

func wantStatus(t *testing.T, want int, what string, err error) {
	t.Helper()
	if wire.Status(err) != want {
		t.Errorf("%s should get %d, but got: %v", what, want, err)
	}
}

func TestAWorkerWithoutALeaseCanDoNothing(t *testing.T) {
	u := newUser(t, leanShape())
	u.expect(0, "run start 1")
	u.send(1, "s000", 0, 1)
	u.expect(0, "run end 1 --frames 1")
	u.outsider().serves("runs/1/streams/s000/frames/0?local=true", []byte(u.expect(0, "get 1 s000 0")))
	r, junk := u.rogue(1), noise(1000)
	for _, store := range u.Config.Select("", cluster.Store) {
		_, _, err := protocol.Get(t.Context(), r.Client, store, frame.Key{Run: 1, Stream: "s000"}, frame.Sum{}, 0)
		wantStatus(t, http.StatusForbidden, "a read at "+store.Name, err)
		err = protocol.Put(t.Context(), r.Client, store, outputOf(frame.Key{Run: 2, Pass: "invented", Stream: "s000"}, junk), bytes.NewReader(junk))
		wantStatus(t, http.StatusForbidden, "junk for "+store.Name, err)
		_, _, err = protocol.GetInput(t.Context(), r.Client, store, "", frame.Key{Run: 1, Stream: "s000"}, frame.Sum{})
		wantStatus(t, http.StatusForbidden, "a read with no permit at "+store.Name, err)
	}

	// Nor does a worker that has been taken out of the cluster file get a lease.
	must(0, u.Kill("ridgeway-keeper-0"))
	(&shift{user: u}).edit(func(c *cluster.Config) { c.Node(rogueName).Name = "another" })
	must(0, u.StartNode("ridgeway-keeper-0"))
	var err error
	until(t, func() error {
		if _, err = r.poll(1); err != nil && !strings.Contains(err.Error(), "bad certificate") {
			return err
		}
		return nil
	})
	if err == nil {
		t.Error("a poll was answered")
	}
}

func TestProcessesThatShareACertificateShareItsSlots(t *testing.T) {
	u := newUser(t, leanShape())
	u.each("", cluster.Worker, u.Kill)
	u.expect(0, "run start 1")
	u.send(1, "s000", 0, 20)
	rogues, held := []*rogue{u.rogue(1), u.rogue(2), u.rogue(3)}, map[*rogue][]work.Report{}
	leases, rounds := 0, 0
	until(t, func() error {
		for _, r := range rogues {
			answer, _ := r.poll(65536, held[r]...)
			for _, job := range answer.Start {
				held[r] = append(held[r], work.Report{Lease: job.Lease, State: work.Running})
				leases++
			}
		}
		if leases > 0 {
			rounds++
		}
		if rounds < 10 {
			return fmt.Errorf("%d leases after %d rounds", leases, rounds)
		}
		return nil
	})
	if granted := u.Config.Node(rogueName).Slots; leases != granted {
		t.Errorf("the cluster file grants %d slots, and its processes hold %d leases", granted, leases)
	}
}

func TestALeaseAllowsItsInputAndOneOutput(t *testing.T) {
	shape := leanShape()
	shape.Programs[client.Prompt] = cluster.Program{Command: []string{"cat"}, MaxOutput: 1000}
	u := newUser(t, shape)
	u.each("", cluster.Worker, u.Kill)
	u.expect(0, "run start 1")
	frames := u.send(1, "s000", 0, 2)
	r, store := u.rogue(1), u.Config.Node("ridgeway-store-0")
	job := r.awaitLease()
	key, other := job.Lease.Key, job.Lease.Key
	other.N = 1 - key.N
	running := work.Report{Lease: job.Lease, State: work.Running}
	must(r.poll(1, running))
	get := func(at *cluster.Node, key frame.Key) error {
		_, body, err := protocol.GetInput(t.Context(), r.Client, at, job.Permit, key, frame.Sum{})
		if err != nil {
			return err
		}
		defer body.Close()
		if !bytes.Equal(must(io.ReadAll(body)), frames[key.N*frameSize:][:frameSize]) {
			t.Errorf("%s has other bytes", key)
		}
		return nil
	}
	put := func(at *cluster.Node, key frame.Key, data []byte) error {
		return protocol.PutOutput(t.Context(), r.Client, at, job.Permit, outputOf(key, data), bytes.NewReader(data))
	}

	far, output := u.Config.Node("corbel-store-0"), noise(1000)
	wantStatus(t, http.StatusForbidden, "another frame", get(store, other.InPass("")))
	wantStatus(t, http.StatusForbidden, "an output", get(store, key))
	wantStatus(t, http.StatusForbidden, "its input at the other site", get(far, key.InPass("")))
	wantStatus(t, http.StatusForbidden, "another frame's output", put(store, other, output))
	wantStatus(t, http.StatusForbidden, "another pass's output", put(store, key.InPass("other"), output))
	wantStatus(t, http.StatusForbidden, "a raw frame", put(store, key.InPass(""), output))
	wantStatus(t, http.StatusForbidden, "its output at the other site", put(far, key, output))
	wantStatus(t, http.StatusRequestEntityTooLarge, "too large an output", put(store, key, noise(1001)))
	must(0, get(store, key.InPass("")))
	must(0, put(store, key, output))
	must(0, put(store, key, output)) // as after a lost answer
	wantStatus(t, http.StatusConflict, "a second output", put(store, key, noise(10)))
	checkSmallOutputs(u, r, job, output)

	// A permit is renewed for as long as the lease is held, and for nobody else.
	thief := u.rogue(2)
	r.request.Renew, thief.request.Renew = []string{job.Lease.Attempt}, []string{job.Lease.Attempt}
	if answer := must(thief.poll(0, running)); len(answer.Permits) > 0 {
		t.Error("another process got the lease's permit")
	}
	job.Permit = must(r.poll(1, running)).Permits[job.Lease.Attempt]
	must(0, get(store, key.InPass("")))
	must(r.poll(0, finished(job, outputOf(key, output), store.Name)))
	u.outsider().serves(key.String(), output)
	if answer := must(r.poll(0, running)); len(answer.Permits) > 0 {
		t.Error("a lease that has ended got a permit")
	}
}

// twins are two inputs with one XXH3-128. Every other word is from XXH3's published
// secret, which makes its products zero, and then the two flipped bits cancel.
func twins() (one, other []byte) {
	one = must(hex.DecodeString("b8fe6c3923a44bbe0000000000000000cb79e64eccc0e5780000000000000000" +
		"b8084674f743248e0000000000000000ded46de9839097db0000000000000000"))
	other = bytes.Clone(one)
	other[15], other[31] = 0x80, 0x80
	return one, other
}

func TestAWorkerChoosesNoChecksumOrTimeThatOthersSee(t *testing.T) {
	honest, forged := twins()
	if frame.SumOf(honest) != frame.SumOf(forged) {
		t.Fatal("the twins do not collide")
	}
	u := newUser(t, leanShape())
	u.each("", cluster.Worker, u.Kill)
	u.expect(0, "run start 1")
	o, r, store := u.outsider(), u.rogue(1), u.Config.Node("ridgeway-store-0")
	o.offer(frame.Key{Run: 1, Stream: "s000"}, "", honest, http.StatusCreated) // the frame is also its true output
	put := func(job protocol.Job, described frame.Copy, data []byte) error {
		return protocol.PutOutput(t.Context(), r.Client, store, job.Permit, described, bytes.NewReader(data))
	}

	// It stores other bytes under the true output's checksum, and hands the lease back.
	job := r.awaitLease()
	wantStatus(t, http.StatusBadRequest, "a twin of the true output", put(job, outputOf(job.Lease.Key, honest), forged))
	must(r.poll(0))

	// The next attempt stores the true bytes, and lies about the rest.
	job = r.awaitLease()
	lie := outputOf(job.Lease.Key, honest)
	lie.Adler, lie.Closed = 1, 1<<62
	must(0, put(job, lie, honest))
	lie.Size = 1
	must(r.poll(0, finished(job, lie, store.Name)))
	o.serves(job.Lease.Key.String(), honest)
	_, listed := o.ask(http.MethodGet, o.keepers()[0]+"/v1/runs/1/passes/prompt/results", nil)
	result := decode[client.Result](t, string(listed))[0]
	_, listed = o.ask(http.MethodGet, o.keepers()[0]+"/v1/runs/1/streams/s000/frames", nil)
	input := decode[client.Frame](t, string(listed))[0]
	if !result.Closed.Equal(input.Closed) || result.Adler32 != frame.FormatAdler(adler32.Checksum(honest)) {
		t.Errorf("the frame is %+v, and its result %+v", input, result)
	}
	keeper := must(node.New(node.System, u.Config, "ridgeway-keeper-0", slog.New(slog.DiscardHandler)))
	defer keeper.Client.Close()
	output := must(protocol.List.Call(t.Context(), keeper.Client, store, protocol.Selection{Series: lie.Key.Series(), Frames: frame.SetOf(0)}))[0]
	if output.Closed > result.Committed.UnixMilli() {
		t.Errorf("the store dates the output %d, which is after its commit", output.Closed)
	}
}

// The restarted store has never heard of the keeper that gave the permit.
func TestRunningWorkOutlivesItsKeeperAndItsStore(t *testing.T) {
	shape, dir := leanShape(), t.TempDir()
	shape.Sites[1].Workers = 0
	const line = "cd $0; echo >>starts; until [ -e gate ]; do sleep 0.05; done; cat"
	shape.Programs[client.Prompt] = cluster.Program{Command: []string{"sh", "-c", line, dir}}
	u := newUser(t, shape)
	u.expect(0, "run start 1")
	data := u.send(1, "s000", 0, 1)
	until(t, func() error { _, err := os.Stat(filepath.Join(dir, "starts")); return err })
	restarted := []string{"ridgeway-keeper-0", "ridgeway-store-0"}
	for _, name := range restarted {
		must(0, u.Kill(name))
	}
	(&shift{user: u}).start(u.Config.Node(restarted[0]), u.Config.Node(restarted[1]))
	must(0, os.WriteFile(filepath.Join(dir, "gate"), nil, 0o600))
	u.outsider().serves("runs/1/passes/prompt/streams/s000/frames/0", data)
	if starts := len(must(os.ReadFile(filepath.Join(dir, "starts")))); starts != 1 {
		t.Errorf("the frame was processed %d times", starts)
	}
}
