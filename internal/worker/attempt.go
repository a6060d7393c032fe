package worker

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/attachment"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/work"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
	"github.com/halcyon-daq/butterfly/program"
)

// A store that has not taken an output within putPatience, plus its size at
// putRate, is joined by the next. The first to finish is reported. If the last put
// was slow even so, the patience is three times what it took: a put that is broken
// off costs its connection, and stores that are all busy would drown in handshakes.
const (
	putPatience = 300 * time.Millisecond
	maxPutTook  = time.Second
	putRate     = 19531 * frame.KiB // 20 MB, in bytes a second
)

// A worker with hundreds of slots may be given all their frames at once, and would open a
// connection for each. So transfers take turns. One that is slow or stuck gives its turn up.
const (
	maxTransfers = 8
	turnLasts    = 500 * time.Millisecond
	// A small output spends its time waiting for a sync, which many can share. So those have turns of their own.
	smallOutput, maxSmallOutputs = 64 * frame.KiB, 128
)

type turns chan struct{}

// take waits until a transfer may begin. The caller calls end when it is over.
func (t turns) take(ctx context.Context) (end func()) {
	select {
	case t <- struct{}{}:
	case <-ctx.Done():
		return func() {}
	}
	overdue := time.AfterFunc(turnLasts, func() { <-t })
	return func() {
		if overdue.Stop() {
			<-t
		}
	}
}

// maxTries bounds the runs of a program in one attempt. Only errDisturbed leads to another.
const maxTries = 3

func repeatIfDisturbed(log *slog.Logger, run func() error) error {
	err := run()
	for tries := 1; errors.Is(err, errDisturbed) && tries < maxTries; tries++ {
		log.Warn("running a task again", "error", err)
		err = run()
	}
	return err
}

// attempt fetches a task's inputs, runs the program on them, and stores the output. Only
// the program's own failure, or a task that is too large, is reported as Failed.
func (w *worker) attempt(ctx context.Context, l *lease, job protocol.Job) work.Report {
	var output []byte
	var report work.Report
	err := repeatIfDisturbed(w.node.Log, func() (err error) {
		output, report, err = w.produce(ctx, l, job)
		return err
	})
	switch {
	case job.Lease.Canary:
		report.Annex = nil
	case err == nil || len(output) > 0: // a failure's object is its log, without which it does not count
		if err := w.keep(ctx, l, job, output, &report); err != nil {
			return returned(job.Lease, fmt.Errorf("storing the output: %w", err))
		}
	}
	return report
}

// keep stores what an attempt has made, and says in its report where.
func (w *worker) keep(ctx context.Context, l *lease, job protocol.Job, object []byte, report *work.Report) error {
	key := job.Lease.Key
	described := frame.Copy{Key: key, Sum: key.SumOf(object), Size: int64(len(object)), Mark: frame.Pending}
	if job.Carry && report.State == work.Finished && described.Size <= protocol.MaxSmall {
		report.Output, report.Sum, report.Size = object, described.Sum, described.Size
		return nil
	}
	return w.withPermit(ctx, l, func(use *permitUse) error {
		store, err := w.store(ctx, use, described, object, job.Homes)
		if err == nil {
			report.Store, report.Sum, report.Size = store, described.Sum, described.Size
		}
		return err
	})
}

// produce fetches a task's inputs, runs the program once, and gives the object to store.
// It gives a report with an error too.
func (w *worker) produce(ctx context.Context, l *lease, job protocol.Job) (_ []byte, report work.Report, _ error) {
	t := &task{Frame: program.Frame{
		Run: job.Lease.Key.Run, Stream: job.Lease.Key.Stream, N: job.First,
		Pass: job.Pass, Attempt: job.Lease.Attempt, Parameters: job.Parameters,
	}}
	t.given, t.sparesDisk = l.given, l.failedWithFrameOnDisk
	defer w.clear(t)
	defer func() { report.Used = t.used }()
	err := w.gather(ctx, l, job, t)
	t.lackedRoom = isFull(err)
	if err = w.whyUnfetched(ctx, l, job, t, err); errors.Is(err, errTooLarge) {
		return nil, ended(job.Lease, w.programs.offered()[job.Program], err), err
	} else if err != nil {
		return nil, returned(job.Lease, fmt.Errorf("fetching the input: %w", err)), err
	}

	start := time.Now()
	w.because(l, 0)
	output, build, err := w.programs.runBuild(ctx, job.Program, job.ProgramID, t)
	w.because(l, work.Transferring)
	if err = cmp.Or(w.files.checkUnchanged(t.files), err); err != nil {
		err = w.whyFailed(ctx, l, job, t, err)
		report = ended(job.Lease, build, err)
		if output = nil; report.State == work.Failed || report.Cause == work.Signalled { // a keeper may commit these
			output, report.Annex = w.packFailure(job, t.log)
		}
		return output, report, err
	}
	l.madeBy = t.process
	w.metrics.workSeconds.Observe(time.Since(start).Seconds())
	report = work.Report{Lease: job.Lease, State: work.Finished, ProgramID: build}
	log := t.log
	if report.Error = lastBytes(lastWords(t.log), work.MaxStderr); string(t.log) == work.ShortLog(report.Error) {
		log = nil
	}
	if output, report.Annex, err = w.pack(job.Program, job.Lease.Key, output, t.made, log); err != nil {
		report = ended(job.Lease, build, err)
		output, report.Annex = w.packFailure(job, t.log)
	}
	return output, report, err
}

