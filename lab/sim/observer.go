package sim

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// shown is what one life of a keeper has shown of a stream.
type shown struct {
	known                           uint32
	saved, lost, throttled, missing frame.Set // in its latest catalog
	done                            frame.Set
}

func (p *process) newClient() *http.Client {
	return &http.Client{Transport: &http.Transport{
		DialContext:         func(context.Context, string, string) (net.Conn, error) { return p.accept(p.machine, nil) },
		TLSClientConfig:     &tls.Config{RootCAs: p.world.roots},
		MaxIdleConnsPerHost: 64,
		DisableCompression:  true,
	}}
}

// ask is askFor where the answer is JSON. read may be nil.
func (p *process) ask(method, path string, body []byte, read func(*json.Decoder) error) (status int, err error) {
	return p.askFor(method, path, body, func(answer io.Reader) error {
		if read == nil {
			return nil
		}
		return read(json.NewDecoder(answer))
	})
}

// askFor makes a request of the public interface, below /v1/ unless the path begins with
// a slash. It has read take an answer that is a success. The status is 0 if none came.
func (p *process) askFor(method, path string, body []byte, read func(io.Reader) error) (status int, err error) {
	return p.askWith(p.world.token, "", method, path, body, read)
}

// A refusal is an answer that is no success, with the version that it names.
type refusal struct {
	error
	version string
}

