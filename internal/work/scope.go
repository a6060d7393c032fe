package work

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

// A Scope says which of its task's inputs an attempt is given. The keeper fixes it with the lease, and the result keeps it.
// Its sets are text, so that leases and results can be compared.
type Scope struct {
	// Length is how many inputs the task has of each stream. The run's end cuts the last task short.
	Length uint32
	// Without is Missing, and Instead is Replaced.
	Without, Instead string
	// Joined is the task's streams that came to the run after the pass began, with spaces between them.
	Joined string
}

// Missing is the inputs that the attempt does without. They are numbered from 0, stream after stream.
func (s Scope) Missing() frame.Set {
	missing, _ := frame.ParseSet(s.Without) // a keeper wrote it
	return missing
}

// Replaced is the inputs, numbered likewise, in whose place the attempt reads a redo's output, by the redo's name.
func (s Scope) Replaced() map[string]frame.Set {
	replaced := map[string]frame.Set{}
	for entry := range strings.FieldsSeq(s.Instead) {
		redo, places, _ := strings.Cut(entry, "=")
		replaced[redo], _ = frame.ParseSet(places) // a keeper wrote it
	}
	return replaced
}

// FormatReplaced makes a Scope's Instead.
func FormatReplaced(replaced map[string]frame.Set) string {
	var entries []string
	for _, redo := range slices.Sorted(maps.Keys(replaced)) {
		if !replaced[redo].Empty() {
			entries = append(entries, redo+"="+replaced[redo].String())
		}
	}
	return strings.Join(entries, " ")
}

// IsZero reports whether the task is one frame, and so needs no Scope.
func (s Scope) IsZero() bool { return s.Length == 0 }

// MarshalCBOR writes an array. It has the last two fields only if one is set, since earlier builds know just the first two.
func (s Scope) MarshalCBOR() ([]byte, error) {
	if s.Instead == "" && s.Joined == "" {
		return cbor.Marshal([]any{s.Length, s.Without})
	}
	return cbor.Marshal([]any{s.Length, s.Without, s.Instead, s.Joined})
}

// UnmarshalCBOR reads either form.
func (s *Scope) UnmarshalCBOR(data []byte) error {
	var values []cbor.RawMessage
	if err := cbor.Unmarshal(data, &values); err != nil {
		return err
	}
	if len(values) != 2 && len(values) != 4 {
		return errors.New("a scope has two fields or four")
	}
	*s = Scope{}
	for i, field := range []any{&s.Length, &s.Without, &s.Instead, &s.Joined}[:len(values)] {
		if err := cbor.Unmarshal(values[i], field); err != nil {
			return err
		}
	}
	return nil
}
