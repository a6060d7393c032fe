// Package openapi serves the description of the public interface, which is written by hand in openapi.yaml.
// This package's tests hold it to the routes and to the client's types, and python/tests/test_openapi.py to a running cluster.
package openapi

import (
	_ "embed"
	"encoding/json"
	"net/http"
	"sync"

	"go.yaml.in/yaml/v3"

	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

//go:embed openapi.yaml
var source []byte

var description = sync.OnceValues(func() ([]byte, error) {
	var parsed map[string]any
	if err := yaml.Unmarshal(source, &parsed); err != nil {
		return nil, err
	}
	text, err := json.Marshal(parsed)
	return append(text, '\n'), err
})

// Serve offers the description to anyone, since it holds no data. It goes out as JSON, because not every tool knows YAML's merge keys.
func Serve(s *wire.Server) {
	s.Public("GET /v1/openapi.json", auth.None, func(w http.ResponseWriter, _ *http.Request) error {
		text, err := description()
		if err != nil {
			return err
		}
		w.Header().Set("Content-Type", "application/json")
		_, err = w.Write(text)
		return err
	})
}
