// Package web is the dashboard: a page built into the binary, and the Overview
// that it asks its keeper for every second. The page only draws. What it says is
// judged in package health.
package web

import (
	"cmp"
	"embed"
	"net/http"
	"path"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/auth"
	"github.com/halcyon-daq/butterfly/internal/keeper/health"
	"github.com/halcyon-daq/butterfly/internal/wire"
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
	// Map is absent until there is a run.
	Map *Map `json:"map,omitempty"`
}

// Serve offers the page to anyone. It holds no data, and asks for a token.
func Serve(s *wire.Server) {
	s.Public("GET /{$}", auth.None, serveFile)
	s.Public("GET /static/{file}", auth.None, serveFile)
}

func serveFile(w http.ResponseWriter, r *http.Request) error {
	name := cmp.Or(r.PathValue("file"), "index.html")
	w.Header().Set("Content-Security-Policy", policy)
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-cache")
	http.ServeFileFS(w, r, static, path.Join("static", path.Base(name)))
	return nil
}
