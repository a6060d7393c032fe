package audit

import (
	"context"
	"maps"
	"net/http"
	"slices"

	"github.com/halcyon-daq/butterfly/client"
)

// An Origin is an output, or one of the things that it was made from.
type Origin struct {
	// Depth is 0 for the output itself, 1 for what its task read, and so on. Each follows the output that it went into.
	Depth int `json:"depth"`
	client.Input
	// File is its name among a pass's files, if it is one.
	File string `json:"file,omitempty"`
	// Result and Pass say how an output was made, the first time that it is listed.
	Result *client.Result   `json:"result,omitempty"`
	Pass   *client.PassSpec `json:"pass,omitempty"`
	// RunDeleted says that no more is known of it.
	RunDeleted bool `json:"run_deleted,omitempty"`
}

// Provenance calls each with an output, and then with its files and inputs, and with theirs in turn, down to a depth.
func Provenance(ctx context.Context, c *client.Client, output client.Name, depth int, each func(Origin)) error {
	t := &tracer{client: c, maxDepth: depth, each: each, passes: map[client.Name]*client.PassSpec{}, files: map[string]bool{}}
	return t.trace(ctx, Origin{Input: client.Input{Path: output.String()}})
}

type tracer struct {
	client   *client.Client
	maxDepth int
	each     func(Origin)
	passes   map[client.Name]*client.PassSpec // by run and pass
	files    map[string]bool                  // those that have been traced; every task of a pass has the same
}

func (t *tracer) trace(ctx context.Context, o Origin) error {
	name, err := client.ParseName(o.Path)
	if err != nil {
		return err
	}
	if !name.IsOutput() || o.Missing || o.Depth == t.maxDepth || t.files[o.Path] && o.File != "" {
		t.each(o)
		return nil
	}
	if o.File != "" {
		t.files[o.Path] = true
	}
	result, err := t.client.Result(ctx, name)
	if o.RunDeleted = o.File != "" && client.StatusOf(err) == http.StatusGone; o.RunDeleted {
		t.each(o)
		return nil
	} else if err != nil {
		return err
	}
	if o.Pass, err = t.pass(ctx, name); err != nil {
		return err
	}
	inputs := result.Inputs
	o.Result, o.Checksum, result.Inputs = &result, result.Checksum, nil
	t.each(o)

	var from []Origin
	files := o.Pass.FilesOf(result)
	for _, file := range slices.Sorted(maps.Keys(files)) {
		from = append(from, Origin{File: file, Input: files[file]})
	}
	for _, in := range inputs {
		from = append(from, Origin{Input: in})
	}
	for _, next := range from {
		next.Depth = o.Depth + 1
		if err := t.trace(ctx, next); err != nil {
			return err
		}
	}
	return nil
}

func (t *tracer) pass(ctx context.Context, output client.Name) (*client.PassSpec, error) {
	id := client.Name{Run: output.Run, Pass: output.Pass}
	if t.passes[id] == nil {
		pass, err := t.client.Pass(ctx, id.Run, id.Pass)
		if err != nil {
			return nil, err
		}
		pass.Only = nil // it says nothing of one task, and can be long
		t.passes[id] = &pass.PassSpec
	}
	return t.passes[id], nil
}