// pack makes one object of what a task has made, within the program's max_output.
func (w *worker) pack(
	program string, key frame.Key, output []byte, files []attachment.File, log []byte,
) ([]byte, *attachment.Layout, error) {
	limit := w.node.Config.Now().MaxOutput(program)
	object, layout := attachment.PackWithin(limit, key, output, files, log)
	if layout != nil && int64(len(object)) > limit {
		return nil, nil, fmt.Errorf("packed with its files into %d bytes, %w", len(object), tooLarge(limit))
	}
	return object, layout, nil
}

// packFailure gives the object with a failure's log. If max_output has no room for one, it gives only a layout, which
// tells readers that there was a log.
func (w *worker) packFailure(job protocol.Job, log []byte) ([]byte, *attachment.Layout) {
	object, layout := attachment.PackWithin(w.node.Config.Now().MaxOutput(job.Program), job.Lease.Key, nil, nil, log)
	if layout == nil && len(log) > 0 {
		layout = &attachment.Layout{LogSize: int64(len(log))}
	}
	return object, layout
}

// errEnvironment marks a failure that says nothing about the frame or the program.
var errEnvironment = errors.New("not the program's fault")

// A handBack is an errEnvironment whose cause the keeper acts on.
type handBack struct {
	cause work.Cause
	text  string
}

func (h *handBack) Error() string { return h.text }
func (*handBack) Unwrap() error   { return errEnvironment }

var errStoreFull = &handBack{work.NoRoom, "a store is full"}

// ended is the report of an attempt in which a build made no output.
func ended(lease work.Lease, build string, err error) work.Report {
	report := returned(lease, err)
	if report.ProgramID = build; !errors.Is(err, errEnvironment) {
		report.State = work.Failed
	}
	return report
}

// returned is the report of an attempt that is handed back.
func returned(lease work.Lease, err error) work.Report {
	report := work.Report{Lease: lease, State: work.Returned, Error: clip(err.Error())}
	if h, ok := errors.AsType[*handBack](err); ok {
		report.Cause = h.cause
	}
	return report
}

// clip makes any text fit a Report. It keeps the first line, which is the summary, and the end of the rest.
func clip(text string) string {
	summary, rest, several := strings.Cut(text, "\n")
	if !several {
		return strings.ToValidUTF8(text[:min(len(text), work.MaxError)], "")
	}
	summary = clip(summary[:min(len(summary), work.MaxError/2)]) + "\n"
	return summary + lastBytes(rest, work.MaxError-len(summary))
}

// lastBytes is as many of a text's last lines as fit the limit, or else the end of the last.
func lastBytes(text string, limit int) string {
	if len(text) > limit {
		_, lines, found := strings.Cut(text[len(text)-limit-1:], "\n")
		if text = text[len(text)-limit:]; found {
			text = lines
		}
	}
	return strings.ToValidUTF8(text, "")
}

// stores finds the named stores of this site, in order.
func (w *worker) stores(names []string) []*cluster.Node {
	var stores []*cluster.Node
	for _, name := range names {
		if n := w.node.Config.Node(name); n != nil && n.Role == cluster.Store && n.Location == w.node.Self.Location {
			stores = append(stores, n)
		}
	}
	return stores
}

// store puts an output at one store, and names it. The homes were chosen before
// the work began, so the site's other stores are tried after them.
func (w *worker) store(ctx context.Context, use *permitUse, described frame.Copy, output []byte, homes []string) (string, error) {
	stores := w.stores(homes)
	for _, n := range w.node.Config.Select(w.node.Self.Location, cluster.Store) {
		if !n.Now().Draining && !slices.Contains(stores, n) {
			stores = append(stores, n)
		}
	}
	turns := w.transfers
	if described.Size <= smallOutput {
		turns = w.smallOutputs
	}
	defer turns.take(ctx)()
	patience := max(putPatience, 3*time.Duration(w.putTook.Load())) + time.Duration(float64(described.Size)/putRate*float64(time.Second))
	stores = w.puts.Order(stores)
	return protocol.Hedge(ctx, stores, patience, func(ctx context.Context, to *cluster.Node) (string, error) {
		began := time.Now()
		err := protocol.PutOutput(ctx, w.node.Client, to, use.token, described, bytes.NewReader(output))
		if w.puts.Note(to, began, described.Size, err == nil); err != nil {
			if wire.Status(err) == http.StatusInsufficientStorage {
				err = fmt.Errorf("%w: %w", errStoreFull, err)
			}
			return "", use.note(err)
		}
		w.putTook.Store(int64(min(time.Since(began), maxPutTook)))
		w.metrics.bytes.WithLabelValues("stored").Add(float64(described.Size))
		return to.Name, nil
	})
}
