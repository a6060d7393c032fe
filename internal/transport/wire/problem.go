package wire

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/digest"
)

const (
	maxJSON     = 4 << 20 // room for a pass over a long list of frames
	decodedJSON = 32      // what one byte of it may take once it is decoded
	maxProblem  = 64 << 10
)

type statusError struct {
	status int
	error
}

func (e *statusError) Unwrap() error { return e.error }

// Errorf is fmt.Errorf with an HTTP status. Returned by a handler, it becomes
// application/problem+json, and comes out of the caller's Call or Bulk again.
func Errorf(status int, format string, args ...any) error {
	return &statusError{status, fmt.Errorf(format, args...)}
}

// Status is the HTTP status in an error, or 0 if the peer gave no answer. In
// that case the request may or may not have taken effect.
func Status(err error) int {
	if e, ok := errors.AsType[*statusError](err); ok {
		return e.status
	}
	return 0
}

// problem is an RFC 9457 problem document.
type problem struct {
	Title  string `json:"title"`
	Status int    `json:"status"`
	Detail string `json:"detail"`
}

func writeProblem(w http.ResponseWriter, err error) {
	status := cmp.Or(Status(err), http.StatusInternalServerError)
	text := append(assert.Must(json.Marshal(problem{http.StatusText(status), status, err.Error()})), '\n')
	h := w.Header()
	h.Set("Content-Length", strconv.Itoa(len(text)))
	h.Set("Content-Type", "application/problem+json")
	if status == http.StatusUnauthorized {
		h.Set("WWW-Authenticate", "Bearer")
	}
	if errors.Is(err, auth.ErrIssuerAway) || errors.Is(err, auth.ErrUnheard) {
		h.Set("Retry-After", "1") // by this, a sender tells it from the 503 that refuses a frame for good
	}
	w.WriteHeader(status)
	_, _ = w.Write(text) // nobody is left to tell
}

// readProblem returns nil for a 2xx answer. It turns any other into an error, and closes it.
func readProblem(resp *http.Response) error {
	if resp.StatusCode/100 == 2 {
		return nil
	}
	defer resp.Body.Close()
	var p problem
	text, _ := io.ReadAll(io.LimitReader(resp.Body, maxProblem)) // the status alone is an answer
	_ = json.Unmarshal(text, &p)
	return Errorf(resp.StatusCode, "%s", cmp.Or(p.Detail, resp.Status))
}

// WriteJSON answers with v. What the request has reserved becomes the answer's size, and a GET for which there is no room gets 429.
func WriteJSON(w http.ResponseWriter, status int, v any) error {
	text, err := json.Marshal(v)
	if err != nil {
		return err
	}
	if resp, ok := w.(*response); ok {
		if err := resp.keep(len(text)); err != nil && resp.request.Method == http.MethodGet { // any other has had its effect
			return err
		}
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_, err = w.Write(append(text, '\n'))
	return err
}

// ReadJSON reads a request's body into v. An empty body leaves v as it is.
// An unknown key is refused, since one that is mistyped would otherwise change the outcome unnoticed.
func ReadJSON(r *http.Request, v any) error {
	body, err := digest.Check(r, r.Body, frame.NewHasher)
	if err != nil {
		return Errorf(http.StatusBadRequest, "%w", err)
	}
	text, err := readBounded(body, maxJSON)
	if err != nil || len(text) == 0 {
		return err
	}
	if err := Reserve(r.Context(), decodedJSON*int64(len(text))); err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := cmp.Or(json.Unmarshal(text, new(json.RawMessage)), decoder.Decode(v)); err != nil { // a Decoder ignores what follows a value
		return Errorf(http.StatusBadRequest, "the body is not JSON, or has a key or a value that is not supported: %.200s", err.Error())
	}
	if hasStrayNull(text) {
		return Errorf(http.StatusBadRequest, "the body is null, or has a null inside one of its values")
	}
	return nil
}

// hasStrayNull finds a null anywhere but as the value of one of the body's own keys, where it means that
// the key is absent. Elsewhere it would be decoded as a zero, and a parameter that is null would pass for an empty one.
func hasStrayNull(text []byte) bool {
	tokens := json.NewDecoder(bytes.NewReader(text))
	for depth := 0; ; {
		switch token, err := tokens.Token(); {
		case err != nil:
			return false
		case token == nil && depth != 1:
			return true
		case token == json.Delim('{') || token == json.Delim('['):
			depth++
		case token == json.Delim('}') || token == json.Delim(']'):
			depth--
		}
	}
}

func readBounded(body io.Reader, limit int64) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(body, limit+1))
	if err != nil {
		return nil, Errorf(http.StatusBadRequest, "the body did not arrive intact: %w", err)
	}
	if int64(len(data)) > limit {
		return nil, Errorf(http.StatusRequestEntityTooLarge, "the body is longer than %d bytes", limit)
	}
	return data, nil
}
