package wire

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/base/version"
)

var unknownVersions = []string{"", fmt.Sprint(version.Protocol+1, " v9"), "2 v0", "two v9"}

// nodeRequest is a request as another node would begin it.
func (p *pair) nodeRequest(method, path string, body io.Reader) *http.Request {
	req := assert.Must(http.NewRequest(method, "https://"+p.store.Addr+path, body))
	req.Header[versionHeader] = ownVersion
	return req
}

func TestARequestOfAnUnknownVersionReachesNoHandler(t *testing.T) {
	p := newPair(t)
	p.server.Bulk("/bulk/any", keepers, func(http.ResponseWriter, *http.Request, Peer) error {
		t.Error("the handler ran")
		return nil
	})
	p.serve()
	for _, unknown := range unknownVersions {
		req := p.nodeRequest("GET", "/bulk/any", http.NoBody)
		req.Header.Set(versionHeader, unknown)
		err := readProblem(assert.Must(p.client.peer(p.store).bulk.RoundTrip(req)))
		if Status(err) != http.StatusUpgradeRequired || !strings.Contains(err.Error(), "speaks protocol") {
			t.Errorf("version %q: %v", unknown, err)
		}
	}
}

func TestAnAnswerOfAnUnknownVersionIsNotRead(t *testing.T) {
	p := newPair(t)
	p.server.Bulk("/{kind}/{i}", keepers, func(w http.ResponseWriter, r *http.Request, _ Peer) error {
		w.Header().Set(versionHeader, unknownVersions[r.PathValue("i")[0]-'0'])
		_, err := w.Write(assert.Must(encoding.Marshal(1)))
		return err
	})
	p.serve()
	for i := range unknownVersions {
		_, err := p.client.Bulk(t.Context(), p.store, "GET", fmt.Sprint("/bulk/", i), nil, 0)
		if Status(err) != http.StatusUpgradeRequired {
			t.Errorf("version %q: %v", unknownVersions[i], err)
		}
	}
}

func TestNeitherEndOfAChannelReadsAnUnknownVersion(t *testing.T) {
	p := newPair(t)
	p.server.Bulk("/rpc/echo", keepers, func(http.ResponseWriter, *http.Request, Peer) error {
		t.Error("the handler ran")
		return io.EOF
	})
	// This answers as a node whose version is the request.
	answerAs := Method[[]byte, int]{Name: "as", Callers: keepers}
	answerAs.Serve(p.server, func(ctx context.Context, _ Peer, version []byte) (int, error) {
		call := ctx.Value(responseKey{}).(*response).ResponseWriter.(*servedCall)
		call.channel.send(&outgoing{chunk: chunk{kind: helloChunk, bytes: version}})
		return 1, nil
	})
	p.serve()
	for _, unknown := range unknownVersions {
		other := newCallingEnd(p.dialChannel())
		other.send(&outgoing{chunk: chunk{kind: helloChunk, bytes: []byte(unknown)}})
		_, refused := other.call(t.Context(), "store", []byte("\x04echo\xa0"), terms{limit: maxMessage})
		_, unread := answerAs.Call(t.Context(), p.client, p.store, []byte(unknown))
		if Status(refused) != http.StatusUpgradeRequired || Status(unread) != http.StatusUpgradeRequired {
			t.Errorf("version %q: %v; %v", unknown, refused, unread)
		}
	}
}
