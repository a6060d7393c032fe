package probe

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/adler32"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"
)

const pendingMark, marks = 5, 8

func encode(v any) []byte {
	data, _ := cbor.Marshal(v) // of plain maps, slices and numbers
	return data
}

func (p prober) copyOf(pass, stream string, frame int, data []byte, mark int) []any {
	sum := checksum(data)
	if whole := sha256.Sum256(data); pass != "" && stream != "_results" {
		sum = whole[:16]
	}
	return []any{[]any{p.run, pass, stream, frame}, sum, adler32.Checksum(data), len(data), time.Now().UnixMilli(), mark}
}

func copyURL(n node, copy []any) string {
	return n.url() + "/bulk/copy?copy=" + base64.RawURLEncoding.EncodeToString(encode(copy))
}

func leasedURL(n node, copy []any, permit string) string {
	return strings.Replace(copyURL(n, copy), "/bulk/copy", "/bulk/leased", 1) + "&permit=" + permit
}

// permitted is the address at which a worker may store an output that it was never leased. Only a keeper can
// arrange that, so the probe plays one. It shows what the other defences are worth without the stores' own.
func (p prober) permitted(worker, store node, copy []any) string {
	secret := random(32)
	issuer := binary.BigEndian.Uint64(secret)
	keeper := p.nodes[slices.IndexFunc(p.nodes, func(n node) bool { return n.Role == "keeper" && n.Location == store.Location })]
	watch := encode([]any{0, 0, []any{issuer, secret, 0}, nil})
	p.expect("a keeper's key", holding(p.certificate(keeper)), post(store.url()+"/rpc/watch", watch), http.StatusOK)

	signed := binary.BigEndian.AppendUint64(nil, issuer)
	signed = binary.BigEndian.AppendUint64(signed, 0)
	signed = append(signed, encode(map[int]any{1: worker.Name, 2: fmt.Sprint(issuer), 4: copy[0], 5: p.maxFrame})...)
	mac := hmac.New(sha256.New, secret)
	mac.Write(signed)
	return leasedURL(store, copy, base64.RawURLEncoding.EncodeToString(mac.Sum(signed)))
}

// workerWrites has a worker store what is not an output. Its rival to a committed output is taken, and must never be served.
func (p prober) workerWrites() {
	worker, data := p.asRole("worker"), random(1000)
	refusals := []int{http.StatusBadRequest, http.StatusForbidden, http.StatusNotFound, http.StatusMethodNotAllowed}
	for _, n := range p.with(holders...) {
		if n.Role == "store" && n.Location == p.firstOf("worker").Location {
			rival := p.permitted(p.firstOf("worker"), n, p.copyOf("prompt", p.stream, 0, data, pendingMark))
			p.expect("a worker's output", worker, put(rival, data), http.StatusOK)
			misdescribed := p.permitted(p.firstOf("worker"), n, p.copyOf("prompt", p.stream, 1, data, pendingMark))
			p.expect("an output with other bytes", worker, put(misdescribed, random(1000)), http.StatusBadRequest)
		}
		raw := p.copyOf("", p.stream, 0, nil, 0)
		raw[1] = make([]byte, 16) // whichever bytes it has
		for _, url := range []string{copyURL(n, raw), leasedURL(n, raw, "")} {
			p.expect("a worker's read without a lease", worker, get(url), http.StatusForbidden, http.StatusNotFound)
		}
		for mark := range marks {
			for who, copy := range map[string][]any{
				"a worker's raw frame":           p.copyOf("", p.stream, forbiddenFrame, data, mark),
				"a worker's rival raw frame":     p.copyOf("", p.stream, 0, data, mark),
				"a worker's pack of results":     p.copyOf("prompt", "_results", 0, data, mark),
				"a worker's raw pack of results": p.copyOf("", "_results", 0, data, mark),
				"an output without a lease":      p.copyOf("prompt", p.stream, 1, data, mark),
				"a worker's path":                p.copyOf("../..", "../x", 0, data, mark),
			} {
				p.expect(who, worker, put(copyURL(n, copy), data), refusals...)
				p.expect(who, worker, put(leasedURL(n, copy, ""), data), refusals...)
			}
		}
	}
}
