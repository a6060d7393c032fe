package work

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A Scope says which of its task's inputs an attempt is given. The keeper fixes it with the lease, and the result keeps
// it.
// Its sets are text, so that leases and results can be compared.
type Scope struct {
	// Length is how many inputs the task has of each stream. The run's end cuts the last task short.
	Length uint32
	// First is how many numbers at the start of the task's span no stream owes. The Length begins after them.
	First uint32
	// Outside is the places, numbered as in Missing, that lie outside their streams' extents and so are no inputs.
	Outside string
	// Without is Missing, and Instead is Replaced.
	Without, Instead string
	// Joined is the task's streams that came to the run after the pass began, with spaces between them.
	Joined string
	// Skipped is the withdrawn outputs of each rolling file, in whose place the attempt reads an earlier one.
	// It is written as Instead is, and is the only field that a task of one frame can have.
	Skipped string
}

// NotOwed is Outside, as a set.
func (s Scope) NotOwed() frame.Set {
	outside, _ := frame.ParseSet(s.Outside) // a keeper wrote it
	return outside
}

// Missing is the inputs that the attempt does without. They are numbered from 0, stream after stream.
func (s Scope) Missing() frame.Set {
	missing, _ := frame.ParseSet(s.Without) // a keeper wrote it
	return missing
}

// Replaced is the inputs, numbered likewise, in whose place the attempt reads a redo's output, by the redo's name.
func (s Scope) Replaced() map[string]frame.Set { return namedSets(s.Instead) }

// SkippedOf is what Skipped says of one file.
func (s Scope) SkippedOf(file string) frame.Set { return namedSets(s.Skipped)[file] }

func namedSets(text string) map[string]frame.Set {
	sets := map[string]frame.Set{}
	for entry := range strings.FieldsSeq(text) {
		name, numbers, _ := strings.Cut(entry, "=")
		sets[name], _ = frame.ParseSet(numbers) // a keeper wrote it
	}
	return sets
}

// FormatReplaced makes a Scope's Instead or Skipped.
func FormatReplaced(replaced map[string]frame.Set) string {
	var entries []string
	for _, redo := range slices.Sorted(maps.Keys(replaced)) {
		if !replaced[redo].Empty() {
			entries = append(entries, redo+"="+replaced[redo].String())
		}
	}
	return strings.Join(entries, " ")
}

// OneFrame reports whether the task is one frame, and so has no list of inputs.
func (s Scope) OneFrame() bool { return s.Length == 0 }

// MarshalCBOR writes an array. It leaves out the later fields while they are empty.
func (s Scope) MarshalCBOR() ([]byte, error) {
	if s.First != 0 || s.Outside != "" {
		return cbor.Marshal([]any{s.Length, s.Without, s.Instead, s.Joined, s.Skipped, s.First, s.Outside})
	}
	if s.Skipped != "" {
		return cbor.Marshal([]any{s.Length, s.Without, s.Instead, s.Joined, s.Skipped})
	}
	if s.Instead == "" && s.Joined == "" {
		return cbor.Marshal([]any{s.Length, s.Without})
	}
	return cbor.Marshal([]any{s.Length, s.Without, s.Instead, s.Joined})
}

// UnmarshalCBOR reads each form.
func (s *Scope) UnmarshalCBOR(data []byte) error {
	var values []cbor.RawMessage
	if err := cbor.Unmarshal(data, &values); err != nil {
		return err
	}
	if len(values) != 2 && len(values) != 4 && len(values) != 5 && len(values) != 7 {
		return errors.New("a scope has two, four, five or seven fields")
	}
	*s = Scope{}
	fields := []any{&s.Length, &s.Without, &s.Instead, &s.Joined, &s.Skipped, &s.First, &s.Outside}
	for i, field := range fields[:len(values)] {
		if err := cbor.Unmarshal(values[i], field); err != nil {
			return err
		}
	}
	return nil
}
