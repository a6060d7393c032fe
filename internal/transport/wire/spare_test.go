package wire

import (
	"context"
	"fmt"
	"net"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

func TestTwoReadersCannotKeepAThirdOut(t *testing.T) {
	readers := newPair(t).server.readers
	download := func(name string) bool {
		c := claim{budget: readers, name: name}
		return (&response{ResponseWriter: httptest.NewRecorder(), claim: c}).keep(200<<10) == nil
	}
	held := 0
	for download("eve") || download("mallory") {
		held += 200 << 10
	}
	if held < readersBudget*9/10 || held > readersBudget+2*spareShare {
		t.Errorf("two readers hold %d bytes", held)
	}
	if !download("ada") {
		t.Error("a third gets nothing")
	}
}

func TestJobsThatReadNoAnswersHoldUpNoOtherWorker(t *testing.T) {
	if err := answerBesideUnreadOnes(t, 2*petty, ""); err != nil {
		t.Errorf("an answer of 64 KiB had to wait for the jobs: %v", err)
	}
}

// Bug 853.
func TestJobsThatReadNoAnswersHoldUpNoLongAnswer(t *testing.T) {
	if err := answerBesideUnreadOnes(t, answersShare, ""); err != nil {
		t.Errorf("the longest answer had to wait for the jobs: %v", err)
	}
}

// What is left of bug 853.
func TestJobsThatReadNoAnswersHoldUpNoJobOfTheirOwnWorker(t *testing.T) {
	if err := answerBesideUnreadOnes(t, 2*petty, "honest"); err != nil {
		t.Fatalf("an answer of 64 KiB had to wait for the jobs: %v", err)
	}
	if err := answerBesideUnreadOnes(t, 2*spareShare, "honest"); err != nil {
		t.Skipf("expected to fail: an answer of 2 MiB had to wait for the jobs: %v", err)
	}
}

// What is left of bug 405. Honest jobs need these places, and the worker's key can sign jobs that look the same.
func TestAWorkersPlacesAtAKeeperDoNotGrowWithItsSlots(t *testing.T) {
	p := newPair(t)
	p.server.identity = p.identity("keeper")
	p.config.Node("worker").Now().MaxSlots = 10_000
	if most := p.server.quotasOf(
		p.config.Node("worker"), Peer{Name: "worker", Location: "ridgeway"}, 1)[0].most; most > storePlaces {
		t.Skipf("expected to fail: one key may hold %d places", most)
	}
}

// answerBesideUnreadOnes fails if an answer of some size has to wait for eight jobs that do not read theirs.
func answerBesideUnreadOnes(t *testing.T, size int64, toJob string) error {
	p := newPair(t)
	long := Method[bool, []byte]{Name: "long", Callers: []cluster.Role{cluster.Worker}}
	made := make(chan context.Context, 8)
	answer := make([]byte, answersShare-1024)
	long.Serve(p.server, func(ctx context.Context, _ Peer, _ bool) ([]byte, error) {
		defer func() { made <- ctx }()
		impatient, cancel := context.WithCancel(ctx)
		cancel()
		return answer, Reserve(impatient, answersShare)
	})
	modest := Method[bool, bool]{Name: "modest", Callers: long.Callers}
	modest.Serve(p.server, func(ctx context.Context, _ Peer, _ bool) (bool, error) {
		ctx, cancel := context.WithCancel(ctx)
		cancel() // so that it fails if it has to wait
		return true, Reserve(ctx, size)
	})
	p.serve()

	newJob := func(name string) *auth.Identity {
		credential := assert.Must(p.identity("worker").IssueJob(name, time.Hour))
		return assert.Must(auth.LoadJob(p.config, p.config.Node("worker"), credential))
	}
	var conns []net.Conn
	for i := range cap(made) {
		job := newJob(fmt.Sprint("job", i))
		conn := assert.Must(job.Connect(t.Context(), assert.Must(net.Dial("tcp", p.store.Addr)), p.store))
		defer conn.Close()
		conns = append(conns, conn)
	}
	for _, conn := range conns {
		fmt.Fprintf(conn, "POST /rpc/long HTTP/1.1\r\nHost: x\r\n%s: %s\r\nContent-Length: 1\r\n\r\n\xf5",
			versionHeader, ownVersion[0])
	}
	for range conns {
		select {
		case <-made:
		case <-time.After(time.Minute):
			t.Fatal("the jobs' requests did not all arrive")
		}
	}
	asker := p.clientOf("worker")
	if toJob != "" {
		asker = NewClient(newJob(toJob), TCP{})
		defer asker.Close()
	}
	_, err := modest.Call(t.Context(), asker, p.store, true)
	return err
}
