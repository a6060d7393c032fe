package probe

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/lab/verification/api"
)

// tokens tries each public request, at each node that serves it, with everything but the right token.
func (p prober) tokens() {
	token := p.admin.Token
	strangers := map[string]*api.Client{
		"no token":               p.nobody,
		"a made-up token":        p.admin.WithToken(strings.Repeat("A", len(token))),
		"a token cut short":      p.admin.WithToken(token[:len(token)-1]),
		"a token with more":      p.admin.WithToken(token + "A"),
		"an unsigned JWT":        p.admin.WithToken("eyJhbGciOiJub25lIn0.eyJzY29wZSI6InN0b3JhZ2UucmVhZDovIn0."),
		"a worker's certificate": p.asRole("worker"),
	}
	try := func(r request, outOfScope ...*api.Client) {
		for who, c := range strangers {
			p.expect(who, c, r, http.StatusUnauthorized)
		}
		for _, c := range outOfScope {
			p.expect("a token without the scope", c, r, http.StatusForbidden)
		}
	}
	try(put(p.buffer(forbiddenFrame), random(10)), p.reader)
	for _, keeper := range p.admin.Keepers() {
		try(put(p.at(keeper, ""), []byte(`{"period":"1s"}`)), p.reader)
		try(post(p.at(keeper, "/end"), []byte(`{"frames":2}`)), p.reader)
		try(put(p.at(keeper, "/passes/intruder"), []byte(`{}`)), p.reader, p.detector)
		try(remove(p.at(keeper, "")), p.reader, p.detector)
		try(post(p.at(keeper, "/passes/intruder/discard"), nil), p.reader, p.detector, p.physicist)
		file := keeper + "/v1/files/" + strings.Repeat("0", 32)
		try(put(file, random(10)), p.reader, p.detector)
		for _, url := range []string{file, p.at(keeper, "/bundles"), p.at(keeper, "/bundles/"+p.stream+"/any.tar"), p.at(keeper, "/passes/prompt"+p.frame(0)+"/result")} {
			try(get(url), p.detector)
		}
		// A token in the address may only read.
		inAddress := "?authz=" + url.QueryEscape("Bearer "+token)
		p.expect("a token in the address", p.nobody, get(p.at(keeper, "/catalog")+inAddress), http.StatusOK)
		p.expect("a false token in the address", p.nobody, get(p.at(keeper, "/catalog")+inAddress+"A"), http.StatusUnauthorized)
		p.expect("a token in the address", p.nobody, put(p.at(keeper, "/passes/intruder")+inAddress, []byte(`{}`)), http.StatusUnauthorized)
		listing := request{"PROPFIND", p.at(keeper, "/streams/"+p.stream+"/frames"), nil, []string{"Depth", "1"}}
		p.expect("reader", p.reader, listing, http.StatusMultiStatus)
		try(listing, p.detector)
		p.expect("admin", p.admin, put(p.at(keeper, p.frame(forbiddenFrame)), random(10)), http.StatusMethodNotAllowed)
		reads := []string{keeper + "/v1/status", keeper + "/v1/runs", keeper + "/v1/overview"}
		for _, path := range []string{"", "/catalog", "/streams/" + p.stream + "/frames", p.frame(0), p.frame(0) + "/story",
			"/passes/prompt", "/passes/prompt/results", "/passes/prompt" + p.frame(0)} {
			reads = append(reads, p.at(keeper, path))
		}
		for _, url := range reads {
			p.expect("reader", p.reader, get(url), http.StatusOK, http.StatusTemporaryRedirect)
			try(get(url), p.detector)
		}
	}
	for _, n := range p.with(roles...) {
		p.expect("no token", p.nobody, get(n.url()+"/healthz"), http.StatusOK)
		p.expect("reader", p.reader, get(n.url()+"/metrics"), http.StatusOK)
		try(get(n.url()+"/metrics"), p.detector)
		try(get(n.url()+"/debug/pprof/"), p.reader, p.detector)
		for _, path := range []string{"/healthz/../metrics", "/healthz/%2e%2e/metrics", "//metrics", "/debug/vars", "/debug/pprof/cmdline"} {
			a := p.nobody.Get(p.ctx, n.url()+path)
			p.require(!a.OK(), "no token: GET %s%s: %v", n.url(), path, a)
		}
	}
}

