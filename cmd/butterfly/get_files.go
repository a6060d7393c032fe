package main

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/halcyon-daq/butterfly/client"
)

// getFiles fetches all the files of a task, into the directory beside its output's path.
func (g *getter) getFiles(ctx context.Context, task client.Name, output string) error {
	files, err := g.client.OutputFiles(ctx, task)
	for i := 0; i < len(files) && err == nil; i++ {
		err = g.getFile(ctx, task, files[i].Name, output)
	}
	return err
}

func (g *getter) getFile(ctx context.Context, task client.Name, file, output string) error {
	r, err := g.client.OpenFile(ctx, task, file) // it refuses a name that would lead elsewhere
	if err != nil {
		return fmt.Errorf("file %s: %w", file, err)
	}
	defer r.Close()
	return g.save(r, filepath.Join(output+".files", file))
}
