// Package probe asks a healthy cluster questions whose right answers the documents give, and tries to get into it.
package probe

import (
	"context"
	crand "crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"go.yaml.in/yaml/v3"

	"github.com/halcyon-daq/butterfly/lab/verification/api"
	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

type node struct {
	Name, Location, Role, Addr string
	MaxSlots                   int    `yaml:"max_slots"`
	EtcdPeer                   string `yaml:"etcd_peer"`
	EtcdClient                 string `yaml:"etcd_client"`
}

func (n node) url() string { return "https://" + n.Addr }

// A prober files what it finds under one check.
type prober struct {
	ctx      context.Context
	record   *record.Writer
	check    string
	secrets  string
	nodes    []node
	maxFrame int
	run      int64
	stream   string

	admin, physicist, reader, detector, nobody *api.Client
}

// All runs every probe, in a little over two minutes. It uses three runs from the given one.
func All(ctx context.Context, clusterFile string, run int64, w *record.Writer) error {
	p := prober{ctx: ctx, record: w, run: run}
	if err := p.open(clusterFile); err != nil {
		return err
	}
	known := p.as("contract").frames()
	var probes sync.WaitGroup
	probes.Go(func() { p.as("tokens").tokens() })
	probes.Go(func() { p.as("physicist").physicistsToken() })
	probes.Go(func() { p.as("redirects").redirects() })
	probes.Go(func() { p.as("roles").roles() })
	probes.Go(func() { p.as("ledger-ports").ledgerPorts() })
	probes.Go(func() { p.as("worker-writes").workerWrites() })
	probes.Go(func() {
		p.as("contract").in(run + 1).lifeOfARun()
		p.as("worker-commits").in(run + 2).workerCommits() // it takes leases, so no other frames may be waiting
	})
	probes.Go(func() { p.as("limits").limits() })
	probes.Go(func() { p.as("garbage").garbage() })
	probes.Wait()
	p.as("unharmed").unharmed(known)
	return ctx.Err()
}

func (p *prober) open(clusterFile string) error {
	data, err := os.ReadFile(clusterFile)
	if err != nil {
		return err
	}
	file := struct {
		Secrets  string
		MaxFrame string `yaml:"max_frame"`
		Nodes    []node
	}{Secrets: "secrets", MaxFrame: "1GB"}
	if err := yaml.Unmarshal(data, &file); err != nil {
		return err
	}
	maxFrame, err := humanize.ParseBytes(file.MaxFrame)
	if err != nil {
		return err
	}
	if p.nodes, p.maxFrame, p.secrets = file.Nodes, int(maxFrame), file.Secrets; !filepath.IsAbs(p.secrets) {
		p.secrets = filepath.Join(filepath.Dir(clusterFile), p.secrets)
	}
	for name, client := range map[string]**api.Client{"admin": &p.admin, "physicist": &p.physicist, "reader": &p.reader, "detector": &p.detector} {
		if *client, err = api.Open(filepath.Join(p.secrets, "connect.json"), filepath.Join(p.secrets, "tokens", name)); err != nil {
			return err
		}
	}
	p.nobody, p.stream = p.admin.WithToken(""), p.admin.StreamNames()[0]
	return nil
}

func (p prober) as(check string) prober { p.check = check; return p }
func (p prober) in(run int64) prober    { p.run = run; return p }

// with lists the nodes of some roles that have an address.
func (p prober) with(roles ...string) []node {
	return slices.DeleteFunc(slices.Clone(p.nodes), func(n node) bool { return n.Addr == "" || !slices.Contains(roles, n.Role) })
}

var roles = []string{"buffer", "store", "keeper", "ledger", "worker"}

func (p prober) require(ok bool, format string, args ...any) bool {
	p.record.Add(record.Event{Span: record.Since(time.Now()), Probe: &record.Probe{Check: p.check, OK: ok, What: fmt.Sprintf(format, args...)}})
	return ok
}

// A request can be made by several clients.
type request struct {
	method, url string
	body        []byte
	headers     []string
}

func get(url string) request { return request{method: http.MethodGet, url: url} }
func put(url string, body []byte, headers ...string) request {
	return request{http.MethodPut, url, body, headers}
}
func post(url string, body []byte) request { return request{http.MethodPost, url, body, nil} }
func remove(url string) request            { return request{method: http.MethodDelete, url: url} }

func (p prober) do(c *api.Client, r request) api.Answer {
	if strings.Contains(r.url, "/rpc/") || strings.Contains(r.url, "/bulk/") {
		r.headers = append([]string{"Butterfly-Version", api.NodeVersion}, r.headers...)
	}
	return c.Do(p.ctx, r.method, r.url, r.body, r.headers...)
}

// expect makes a request, and requires one of some statuses.
func (p prober) expect(who string, c *api.Client, r request, statuses ...int) api.Answer {
	a := p.do(c, r)
	p.require(slices.Contains(statuses, a.Status), "%s: %s %.200s: want %v, got %v", who, r.method, r.url, statuses, a)
	return a
}

func (p prober) at(node, path string) string {
	return fmt.Sprintf("%s/v1/runs/%d%s", node, p.run, path)
}
func (p prober) keeper(path string) string { return p.at(p.admin.Keepers()[0], path) }
func (p prober) buffer(frame int) string   { return p.at(p.admin.Streams[p.stream], p.frame(frame)) }
func (p prober) frame(n int) string        { return fmt.Sprintf("/streams/%s/frames/%d", p.stream, n) }

// eventually requires that something comes about within a minute.
func (p prober) eventually(what string, done func() bool) bool {
	for start := time.Now(); !done(); {
		if !api.Sleep(p.ctx, 100*time.Millisecond) || time.Since(start) > time.Minute {
			return p.require(false, "after a minute, not yet: %s", what)
		}
	}
	return p.require(true, "%s", what)
}

func (p prober) getJSON(url string, into any) bool {
	a := p.admin.Get(p.ctx, url)
	return a.OK() && json.Unmarshal(a.Body, into) == nil
}

func random(size int) []byte {
	data := make([]byte, size)
	_, _ = crand.Read(data) // never fails
	return data
}
