package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/audit"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func init() {
	cmd := &cobra.Command{
		Use:   "get RUN [STREAM [FRAMES]]",
		Short: "Fetch frames, or a pass's outputs for them",
		Long: `Fetch frames, or with --pass that pass's outputs for them. FRAMES is like 7 or 0-4,9.

They go to standard output one after another, or with --dir each to its own file,
which appears only once its checksum has been checked. A task's own files are then fetched
too, into a directory that is named as its output is, with .files at the end. They replace all
that it has. With --file and --dir it goes on past tasks that lack the file, and counts them.

Without FRAMES it fetches all that the run or the stream has, and needs --dir. It says how many
frames are lost or have failed, and exits 3 if more are still to come.

--since and --until choose frames by their detector's time, or else by when they reached
a buffer. With --names, a frame's file has the name that it was sent with. It keeps its
number if that name is not a plain file's, or is another frame's or another file's.

If an output has been replaced for good, it fetches the replacement. If it is only out of reach,
and a redo has made other bytes, it fetches neither, and exits 3. If it is incomplete and
awaits a redo, it fetches it all the same, and exits 3.
With FRAMES, --local fetches no replacement, and exits 3 if the site knows its copy to be incomplete.`,
		Args: cobra.RangeArgs(1, 3),
	}
	pass := cmd.Flags().String("pass", "", "fetch this pass's outputs")
	dir := cmd.Flags().String("dir", "", "write files named RUN.STREAM.FRAME[.PASS] here")
	// This shows that one site's own copy is sound; there is no gain to measure. It is off because the read then fails where another copy would
	// do. Turn it on to check a site. See journal/reads-that-yield.md.
	local := cmd.Flags().Bool("local", false, "read --site's own copy or fail")
	checksum := cmd.Flags().String("checksum", "", "of different bytes sent as one frame, fetch those with this `SUM`")
	file := cmd.Flags().String("file", "", "fetch each task's file of this `NAME`, in place of its output")
	var wanted choice
	wanted.addFlags(cmd)
	cmd.MarkFlagsMutuallyExclusive("file", "local")
	cmd.MarkFlagsMutuallyExclusive("file", "checksum")
	root.AddCommand(onRun(cmd, func(ctx context.Context, s *session, run uint64, args []string) error {
		if *local && s.site == "" || (s.json || len(args) < 2) && *dir == "" {
			return cli.UsageError(errors.New("--local needs --site; --json, or a whole run or stream, needs --dir"))
		}
		if *checksum != "" && (len(args) < 2 || *pass != "") {
			return cli.UsageError(errors.New("--checksum needs a stream and a frame, and no --pass"))
		}
		if err := wanted.check(*dir); err != nil {
			return cli.UsageError(err)
		}
		g := getter{session: s, dir: *dir, local: *local, checksum: *checksum, file: *file, choice: wanted}
		if *file != "" {
			*pass = cmp.Or(*pass, client.Prompt)
		}
		if len(args) == 2 {
			return g.getNumbered(ctx, client.Name{Run: run, Pass: *pass, Stream: args[0]}, args[1])
		}
		stream := strings.Join(args, "")
		if err := g.choose(ctx, run, stream, nil); err != nil {
			return err
		}
		return cmp.Or(g.getAll(ctx, run, *pass, stream), g.checkFile(false))
	}))
}

// getNumbered fetches the frames of one stream that the user has listed, or their outputs.
func (g *getter) getNumbered(ctx context.Context, name client.Name, list string) error {
	frames, err := frame.ParseSet(list)
	if err != nil {
		return cli.UsageError(err)
	}
	if err := g.choose(ctx, name.Run, name.Stream, frames); err != nil {
		return err
	}
	if frames, err = g.narrow(name.Stream, frames); err != nil {
		return err
	}
	if g.local {
		return g.getOwnCopies(ctx, name, frames)
	}
	return cmp.Or(g.getSome(ctx, name, frames), g.checkFile(true))
}

type getter struct {
	*session
	choice
	dir      string
	local    bool
	checksum string
	file     string
	printing sync.Mutex
	lack     atomic.Pointer[error] // why a whole run lacks something that its manifest lists

	withFile, withoutFile atomic.Int64 // tasks that have the file, and that lack it
}

type fetched struct {
	File     string `json:"file"`
	Size     int64  `json:"size"`
	Checksum string `json:"checksum"`
	// Attributes are a frame's.
	Attributes map[string]string `json:"attributes,omitempty"`
}

// getOwnCopies is getSome for one site's copies. It takes no replacement, and asks no other site,
// so it fails only for an output that this site knows to be incomplete.
func (g *getter) getOwnCopies(ctx context.Context, name client.Name, frames frame.Set) (doubt error) {
	site := *g.client.At(g.site)
	site.Patience = 0
	for name.Frame = range frames.All() {
		if err := g.getFrom(ctx, name, ""); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		if name.Pass != "" && doubt == nil {
			result, _ := site.Outcome(ctx, name) // a site that is cut off gives what it knows with the error
			doubt = cmp.Or(checkOwnBytes(name, result), result.CheckDoubt(name.Pass))
		}
	}
	return doubt
}

