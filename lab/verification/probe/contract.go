package probe

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"hash/adler32"
	"net/http"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

// The probes' run has two frames that are sent, and one that every attack tries to create.
const knownFrames, forbiddenFrame = 2, 2

func checksum(data []byte) []byte {
	sum := xxh3.Hash128(data).Bytes()
	return sum[:]
}

// refuse requires a status, and an error of the documented type.
func (p prober) refuse(r request, status int) {
	a := p.expect("admin", p.admin, r, status)
	p.require(a.Header.Get("Content-Type") == "application/problem+json", "%s %s: the error's type is %q", r.method, r.url, a.Header.Get("Content-Type"))
}

// frames tries the buffer's answers, in a run that is opened only afterwards. It returns the bytes behind some paths.
func (p prober) frames() map[string][]byte {
	data, known := random(100_000), map[string][]byte{}
	sums := []string{"Butterfly-Checksum", hex.EncodeToString(checksum(data)), "Digest", fmt.Sprintf("adler32=%08x", adler32.Checksum(data))}
	p.expect("detector", p.detector, put(p.buffer(0), data, sums...), http.StatusCreated)
	p.expect("detector", p.detector, put(p.buffer(0), data), http.StatusOK)
	p.expect("detector", p.detector, put(p.buffer(1)+"?wait=5s", data[1:]), http.StatusCreated)
	p.refuse(put(p.buffer(0), data[1:]), http.StatusConflict)
	p.refuse(put(p.buffer(forbiddenFrame), data[1:], sums[:2]...), http.StatusBadRequest)
	p.refuse(put(p.buffer(forbiddenFrame), data[1:], sums[2:]...), http.StatusBadRequest)
	p.refuse(put(p.buffer(forbiddenFrame)+"?wait=soon", data), http.StatusBadRequest)
	p.refuse(put(p.buffer(-1), data), http.StatusBadRequest)
	p.refuse(put(p.buffer(1)+"99999999999999999999", data), http.StatusBadRequest)
	p.refuse(put(p.at(p.admin.Streams[p.stream], "/streams/nobodys/frames/0"), data), http.StatusNotFound)
	p.expect("detector", p.detector, put(p.keeper(""), []byte(`{"period":"1s"}`)), http.StatusCreated, http.StatusOK)
	for n := range knownFrames {
		known[p.frame(n)] = data[n:]
		output := "/passes/prompt" + p.frame(n)
		for _, keeper := range p.admin.Keepers() {
			p.eventually(keeper+" has a frame of a run that was opened late, and its output", func() bool {
				a := p.reader.Get(p.ctx, p.at(keeper, output))
				known[output] = a.Body
				return a.OK() && bytes.Equal(p.reader.Get(p.ctx, p.at(keeper, p.frame(n)+"?local=true")).Body, data[n:])
			})
		}
	}
	p.refuse(get(p.keeper(p.frame(forbiddenFrame))), http.StatusNotFound)
	return known
}

// lifeOfARun opens a run, ends it with its tail missing, reprocesses it and deletes it.
func (p prober) lifeOfARun() {
	keepers := p.admin.Keepers()
	otherSite := keepers[len(keepers)-1]
	p.expect("detector", p.detector, put(p.keeper(""), []byte(`{"period":"1s"}`)), http.StatusCreated, http.StatusOK)
	first := put(p.buffer(0), random(1000))
	p.expect("detector", p.detector, first, http.StatusCreated)
	p.refuse(remove(p.keeper("")), http.StatusConflict)
	for range 2 {
		p.expect("detector", p.detector, post(p.keeper("/end"), []byte(`{"frames":3}`)), http.StatusOK)
	}
	p.refuse(post(p.keeper("/end"), []byte(`{"frames":4}`)), http.StatusConflict)
	p.eventually("the other site lists the missing tail as never received", func() bool {
		var c record.Catalog
		if !p.getJSON(p.at(otherSite, "/catalog"), &c) || len(c.Streams) == 0 {
			return false
		}
		r, _ := c.Streams[0].Unsaved.Find(2)
		return r.Reason == "never_received"
	})
	p.expect("detector", p.detector, put(p.buffer(1), random(1000)), http.StatusCreated)
	p.eventually("a late frame supersedes its loss record", func() bool {
		var c record.Catalog
		return p.getJSON(p.at(otherSite, "/catalog"), &c) && len(c.Streams) > 0 && c.Streams[0].SavedPrefix == 2
	})

	spec := []byte(`{"program":"prompt","parameters":{"gain":"2"}}`)
	p.expect("physicist", p.physicist, put(p.keeper("/passes/again"), spec), http.StatusCreated)
	p.expect("physicist", p.physicist, put(p.at(otherSite, "/passes/again"), spec), http.StatusOK)
	p.refuse(put(p.at(otherSite, "/passes/again"), bytes.Replace(spec, []byte("2"), []byte("3"), 1)), http.StatusConflict)
	p.refuse(put(p.keeper("/passes/shell"), []byte(`{"program":"/bin/sh"}`)), http.StatusBadRequest)
	for _, pass := range []string{"prompt", "again"} {
		a := p.reader.Get(p.ctx, p.at(otherSite, "/passes/"+pass+"/results?follow=true"))
		p.require(strings.Count(string(a.Body), `"attempt"`) == 2, "following pass %s to its end gives both results: %v", pass, a)
	}

	p.eventually("the run can be deleted", func() bool { return p.do(p.admin, remove(p.keeper(""))).OK() })
	for _, keeper := range keepers {
		p.eventually(keeper+" answers 410 for the deleted run", func() bool {
			return p.do(p.reader, get(p.at(keeper, p.frame(0)))).Status == http.StatusGone
		})
	}
	late := random(1000)
	p.expect("detector", p.detector, put(p.buffer(9), late), http.StatusCreated)
	for _, keeper := range keepers {
		p.eventually(keeper+" serves a frame that was sent after the deletion", func() bool {
			return bytes.Equal(p.reader.Get(p.ctx, p.at(keeper, p.frame(9))).Body, late)
		})
		p.expect("reader", p.reader, get(p.at(keeper, p.frame(0))), http.StatusGone)
	}
}

// unharmed comes after every attack: each node is well, and nothing has changed or appeared.
func (p prober) unharmed(known map[string][]byte) {
	for _, n := range p.with(roles...) {
		p.eventually(n.Name+" is ready", func() bool { return p.do(p.nobody, get(n.url()+"/readyz")).OK() })
	}
	for _, keeper := range p.admin.Keepers() {
		for path, want := range known {
			a := p.reader.Get(p.ctx, p.at(keeper, path))
			p.require(a.OK() && bytes.Equal(a.Body, want), "%s gives the same bytes as before for %s: %d", keeper, path, a.Status)
		}
		p.expect("reader", p.reader, get(p.at(keeper, p.frame(forbiddenFrame))), http.StatusNotFound)
		var c struct {
			record.Catalog
			Ended bool
		}
		ok := p.getJSON(p.at(keeper, "/catalog"), &c) && len(c.Streams) > 0
		p.require(ok && !c.Ended && c.Streams[0].Known == knownFrames && len(c.Streams[0].Conflicts) == 0, "%s has the same catalog as before: %+v", keeper, c)
	}
	p.expect("detector", p.detector, put(p.buffer(forbiddenFrame), random(1000)), http.StatusCreated)
	p.eventually("a new frame gets an output", func() bool {
		return p.reader.Get(p.ctx, p.keeper("/passes/prompt"+p.frame(forbiddenFrame))).OK()
	})
}
