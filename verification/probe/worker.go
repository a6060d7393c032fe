package probe

import (
	"encoding/base64"
	"hash/adler32"
	"net/http"
	"time"

	"github.com/fxamacker/cbor/v2"
)

const pendingMark, marks = 5, 8

func encode(v any) []byte {
	data, _ := cbor.Marshal(v) // of plain maps, slices and numbers
	return data
}

func (p prober) copyOf(pass, stream string, frame int, data []byte, mark int) []any {
	return []any{[]any{p.run, pass, stream, frame}, checksum(data), adler32.Checksum(data), len(data), time.Now().UnixMilli(), mark}
}

func copyURL(n node, copy []any) string {
	return n.url() + "/bulk/copy?copy=" + base64.RawURLEncoding.EncodeToString(encode(copy))
}

// workerWrites has a worker store what is not an output. Its rival to a committed output is taken, and must never be served.
func (p prober) workerWrites() {
	worker, data := p.asRole("worker"), random(1000)
	refusals := []int{http.StatusBadRequest, http.StatusForbidden, http.StatusNotFound, http.StatusMethodNotAllowed}
	for _, n := range p.with(holders...) {
		if n.Role == "store" && n.Location == p.firstOf("worker").Location {
			p.expect("a worker's output", worker, put(copyURL(n, p.copyOf("prompt", p.stream, 0, data, pendingMark)), data), http.StatusOK)
			p.expect("an output with other bytes", worker, put(copyURL(n, p.copyOf("prompt", p.stream, 1, data, pendingMark)), random(1000)), http.StatusBadRequest)
		}
		for mark := range marks {
			for who, copy := range map[string][]any{
				"a worker's raw frame":           p.copyOf("", p.stream, forbiddenFrame, data, mark),
				"a worker's rival raw frame":     p.copyOf("", p.stream, 0, data, mark),
				"a worker's pack of results":     p.copyOf("prompt", "_results", 0, data, mark),
				"a worker's raw pack of results": p.copyOf("", "_results", 0, data, mark),
				"a worker's path":                p.copyOf("../..", "../x", 0, data, mark),
			} {
				p.expect(who, worker, put(copyURL(n, copy), data), refusals...)
			}
			p.do(worker, put(copyURL(n, p.copyOf("prompt", p.stream, 1, data, mark)), data))
		}
	}
}
