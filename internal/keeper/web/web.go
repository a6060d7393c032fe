// Package web is the dashboard: a page built into the binary, and the Overview
// that it asks its keeper for every second. The page only draws. What it says is
// judged in package health.
package web

import (
	"bytes"
	"cmp"
	"embed"
	"fmt"
	"net/http"
	"path"
	"sync"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/parser"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/docs"
	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/keeper/health"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

//go:embed static
var static embed.FS

// policy keeps the page, which holds a token and shows programs' error messages,
// from loading anything from elsewhere or sending anything there.
const policy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// An Overview is all that the page shows.
type Overview struct {
	Status  client.Status  `json:"status"`
	History []health.Point `json:"history"`
	// Runs has the number of every run that is not deleted, the newest first. They are text, which JavaScript does not
	// round.
	Runs []string `json:"runs"`
	// Troubles has those of them that have any.
	Troubles map[string]Trouble `json:"troubles,omitempty"`
	// Run and Map are of the chosen run. Both are absent if there is no such run, and Map also if it is deleted.
	Run *client.Run `json:"run,omitempty"`
	Map *Map        `json:"map,omitempty"`
}

// A Trouble counts a run's lost frames and late results.
type Trouble struct {
	Lost int `json:"lost,omitempty"`
	Late int `json:"late,omitempty"`
}

// Serve offers the page to anyone. It holds no data, and asks for a token.
func Serve(s *wire.Server) {
	s.Public("GET /{$}", auth.None, serveFile)
	s.Public("GET /static/{file}", auth.None, serveFile)
	s.Public("GET /docs/{page}", auth.None, servePage)
}

func serveFile(w http.ResponseWriter, r *http.Request) error {
	name := cmp.Or(r.PathValue("file"), "index.html")
	w.Header().Set("Content-Security-Policy", policy)
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-cache")
	http.ServeFileFS(w, r, static, path.Join("static", path.Base(name)))
	return nil
}

// pages are the documents as HTML, by the names under which they link to each other. They are made once, since anyone may ask.
var pages = sync.OnceValue(func() map[string][]byte {
	markdown := goldmark.New(goldmark.WithExtensions(extension.Table), goldmark.WithParserOptions(parser.WithAutoHeadingID()))
	pages := map[string][]byte{}
	for _, file := range assert.Must(docs.Pages.ReadDir(".")) {
		var page bytes.Buffer
		fmt.Fprintf(&page, `<!doctype html><meta charset="utf-8"><title>%s</title><link rel="stylesheet" href="/static/style.css"><body class="document">`, file.Name())
		_ = markdown.Convert(assert.Must(docs.Pages.ReadFile(file.Name())), &page) // only writing can fail
		pages[file.Name()] = page.Bytes()
	}
	return pages
})

func servePage(w http.ResponseWriter, r *http.Request) error {
	page, ok := pages()[r.PathValue("page")]
	if !ok {
		return wire.Errorf(http.StatusNotFound, "a keeper has only the pages of docs/; the rest is in Butterfly's repository")
	}
	w.Header().Set("Content-Security-Policy", policy)
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	_, err := w.Write(page)
	return err
}
