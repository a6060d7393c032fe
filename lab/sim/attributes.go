package sim

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// attributesOf is what the detector says about a frame. They are part of its true sum, so every check of a copy's
// bytes checks them too.
func (w *world) attributesOf(key frame.Key) frame.Attributes {
	if !w.Attributes || key.Run != run || key.Pass != "" || key.N%2 == 0 {
		return ""
	}
	return frame.Attributes(fmt.Sprintf(`{"name": "%s-%d.raw"}`, key.Stream, key.N))
}

// attributesOfPut is attributesOf, if a request sends a frame.
func (w *world) attributesOfPut(method, path string) frame.Attributes {
	key, err := frame.ParsePath(strings.TrimPrefix(path, "/v1/"))
	if method != http.MethodPut || err != nil {
		return ""
	}
	return w.attributesOf(key)
}

// sumOfGiven is the sum of a frame as a program has been given it.
func sumOfGiven(data []byte, attributes map[string]string) frame.Sum {
	return value(frame.AttributesOf(attributes)).Mix(frame.SumOf(data))
}
