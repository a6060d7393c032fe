// Package openapi serves the description of the public interface, which is written by hand in openapi.yaml.
// This package's tests hold it to the routes and to the client's types, and python/tests/test_openapi.py to a running cluster.
package openapi

import (
	_ "embed"
	"net/http"
	"sync"

	"go.yaml.in/yaml/v3"

	"github.com/halcyon-daq/butterfly/internal/auth"
	"github.com/halcyon-daq/butterfly/internal/wire"
)

//go:embed openapi.yaml
var source []byte

var description = sync.OnceValues(func() (parsed map[string]any, _ error) {
	err := yaml.Unmarshal(source, &parsed)
	return parsed, err
})

// Serve offers the description to anyone, since it holds no data. It goes out as JSON, because not every tool knows YAML's merge keys.
func Serve(s *wire.Server) {
	s.Public("GET /v1/openapi.json", auth.None, func(w http.ResponseWriter, _ *http.Request) error {
		parsed, err := description()
		if err != nil {
			return err
		}
		return wire.WriteJSON(w, http.StatusOK, parsed)
	})
}
