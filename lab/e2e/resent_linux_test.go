package e2e

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"slices"
	"syscall"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

// Bug 115. A buffer that relays has checksums only in memory, so with no keeper to ask it takes a name in each life.
// Bug 819: it must not take one twice within one life.
func TestADeletionSparesOtherBytesUnderANameThatWasTakenThreeTimes(t *testing.T) {
	r := newMachineRoom(t, 1, 0.25)
	buffer := r.Config.Select("", cluster.Buffer)[0]
	disks := r.mount(buffer)
	r.expect(0, "run start 1")
	relay := func(n uint32, word string) { // large enough for a file of its own, which a purge removes
		must(0, r.client.Send(t.Context(), frameOfRun1(n), bytes.Repeat([]byte(word), 2<<20/len(word)), 0))
	}
	atCorbel := func(word string) bool { return r.onDisksOf(local.Corbel, []byte(word+word)) }
	relay(0, "the frame that is seen")
	r.awaitCatalog(local.Corbel, func(c client.StreamCatalog) bool { return c.SavedPrefix == 1 && len(c.Missing) == 0 })
	r.awaitCatalog(local.Ridgeway, func(c client.StreamCatalog) bool { return c.SavedPrefix == 1 && len(c.Missing) == 0 })

	disks[0].fail()
	r.each("", cluster.Keeper, r.Kill)
	r.each(local.Ridgeway, cluster.Store, r.Kill)
	relay(1, "the first bytes")
	if status := r.putWith(r.frameURL(1), []byte("other bytes"), nil, nil); status != http.StatusConflict {
		t.Fatalf("other bytes under a relayed frame's name got %d", status)
	}
	relay(1, "the first bytes")
	r.kill(buffer)
	must(0, r.StartNode(buffer.Name))
	relay(1, "the second bytes")
	r.kill(buffer)
	must(0, r.StartNode(buffer.Name))
	r.each(local.Corbel, cluster.Store, r.Kill)
	r.each(local.Ridgeway, cluster.Store, r.StartNode)
	relay(1, "the third bytes")
	r.each(local.Ridgeway, cluster.Keeper, r.StartNode)
	for _, command := range []string{"run end 1 --frames 2", "run delete 1 --force", "run delete 1 --now --force"} {
		r.eventually(0, command+" --site ridgeway")
	}
	r.each(local.Corbel, cluster.Store, r.StartNode)
	r.each(local.Corbel, cluster.Keeper, r.StartNode)
	until(t, func() error { return check(!atCorbel("the frame that is seen"), "Corbel has not purged the run") })
	if !atCorbel("the first bytes") || !atCorbel("the second bytes") {
		t.Error("the deletion took bytes that only Corbel had")
	}
}

// Bug 217.
func TestAFrameThatIsSentAgainBeforeItsLossIsKnownIsNotSaved(t *testing.T) {
	sendAgainAfterALoss(t, false)
}

// Bug 217. The buffer has lost its disk too, and restarts before any keeper has told it of the frame's past.
func TestAFrameThatIsSentAgainBeforeItsBufferRestartsIsNotSaved(t *testing.T) {
	sendAgainAfterALoss(t, true)
}

// sendAgainAfterALoss destroys a saved frame, and sends it again. The stores return empty, and cannot reach the buffer.
func sendAgainAfterALoss(t *testing.T, bufferForgets bool) {
	s := newOperator(t, leanShape())
	signalKeepers := func(signal os.Signal) {
		s.each("", cluster.Keeper, func(name string) error { return s.Signal(name, signal) })
	}
	stores, buffer := s.Config.Select("", cluster.Store), *s.Config.Select("", cluster.Buffer)[0]
	s.expect(0, "run start 1")
	data := s.send(1, "s000", 0, 1)
	s.eventually(0, "run list --site ridgeway", "1 open 1 1 0 0 0")
	until(t, func() error {
		story := decode[client.Story](t, s.eventually(0, "where 1 s000 0 --json --site ridgeway"))[0]
		return check(!slices.ContainsFunc(story.Copies, func(c client.Copy) bool { return c.Node == buffer.Name }), "the buffer still has the frame")
	})
	if bufferForgets {
		signalKeepers(syscall.SIGSTOP)
		defer signalKeepers(syscall.SIGCONT)
		s.destroy(&buffer)
		s.start(&buffer)
	}
	s.destroy(stores...)
	if status, answer := s.outsider().ask(http.MethodPut, s.Info().Streams["s000"]+"/v1/runs/1/streams/s000/frames/0", data); status/100 != 2 {
		t.Fatalf("it was not taken again: %d %s", status, answer)
	}
	if bufferForgets {
		s.kill(&buffer)
		s.start(&buffer)
	}

	cut := *s.Config
	cut.Nodes = slices.Clone(cut.Nodes)
	buffer.Addr, cut.Nodes[slices.Index(cut.Nodes, s.Config.Node(buffer.Name))] = "127.0.0.1:1", &buffer
	must(0, os.WriteFile(s.ConfigPath(), must(yaml.Marshal(&cut)), 0o600))
	s.start(stores...)
	signalKeepers(syscall.SIGCONT)
	s.eventually(0, "run list --site ridgeway", "1 open 1 0 0 1 0")
}

// Bug 112.
func TestAFrameIsRelayedIfTheDiskFailsInItsMiddle(t *testing.T) {
	r := newMachineRoom(t, 1, 0.25)
	disks := r.mount(r.Config.Select("", cluster.Buffer)[0])
	r.expect(0, "run start 1")
	data := bytes.Repeat(content(frameOfRun1(0)), 24<<20/len(content(frameOfRun1(0))))
	late := len(data) * 3 / 4 // beyond what the connection can hold
	body := io.MultiReader(bytes.NewReader(data[:late]), onRead(disks[0].fail), bytes.NewReader(data[late:]))
	req := must(http.NewRequestWithContext(t.Context(), http.MethodPut, r.Info().Streams["s000"]+"/v1/runs/1/streams/s000/frames/0", body))
	req.ContentLength = int64(len(data))
	req.Header.Set("Authorization", "Bearer "+r.Info().Token)
	resp := must(r.outsider().http.Do(req))
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusCreated {
		t.Fatalf("the frame was answered %s: %s", resp.Status, must(io.ReadAll(resp.Body)))
	}
	if r.eventually(0, "get 1 s000 0") != string(data) {
		t.Error("the sites have other bytes")
	}
}

// An onRead is an empty reader that does something when it is reached.
type onRead func()

func (do onRead) Read([]byte) (int, error) {
	do()
	return 0, io.EOF
}