// physicistsToken tries what a physicist may do, and all that is kept from one.
func (p prober) physicistsToken() {
	p.expect("physicist", p.physicist, put(p.buffer(forbiddenFrame), random(10)), http.StatusForbidden)
	for i, keeper := range p.admin.Keepers() {
		own := p.at(keeper, fmt.Sprint("/passes/own-", i))
		p.expect("physicist", p.physicist, get(p.at(keeper, "/catalog")), http.StatusOK)
		p.expect("physicist", p.physicist, put(own, []byte(`{}`)), http.StatusCreated)
		for _, verb := range []string{"/pause", "/resume", "/cancel"} {
			p.expect("reader", p.reader, post(own+verb, nil), http.StatusForbidden)
			p.expect("physicist", p.physicist, post(own+verb, nil), http.StatusOK)
		}
		forbidden := []request{
			put(p.at(keeper, ""), []byte(`{"period":"1s"}`)),
			post(p.at(keeper, "/end"), []byte(`{"frames":2}`)),
			post(p.at(keeper, "/reopen"), nil),
			post(p.at(keeper, "/undelete"), nil),
			remove(p.at(keeper, "?force=true")),
			put(p.at(keeper, "/passes/prompt"), []byte(`{}`)),
			put(p.at(keeper, "/passes/%70rompt"), []byte(`{}`)),
			post(p.at(keeper, "/passes/%70rompt/cancel"), nil),
			post(keeper+"/v1/revocations", []byte(`{}`)),
			post(keeper+"/v1/ledger/restore", nil),
		}
		for _, verb := range []string{
			"pause", "resume", "cancel", "accept-failures", "accept-parameters",
			"accept-doubt", "switch-build",
		} {
			forbidden = append(forbidden, post(p.at(keeper, "/passes/prompt/"+verb), []byte(`{}`)))
		}
		for _, r := range forbidden {
			p.expect("physicist", p.physicist, r, http.StatusForbidden)
		}
	}
}

const ticketLife = time.Minute

// redirects replays and alters the address that a keeper sends a reader to.
func (p prober) redirects() {
	address := p.expect("reader", p.reader, get(p.keeper(p.frame(0))), http.StatusTemporaryRedirect).Header.Get("Location")
	issued := time.Now()
	parsed, err := url.Parse(address)
	if !p.require(err == nil && parsed.Query().Has("ticket") && !strings.Contains(address, p.reader.Token), "%q has a ticket, and not the token", address) {
		return
	}
	ticket := parsed.Query().Get("ticket")
	bare := "https://" + parsed.Host + parsed.Path
	for range 2 {
		p.expect("the ticket", p.nobody, get(address), http.StatusOK)
	}
	altered := []string{bare, bare + "?ticket=", strings.Replace(address, ticket, ticket[:len(ticket)/2], 1)}
	for i := range len(ticket) - 1 { // the last character of base64 has spare bits
		other := "A"
		if ticket[i] == 'A' {
			other = "B"
		}
		altered = append(altered, strings.Replace(address, ticket, ticket[:i]+other+ticket[i+1:], 1))
	}
	for _, base := range []string{address, bare + "?ticket=" + ticket} {
		altered = append(altered,
			strings.Replace(base, p.frame(0), p.frame(1), 1),
			strings.Replace(base, p.frame(0), "/passes/prompt"+p.frame(0), 1),
			strings.Replace(base, p.stream, p.admin.StreamNames()[len(p.admin.Streams)-1]+"x", 1),
			strings.Replace(base, fmt.Sprintf("/runs/%d/", p.run), fmt.Sprintf("/runs/%d/", p.run-1), 1),
			strings.Replace(base, parsed.Path, "/metrics", 1))
	}
	for _, n := range p.with("store", "keeper") {
		if n.Addr != parsed.Host {
			altered = append(altered, strings.Replace(address, parsed.Host, n.Addr, 1))
		}
	}
	for _, url := range altered {
		p.expect("an altered ticket", p.nobody, get(url), http.StatusUnauthorized, http.StatusForbidden)
	}
	for _, r := range []request{put(address, random(10)), remove(address)} {
		p.expect("a ticket that writes", p.nobody, r, http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound, http.StatusMethodNotAllowed)
	}
	api.Sleep(p.ctx, time.Until(issued.Add(ticketLife+2*time.Second)))
	p.expect("an expired ticket", p.nobody, get(address), http.StatusUnauthorized, http.StatusForbidden)
}
