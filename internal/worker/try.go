package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/attachment"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/program"
)

// A Trial is one task, whose inputs are files on this machine.
type Trial struct {
	// Program is a name in the cluster file.
	Program string
	// Frame names the task, and has its Parameters. Its Files are paths on this machine.
	program.Frame
	// Paths are those of the inputs. More than one make a task of several inputs, as Several does.
	Paths   []string
	Several bool
	// FrameAttributes are those of the inputs, in turn. It may be shorter than Paths.
	FrameAttributes []frame.Attributes
}

// An Outcome is what a task has made. One that has failed may still have a Log.
type Outcome struct {
	Output, Log []byte
	Files       []attachment.File
	ProgramID   string
	Used        work.Usage
}

// Try runs a task as the cluster file's first worker that has its `needs` would, but with no keeper and no store.
// It fails unless the task would succeed.
func Try(ctx context.Context, config *cluster.Config, trial Trial) (Outcome, error) {
	spec, known := config.Programs[trial.Program]
	if !known {
		return Outcome{}, fmt.Errorf("the cluster file has no program named %q", trial.Program)
	}
	only, self := *config, cluster.Node{Name: "try", Location: config.Sites[0], Role: cluster.Worker}
	workers := config.Select("", cluster.Worker)
	if i := slices.IndexFunc(workers, func(n *cluster.Node) bool { return n.Resources.Meet(spec.Needs) }); i >= 0 {
		self = *workers[i]
	}
	self.Memory = max(self.Memory, spec.Memory) // this machine may be smaller than the workers
	only.Programs, self.Dir = map[string]cluster.Program{trial.Program: spec}, ""
	w := &worker{node: &node.Node{Config: cluster.NewLive(&only), Self: &self, Log: slog.New(slog.DiscardHandler)}}
	w.programs = newPrograms(w.node)
	end, err := w.programs.open()
	if err != nil {
		return Outcome{}, err
	}
	defer end()
	var outcome Outcome
	err = repeatIfDisturbed(w.node.Log, func() (err error) {
		outcome, err = w.tryOnce(ctx, trial)
		return err
	})
	return outcome, err
}

func (w *worker) tryOnce(ctx context.Context, trial Trial) (Outcome, error) {
	t := &task{Frame: trial.Frame}
	defer w.programs.removeDirs(t)
	if err := w.stage(trial, t); err != nil {
		return Outcome{}, err
	}
	output, id, err := w.programs.runBuild(ctx, trial.Program, "", t)
	if err == nil {
		_, _, err = w.pack(trial.Program, frame.Key{}, output, t.made, nil)
	}
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return Outcome{Log: t.log}, err
	}
	return Outcome{output, t.log, t.made, id, t.used}, nil
}

// stage does for a trial what gather does for a lease.
func (w *worker) stage(trial Trial, t *task) (err error) {
	t.Files = map[string]string{}
	for name, path := range trial.Files {
		dir, err := newDirIn(w.programs.scratch.filesDir())
		if t.Files[name] = filepath.Join(dir, "file"); err == nil {
			err = copyInput(path, t.Files[name])
		}
		if err != nil {
			return err
		}
	}
	attributes := make([]frame.Attributes, len(trial.Paths))
	copy(attributes, trial.FrameAttributes)
	several := trial.Several || len(trial.Paths) > 1
	if !several {
		t.setAttributes(attributes[0])
	}
	onDisk := several || len(w.inputsOnDisk(protocol.Job{Program: trial.Program}, t)) > 0
	if !onDisk {
		t.Data, err = os.ReadFile(trial.Paths[0])
		t.Size = int64(len(t.Data))
	}
	if err = errors.Join(err, w.programs.makeDirs(trial.Program, t, onDisk)); err != nil || !onDisk {
		return err
	}
	for i, path := range trial.Paths {
		in := program.Input{Stream: t.Stream, Frame: t.N + uint32(i), Attributes: attributes[i].Map()}
		in.Path = t.inputPath(in)
		if err := copyInput(path, in.Path); err != nil {
			return err
		}
		t.Inputs = append(t.Inputs, in)
	}
	return t.listInputs()
}

func copyInput(from, to string) error {
	file, err := os.Open(from)
	if err != nil {
		return err
	}
	defer file.Close()
	return writeInput(to, file)
}
