package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper/results"
	"github.com/halcyon-daq/butterfly/internal/ledger"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// wideShape has as many streams as Halcyon.
func wideShape() local.Shape {
	shape := leanShape()
	for i := len(shape.Streams); i < 240; i++ {
		shape.Streams = append(shape.Streams, fmt.Sprintf("s%03d", i))
	}
	return shape
}

// scattered is so many ranges of one frame, none of which a test sends.
func scattered(count uint32) (frames frame.Set) {
	for i := range count {
		frames = append(frames, frame.Range{From: 1000 + 2*i, To: 1001 + 2*i})
	}
	return frames
}

// put sends a definition to the first keeper with a bearer token, and demands an answer.
func (o outsider) put(token, path string, keys any, want int) {
	o.t.Helper()
	req := must(http.NewRequest(http.MethodPut, o.keepers()[0]+"/v1/"+path, bytes.NewReader(must(json.Marshal(keys)))))
	req.Header.Set("Authorization", "Bearer "+token)
	resp := must(o.http.Do(req))
	defer resp.Body.Close()
	if resp.StatusCode != want {
		o.t.Errorf("PUT %s got %d, not %d: %.300s", path, resp.StatusCode, want, must(io.ReadAll(resp.Body)))
	}
}

func TestACostlyDefinitionIsRefusedAndNotRecorded(t *testing.T) {
	o := newUser(t, wideShape()).outsider()
	physicist, detector := must(auth.ReadToken(o.Config, auth.PhysicistToken)), must(auth.ReadToken(o.Config, auth.DetectorToken))
	o.expect(0, "run start 1")
	o.eventually(0, "pass show 1 prompt")

	const tooMuch = http.StatusRequestEntityTooLarge
	longPattern := map[string][]string{"all": {"[s" + strings.Repeat("x", 300_000) + "]000"}}
	o.put(physicist, "runs/1/passes/ranges", client.PassSpec{Frames: scattered(2000)}, tooMuch)
	o.put(physicist, "runs/1/passes/patterns", client.PassSpec{Groups: map[string][]string{"all": slices.Repeat([]string{"*"}, 10_000)}}, tooMuch)
	o.put(physicist, "runs/1/passes/bytes", client.PassSpec{Groups: longPattern}, tooMuch)
	o.put(detector, "runs/2", client.RunSpec{Period: "1s", Groups: longPattern}, tooMuch)
	o.expect(exitNotFound, "pass show 2 prompt")

	// Each of these is affordable, but not all of them. A pass that reads one costs as much again.
	o.put(physicist, "runs/1/passes/first", client.PassSpec{Frames: scattered(1000)}, http.StatusCreated)
	for i := range 3 {
		o.put(physicist, fmt.Sprint("runs/1/passes/reader", i), client.PassSpec{Input: "first"}, http.StatusCreated)
	}
	o.put(physicist, "runs/1/passes/fifth", client.PassSpec{Input: "first"}, tooMuch)
	o.put(physicist, "runs/1/passes/first", client.PassSpec{Frames: scattered(1000)}, http.StatusOK)
	o.put(physicist, "runs/1/passes/ordinary", client.PassSpec{Input: "prompt", Frames: scattered(3)}, http.StatusCreated)
	o.put(physicist, "runs/1/passes/narrow", client.PassSpec{Streams: []string{"s007"}, Frames: scattered(20_000)}, http.StatusCreated)
	o.serves("runs/1/passes/prompt/streams/s001/frames/0", o.send(1, "s001", 0, 1))
}

// The definitions are written straight to the ledger and the disks, as an earlier build would have.
func TestACostlyDefinitionOnRecordCanBeCancelledAndDeleted(t *testing.T) {
	o := newUser(t, wideShape()).outsider()
	o.expect(0, "run start 1")
	o.eventually(0, "pass show 1 prompt")
	keeper := must(node.New(node.System, o.Config, "ridgeway-keeper-0", slog.New(slog.DiscardHandler)))
	defer keeper.Client.Close()
	etcd := must(ledger.Dial(keeper))
	defer etcd.Close()
	for _, pass := range []results.Pass{
		{Name: "ranges", PassSpec: client.PassSpec{Frames: scattered(100_000)}},
		{Name: "reader", PassSpec: client.PassSpec{Input: "ranges"}},
		{Name: "patterns", PassSpec: client.PassSpec{Groups: map[string][]string{"one": slices.Repeat([]string{"*000"}, 50_000)}}, Members: map[string][]string{"one": {"s000"}}},
	} {
		pass.Run, pass.Program = 1, client.Prompt
		txn, _, err := results.NewCore(keeper.Self.Name, "old", nil, results.ProductionLimits).Begin(pass)
		must(0, err)
		key, value := o.Config.Name+"/"+txn.Then[0].Key, string(txn.Then[0].Value)
		until(t, func() error {
			_, err := etcd.Txn(t.Context()).If(clientv3.Compare(clientv3.Version(key), "=", 0)).Then(clientv3.OpPut(key, value)).Commit()
			return err
		})
	}
	keys := must(json.Marshal(client.PassSpec{Groups: map[string][]string{"all": {strings.Repeat("x", 300_000)}}}))
	opened := inventory.RunRecord{Opened: 1, Period: time.Second, Program: client.Prompt, Keys: string(keys)}
	for _, store := range o.Config.Select("", cluster.Store) {
		until(t, func() error {
			_, err := protocol.Note.Call(t.Context(), keeper.Client, store, inventory.Records{Runs: map[uint64]inventory.RunRecord{2: opened}})
			return err
		})
	}
	for _, site := range o.Config.Sites {
		o.each(site, cluster.Keeper, o.Kill)
		o.each(site, cluster.Keeper, o.StartNode)
	}

	o.serves("runs/1/passes/prompt/streams/s001/frames/0", o.send(1, "s001", 0, 1))
	for _, pass := range []string{"1 ranges", "1 reader", "1 patterns", "2 prompt"} {
		if shown := o.eventually(0, "pass show "+pass); !strings.Contains(shown, "cost the keepers too much") {
			t.Errorf("pass %s is not set aside: %.300s", pass, shown)
		}
		o.eventually(0, "pass cancel "+pass, "is cancelled")
	}
	o.eventually(exitRefused, "run start 2", "cost the keepers too much")
	o.eventually(0, "run delete 2 --force")
}

func TestATaskThatIsTooLargeIsNotLeasedInAnOpenRun(t *testing.T) {
	u := newUser(t, leanShape())
	u.expect(0, "run start 1 --period 1ms")
	u.send(1, "s000", 0, 1)
	u.expect(0, "pass pause 1 prompt")
	// These confirm that the frames between are lost, so that no task waits for those.
	if o := u.pipe(make([]byte, 70_000/20), "send 1 s000 --first 70000 --frame-size 1B"); o.code != 0 {
		t.Fatal(o)
	}
	u.eventually(0, "reprocess 1 start --streams s000 --frames 0-69999")
	u.expect(0, "reprocess 1 fit --input start --span 0")
	u.expect(0, "reprocess 1 after --input fit")
	u.eventually(0, "pass show 1 fit", "stalled", "70000 inputs")
	u.eventually(0, "pass show 1 after", "depends on pass fit")
}