// getSome fetches some frames or outputs of one stream.
func (g *getter) getSome(ctx context.Context, name client.Name, frames frame.Set) error {
	var doubt error
	for o := range g.openAhead(ctx, name, frames) {
		name, result := o.name, o.result
		if errors.Is(o.resultErr, client.ErrBehind) {
			doubt = fmt.Errorf("cannot tell whether the outputs are whole: %w", o.resultErr)
		} else if o.resultErr != nil {
			return fmt.Errorf("%s: %w", name, o.resultErr)
		}
		if _, err := result.Output(name.Run, name.Pass); err != nil {
			return err
		}
		doubt = cmp.Or(doubt, result.Check(name.Pass), result.CheckDoubt(name.Pass))
		if result.ReplacedIn != "" {
			fmt.Fprintf(g.notes, "Note: %s is replaced in pass %s, and is fetched from there.\n", name, result.ReplacedIn)
		}
		if err := g.take(ctx, o); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	if name.Pass != "" {
		g.adviseOnPass(ctx, name.Run, name.Pass)
	}
	return doubt
}

// adviseOnPass says if a pass is stalled. If a conflict is the reason, its outputs may not be the ones that were meant.
func (s *session) adviseOnPass(ctx context.Context, run uint64, pass string) {
	once := *s.client
	once.Patience = 0
	if p, err := once.Pass(ctx, run, pass); err == nil && p.Stalled != "" {
		fmt.Fprintf(s.notes, "Note: pass %s is stalled: %s\n", pass, p.Stalled)
	}
}

// getsAtOnce hides the round trips to a keeper and a store.
const getsAtOnce = 8

// getAll fetches a run's frames or a pass's outputs: those of one stream, or of all if that is empty.
// It goes by the manifest, and not by what a site can serve now, so that it leaves nothing out unsaid.
func (g *getter) getAll(ctx context.Context, number uint64, pass, stream string) error {
	run, err := g.client.RunWithoutPasses(ctx, number)
	if err != nil {
		return err
	}
	if run.Passes = nil; pass != "" { // asked for by name, since a keeper without the ledger leaves passes out of the run
		p, err := g.client.Pass(ctx, number, pass)
		if err != nil {
			return err
		}
		run.Passes = []client.Pass{p}
	}
	var doubt error
	states, replaced, partial := map[string]int{}, 0, 0
	group, getting := errgroup.WithContext(ctx)
	group.SetLimit(getsAtOnce)
	err = audit.Outline(getting, g.client, run, func(row audit.Row) error {
		if row.Pass != pass || stream != "" && row.Stream != stream {
			return nil
		}
		name := client.Name{Run: number, Pass: pass, Stream: row.Stream, Frame: uint32(row.Frame)}
		result := client.Result{Stream: name.Stream, Frame: name.Frame, Redo: row.Redo, ReplacedIn: row.ReplacedIn, Provisional: row.State == audit.OutOfReach}
		_, outOfReach := result.Output(number, pass)
		doubt = cmp.Or(doubt, result.Check(pass), outOfReach)
		state, err := g.stateOf(getting, name, row)
		if err != nil {
			return err
		}
		if row.ReplacedIn != "" && state == client.OK {
			replaced++
		} else if state == client.OK && len(row.MissingInputs) > 0 {
			partial++
		}
		if states[state]++; slices.Contains([]string{client.Saved, client.Held, client.OK}, state) {
			group.Go(func() error { return g.getOneOfAll(getting, name, row.ReplacedIn) })
		} else if state == client.Failed && row.ReplacedIn != "" { // an earlier get may have left what this replaces
			err = errors.Join(os.RemoveAll(g.pathOf(name)), os.RemoveAll(g.pathOf(name)+filesSuffix))
		}
		return cmp.Or(err, getting.Err())
	})
	if err := cmp.Or(group.Wait(), err); err != nil {
		return err
	}
	for _, state := range []string{client.Lost, client.Failed, audit.OutputLost, audit.OutOfReach} {
		if states[state] > 0 {
			fmt.Fprintf(g.notes, "Note: %d have no file, since their state is %s. `butterfly export` lists them.\n", states[state], state)
		}
	}
	if pass != "" && run.Passes[0].Lost > 0 {
		fmt.Fprintf(g.notes, "Note: %d of the pass's frames are lost, and have no output or were left out of one. `butterfly gaps %d` lists them.\n", run.Passes[0].Lost, number)
	}
	if partial > 0 {
		fmt.Fprintf(g.notes, "Note: %d outputs were made without some of their inputs. `butterfly export` lists them.\n", partial)
	}
	if replaced > 0 {
		fmt.Fprintf(g.notes, "Note: %d outputs have been replaced, and their files are the replacements. `butterfly export` lists them.\n", replaced)
	}
	if run.BeyondEnd > 0 {
		fmt.Fprintf(g.notes, "Note: this leaves out run %d's %d frames that were sent beyond its end. `butterfly gaps %[1]d` lists them.\n", number, run.BeyondEnd)
	}
	switch {
	case g.lack.Load() != nil:
		return *g.lack.Load()
	case pass != "" && !run.Passes[0].Complete:
		return run.Passes[0].Check()
	case doubt != nil:
		return doubt
	case pass == "" && (!run.Settled || states[client.Buffered]+states[client.Unknown] > 0):
		return fmt.Errorf("run %d is %w: it is open, or has frames that are neither saved nor lost", number, client.ErrIncomplete)
	case len(states) == 0 && stream != "":
		return cli.Exit(exitNotFound, fmt.Errorf("run %d has nothing of stream %s", number, stream))
	case pass != "":
		state, err := g.client.Pass(ctx, number, pass)
		return cmp.Or(err, state.CheckDoubt())
	}
	return nil
}

// stateOf is the state of what would be fetched for a row: a frame, an output even if it is incomplete, or its replacement.
func (g *getter) stateOf(ctx context.Context, name client.Name, row audit.Row) (string, error) {
	if row.State == audit.OutOfReach || row.ReplacedIn == "" && row.State != audit.Incomplete {
		return row.State, nil
	}
	name.Pass = cmp.Or(row.ReplacedIn, name.Pass)
	result, err := g.client.Outcome(ctx, name)
	if result.OutputLost {
		return audit.OutputLost, err
	}
	return result.Status, err
}

func (g *getter) open(ctx context.Context, name client.Name) (*client.Reader, error) {
	switch {
	case g.checksum != "" && g.local:
		return g.client.At(g.site).OpenContent(ctx, name, g.checksum)
	case g.checksum != "":
		return g.client.OpenContent(ctx, name, g.checksum)
	case g.local:
		return g.client.OpenAt(ctx, g.site, name)
	}
	return g.client.Open(ctx, name)
}

// getOneOfAll is getFrom, but the rest of a run is fetched though a frame has two contents, or something was lost
// after the manifest was read.
func (g *getter) getOneOfAll(ctx context.Context, name client.Name, redo string) error {
	if g.leavesOut(name) {
		return nil
	}
	err := g.getFrom(ctx, name, redo)
	switch status := client.StatusOf(err); {
	case status == http.StatusConflict:
		g.lack.Store(&err)
	case status == http.StatusGone:
		g.lack.Store(new(fmt.Errorf("what was fetched is %w, since %s went meanwhile: %s", client.ErrIncomplete, name,
			err.Error())))
	case err != nil:
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// getFrom fetches one frame or output, or else its replacement in a redo. With --dir it names the file as soon as that is whole.
func (g *getter) getFrom(ctx context.Context, name client.Name, redo string) error {
	o := &opening{name: name, result: client.Result{ReplacedIn: redo}}
	if g.file == "" {
		if o.reader, o.openErr = g.open(ctx, o.source()); o.openErr == nil {
			defer o.reader.Close()
		}
	}
	return g.take(ctx, o)
}

// take is the rest of getFrom, for what has been opened.
func (g *getter) take(ctx context.Context, o *opening) error {
	path := g.pathOf(o.name)
	if g.file != "" {
		return g.getFile(ctx, o.source(), path)
	} else if o.openErr != nil {
		return o.openErr
	} else if f, named := g.named[o.name]; named {
		return g.saveNamed(o.reader, f, path)
	}
	if err := g.save(o.reader, path); err != nil || o.name.Pass == "" || g.dir == "" {
		return err
	} else if o.reader.Files == 0 {
		return os.RemoveAll(path + filesSuffix) // another attempt's
	}
	return g.getFiles(ctx, o.source(), path)
}

func numberedFile(name client.Name) string {
	return fmt.Sprintf("%d.%s.%06d", name.Run, name.Stream, name.Frame)
}

func (g *getter) pathOf(name client.Name) string {
	path := filepath.Join(g.dir, numberedFile(name))
	if name.Pass != "" {
		path += "." + name.Pass
	}
	return path
}

// save writes to standard output, or with --dir to a path.
func (g *getter) save(r *client.Reader, path string) error {
	if g.dir == "" {
		return copyAhead(g.out, r, r.Size)
	}
	if err := copyWhole(path, r); err != nil {
		return err
	}
	return g.report(fetched{path, r.Size, r.Checksum, r.Attributes})
}

func (g *getter) report(f fetched) error {
	g.printing.Lock()
	defer g.printing.Unlock()
	return g.print(f, func(w io.Writer) { cli.Row(w, f.Checksum, f.File) })
}
