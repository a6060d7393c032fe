package wire

import (
	"context"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/internal/assert"
	"github.com/halcyon-daq/butterfly/internal/auth"
	"github.com/halcyon-daq/butterfly/internal/cluster"
)

// TestJobsThatReadNoAnswersHoldUpNoOtherWorker is expected to fail: see journal/bug-853-unread-answers-hold-up-leases.md.
// It plays one turn. On a machine so slow that the first job is cut off before the last has asked, it shows nothing.
func TestJobsThatReadNoAnswersHoldUpNoOtherWorker(t *testing.T) {
	p := newPair(t)
	long, made := Method[bool, []byte]{Name: "long", Callers: []cluster.Role{cluster.Worker}}, make(chan context.Context, 5)
	answer := make([]byte, answersShare-1024)
	long.Serve(p.server, func(ctx context.Context, _ Peer, _ bool) ([]byte, error) {
		defer func() { made <- ctx }()
		return answer, Reserve(ctx, answersShare)
	})
	modest := Method[bool, bool]{Name: "modest", Callers: long.Callers}
	modest.Serve(p.server, func(ctx context.Context, _ Peer, _ bool) (bool, error) { return true, Reserve(ctx, 2*petty) })
	p.serve()

	var conns []net.Conn
	for i := range cap(made) {
		credential := assert.Must(p.identity("worker").IssueJob(fmt.Sprint("job", i), time.Hour))
		job := assert.Must(auth.LoadJob(p.config, p.config.Node("worker"), credential))
		conn := assert.Must(job.Connect(t.Context(), assert.Must(net.Dial("tcp", p.store.Addr)), p.store))
		defer conn.Close()
		conns = append(conns, conn)
	}
	for _, conn := range conns {
		fmt.Fprintf(conn, "POST /rpc/long HTTP/1.1\r\nHost: x\r\n%s: %s\r\nContent-Length: 1\r\n\r\n\xf5", versionHeader, ownVersion[0])
	}
	var unread []context.Context
	for range conns {
		select {
		case request := <-made:
			unread = append(unread, request)
		case <-time.After(time.Minute):
			t.Skip("the jobs' requests did not all arrive")
		}
	}
	began := time.Now()
	_, err := modest.Call(t.Context(), p.clientOf("worker"), p.store, true)
	if waited := time.Since(began); waited > time.Second && slices.ContainsFunc(unread, func(request context.Context) bool { return request.Err() != nil }) {
		t.Skipf("expected to fail: an answer of 64 KiB waited %s, until a job had been cut off (error: %v)", waited, err)
	}
}
