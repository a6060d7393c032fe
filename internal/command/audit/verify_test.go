package audit

import (
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

const (
	theFrame  = "/v1/runs/1/streams/s/frames/0"
	theOutput = "/v1/runs/1/passes/prompt/streams/s/frames/0"
)

// A site has a run of one frame. It can be made to say what no real one should.
type site struct {
	stream  client.StreamCatalog
	pass    client.Pass
	results []client.Result
	bytes   map[string]string
	// rot changes the bytes after their checksum is taken.
	rot string
}

func healthySite() *site {
	return &site{
		stream:  client.StreamCatalog{Stream: "s", Known: 1},
		results: []client.Result{{Stream: "s", Status: client.OK, Attempt: "a", Checksum: frame.Key{Pass: frame.Prompt}.SumOf([]byte("output")).String()}},
		pass:    client.Pass{Name: client.Prompt, Complete: true},
		bytes:   map[string]string{theFrame: "frame", theOutput: "output"},
	}
}

func (s *site) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch data, ok := s.bytes[r.URL.Path]; {
	case strings.HasSuffix(r.URL.Path, "/catalog"):
		json.NewEncoder(w).Encode(client.Catalog{Streams: []client.StreamCatalog{s.stream}})
	case strings.HasSuffix(r.URL.Path, "/rereading"):
		json.NewEncoder(w).Encode(s.reread(strings.Replace(r.URL.Path, "rereading", "frames/0", 1)))
	case strings.HasSuffix(r.URL.Path, "/frames"):
		if _, has := s.bytes[theFrame]; has {
			json.NewEncoder(w).Encode(client.Frame{})
		}
	case strings.HasSuffix(r.URL.Path, "/passes/prompt"):
		json.NewEncoder(w).Encode(s.pass)
	case strings.HasSuffix(r.URL.Path, "/results"):
		for _, result := range s.results {
			json.NewEncoder(w).Encode(result)
		}
	case ok && r.FormValue("local") == "true":
		var key frame.Key
		if r.URL.Path == theOutput {
			key.Pass = frame.Prompt
		}
		w.Header().Set("Butterfly-Checksum", key.SumOf([]byte(data)).String())
		fmt.Fprint(w, data, s.rot)
	default:
		http.NotFound(w, r)
	}
}

func (s *site) reread(path string) (found client.Rereading) {
	data, ok := s.bytes[path]
	key, _ := frame.ParsePath(strings.TrimPrefix(path, "/v1/"))
	copies := []client.Checked{{Size: int64(len(data)), Checksum: key.SumOf([]byte(data)).String()}}
	if ok && s.rot != "" {
		found.Corrupt = copies
	} else if ok {
		found.Sound = copies
	}
	return found
}

func clientOf(t *testing.T, sites map[string]*site) *client.Client {
	conn := client.Connection{CA: filepath.Join(t.TempDir(), "ca.pem"), Sites: map[string][]string{}}
	for name, s := range sites {
		server := httptest.NewTLSServer(s)
		t.Cleanup(server.Close)
		conn.Sites[name] = []string{server.URL}
		os.WriteFile(conn.CA, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600)
	}
	c, err := client.New(conn, "")
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func verify(t *testing.T, sites map[string]*site) Verdict {
	verdict, err := Verify(t.Context(), clientOf(t, sites), client.Run{Run: 1, Passes: []client.Pass{sites["east"].pass}}, func() {})
	if err != nil {
		t.Fatal(err)
	}
	return verdict
}

func TestVerifyFindsEachKindOfDifference(t *testing.T) {
	for want, spoil := range map[string]func(east, west *site){
		"":                                func(_, _ *site) {},
		"west has no good copy":           func(_, west *site) { delete(west.bytes, theOutput) },
		"east has no good copy":           func(east, _ *site) { east.rot = "!" },
		"neither site has a good copy":    func(east, west *site) { delete(east.bytes, theFrame); delete(west.bytes, theFrame) },
		"the sites serve different bytes": func(_, west *site) { west.bytes[theFrame] = "other" },
		"not the one that was committed":  func(east, west *site) { east.bytes[theOutput], west.bytes[theOutput] = "loser", "loser" },
		"attempts a and b":                func(_, west *site) { west.results[0].Attempt = "b" },
		"attempts a and a":                func(east, _ *site) { east.results = append(east.results, east.results[0]) },
		"east does not list the result":   func(east, _ *site) { east.results = nil },
		"the output was destroyed":        func(east, _ *site) { east.results[0].OutputLost = true },
		"its results may be wrong":        func(east, west *site) { east.pass.Doubt, west.pass.Doubt = "why", "why" },
		"1 outputs cannot be read": func(east, _ *site) {
			east.results[0].OutputLost, east.pass.Complete, east.pass.Incomplete = true, false, "1 outputs cannot be read"
		},
		"different bytes were sent": func(_, west *site) { west.stream.Conflicts = []client.Range{{From: 0, To: 1}} },
	} {
		east, west := healthySite(), healthySite()
		spoil(east, west)
		verdict := verify(t, map[string]*site{"east": east, "west": west})
		if found := len(verdict.Differences) > 0; found != (want != "") {
			t.Errorf("for %q, got %+v", want, verdict)
		}
		for _, d := range verdict.Differences {
			if !strings.Contains(d.Problem, want) {
				t.Errorf("for %q, got %+v", want, d)
			}
		}
	}
}