func (p *process) askWith(
	token, version, method, path string, body []byte, read func(io.Reader) error,
) (status int, err error) {
	if !strings.HasPrefix(path, "/") {
		path = "/v1/" + path
	}
	request := value(http.NewRequestWithContext(p.alive, method, "https://"+p.Addr+path, bytes.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set(client.DoubtHeader, "true") // so that a cut-off site's listings are judged too
	if a := p.world.attributesOfPut(method, request.URL.Path); a != "" {
		request.Header.Set(frame.AttributesHeader, string(a))
	}
	if version != "" {
		request.Header.Set(client.VersionHeader, version)
	}
	response, err := p.client.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if response.StatusCode/100 == 2 {
		err = read(response.Body)
	}
	if rest, _ := io.ReadAll(response.Body); response.StatusCode/100 != 2 {
		err = fmt.Errorf("%s: %s", response.Status, bytes.TrimSpace(rest))
		err = refusal{err, response.Header.Get(client.VersionHeader)}
	}
	return response.StatusCode, err
}

// observe polls a keeper's catalog and follows its results, for as long as it lives.
// A keeper is held to all that its site had shown as saved before it started.
func (p *process) observe() {
	w := p.world
	for _, s := range w.streams {
		p.shown = append(p.shown, shown{saved: s.savedAt[p.location]})
	}
	go func() {
		for clock.Sleep(p.alive, about(w.Poll)) {
			p.noCatalog = p.askCatalog()
		}
	}()
	if w.NotesLimits {
		go p.noteLimits()
	}
	if w.Reads {
		go func() {
			for clock.Sleep(p.alive, about(w.Poll)) {
				p.readSaved()
			}
		}()
	}
	if w.ListsFrom > 0 {
		go func() {
			for wait := w.ListsFrom; clock.Sleep(p.alive, wait); wait = about(w.Poll) {
				p.listSaved()
			}
		}()
	}
	go func() {
		for cursor := ""; clock.Sleep(p.alive, w.Poll); {
			_ = p.listResults("?follow=true&after="+url.QueryEscape(cursor), func(s *stream, r client.Result) { // it goes on from the cursor
				if p.shown[s.index].done.Has(r.Frame) {
					w.broken(4, "%s lists a result for %s twice", p.Name, s.outputs().At(r.Frame))
				}
				w.figures.ListedLate = max(w.figures.ListedLate, time.Since(r.Committed))
				cursor, p.shown[s.index].done = r.Cursor, p.shown[s.index].done.With(r.Frame)
			})
		}
	}()
}

// readSaved is the check of Setup.Reads. It follows no redirect.
func (p *process) readSaved() {
	var paths []string
	if s := p.world.streams[0]; !s.saved.Empty() {
		paths = []string{fmt.Sprint("runs/", run), s.raw().At(s.saved.End() - 1).String()}
	}
	for _, r := range p.world.runs {
		if slices.ContainsFunc(r.calls, func(c *call) bool { return c.Verb == OpenRun && c.succeeded() }) {
			paths = append(paths, fmt.Sprint("runs/", r.number))
		}
	}
	for _, path := range paths {
		if !p.checkNotDenied(path) {
			return
		}
	}
}

// checkNotDenied asks a keeper for something that exists, and reports whether it answered.
func (p *process) checkNotDenied(path string) (answered bool) {
	request := value(http.NewRequestWithContext(p.alive, http.MethodGet, "https://"+p.Addr+"/v1/"+path, nil))
	request.Header.Set("Authorization", "Bearer "+p.world.token)
	response, err := p.client.Transport.RoundTrip(request)
	if err != nil {
		return false
	}
	body, _ := io.ReadAll(response.Body)
	response.Body.Close()
	if response.StatusCode == http.StatusNotFound {
		p.world.broken(3, "%s denies %s, which has been confirmed: %s", p.Name, path, body)
	}
	return true
}

// listSaved is the check of Setup.ListsFrom.
func (p *process) listSaved() {
	s := p.world.streams[0]
	unlisted := p.shown[s.index].saved
	status, err := p.ask(http.MethodGet, s.raw().String()+"/frames", nil, func(lines *json.Decoder) error {
		for lines.More() {
			var f client.Frame
			if err := lines.Decode(&f); err != nil {
				return err
			}
			unlisted = unlisted.Minus(frame.Span(f.Frame, f.Frame+1))
		}
		return nil
	})
	if status != 0 && p.alive.Err() == nil && (err != nil || !unlisted.Empty()) {
		p.world.broken(3, "%s does not list the frames %v of %s: %v", p.Name, unlisted, s.name, err)
	}
}

func (p *process) askCatalog() error {
	if p.world.ChangesKeepers {
		for _, s := range p.world.streams {
			p.shown[s.index].saved = s.savedAt[p.location]
		}
	}
	var catalog client.Catalog
	_, err := p.ask(http.MethodGet, fmt.Sprintf("runs/%d/catalog", run), nil, func(d *json.Decoder) error { return d.Decode(&catalog) })
	if err != nil || p.life != p {
		return err
	}
	entries := map[string]client.StreamCatalog{}
	for _, entry := range catalog.Streams {
		entries[entry.Stream] = entry
	}
	for _, s := range p.world.streams {
		p.world.checkCatalog(p, s, entries[s.name], catalog.AsOf)
	}
	p.settled = catalog.Settled
	return nil
}

// framesIn is the frames of those gaps that match.
func framesIn(gaps []client.Gap, match func(client.Gap) bool) (frames frame.Set) {
	for _, g := range gaps {
		if match == nil || match(g) {
			frames = frames.Union(frame.Span(g.From, g.To))
		}
	}
	return frames
}

// listResults checks each result that the keeper lists, and hands it on.
func (p *process) listResults(query string, each func(*stream, client.Result)) error {
	return p.list(run, frame.Prompt, query, func(r client.Result) {
		s := p.world.byName[r.Stream]
		p.world.checkResult(p.machine, s, r)
		each(s, r)
	})
}

func (p *process) list(run uint64, pass, query string, each func(client.Result)) error {
	_, err := p.ask(http.MethodGet, fmt.Sprintf("runs/%d/passes/%s/results%s", run, pass, query), nil, func(lines *json.Decoder) error {
		for {
			var r client.Result
			if err := lines.Decode(&r); errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return err
			}
			each(r)
		}
	})
	return err
}
