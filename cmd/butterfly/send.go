package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/sync/errgroup"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/bytesize"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/command/cli"
	"github.com/halcyon-daq/butterfly/internal/flow/pacing"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// sendWindow is how many frames are on their way at once, beside those that are uploading to a slow buffer.
const sendWindow = 3

// Small frames share requests and syncs. So this many may be on their way, within this many bytes,
// while frames are queuing and each is acknowledged within this time. At a slow buffer all would be stuck.
const smallFrames, smallBytes, quickUpload = client.MaxBatchFrames, 1 << 20, 150 * time.Millisecond

// sendMemory bounds the frames that send keeps until a second machine has them. It is 3 s at 150 MB/s.
const sendMemory = 512 << 20

// adviceWait bounds the question about the run that follows a send, which itself needs no keeper.
// Beside a dark site, half of it goes on the check of the keeper's certificate.
const adviceWait = 2 * time.Second

func init() {
	cmd := &cobra.Command{
		Use:   "send RUN STREAM [FILE...]",
		Short: "Send files, records from a pipe, or a growing directory as frames",
		Long: `Send each file as a frame, or with no file cut standard input into frames. A pipe
that ends in the middle of a frame may have lost its writer, so those bytes are not
sent. Nor is a FILE that is a pipe, or a file that a process has open for writing.

With --records, standard input is records, each a length in 4 big-endian bytes and
then that many bytes. Each is sent as one frame as soon as it is whole.

With --follow DIR --pattern 'run7-{frame}.raw', each file in DIR whose whole name matches
is sent, until the command is interrupted. {frame} stands for the frame's number, and *
matches as in a shell. With no {frame}, files are numbered as they come, and the numbers
are recorded in a file, so that a restart gives each the same. Write a file under a name
that does not match, and then rename it. One that is written under its own name is not sent.

A file's name, without its directory, is kept as the frame's attribute "name", unless it is only the
frame's number. A name that is not UTF-8 is left out, with a warning. If .NAME.attributes lies
beside the file, its JSON object is all the frame's attributes.
Attributes are part of a frame, so to send it again, use the same name and the same --attribute.

--extent-from and --extent-to say where the stream begins and ends in the run, if that is not
where the run does. No frame waits for that. The end of the input says nothing of the stream's.

If the stream's buffer is away, slow or full, frames go to a standby. The command ends
once two machines have every frame, or one buffer alone if no site takes any for two
seconds; "butterfly gaps" says when they are saved. It fails, and names the frames, if
their buffer has lost them or is silent, and none takes them again within 30 seconds.
Sending the same frames again is harmless, so after an interruption run the same command again.`,
		Args: cobra.MinimumNArgs(2),
	}
	first := cmd.Flags().Uint32("first", 0, "the first frame's number (default 0, or --extent-from)")
	frameSize := cmd.Flags().String("frame-size", "50MB", "the `size` to cut standard input into")
	wait := cmd.Flags().Duration("wait", 30*time.Second, "how long a frame may wait for room before it is recorded as lost")
	// This sends frames of any size through a pipe, and never a part of one; there is no gain to measure. It is off because the writer must put a
	// length before each. Turn it on whenever the writer can.
	// journal/bugs/bug-110-part-of-a-frame.md is about parts of frames, but not about this switch.
	records := cmd.Flags().Bool("records", false, "read length-prefixed records from standard input")
	follow := cmd.Flags().String("follow", "", "send the files in this `directory`, and each new one")
	cmd.MarkFlagsMutuallyExclusive("records", "follow", "frame-size")
	cmd.Flags().Uint32("extent-from", 0, "state the `number` of the stream's first frame in this run")
	cmd.Flags().Uint32("extent-to", 0, "state the `number` after that of the stream's last frame in this run")
	names := cmd.Flags().String("pattern", "", "with --follow, the `names` that are frames, such as 'run7-{frame}.raw'")
	numbers := cmd.Flags().String("numbers", "",
		"the `file` that records the numbers, if the pattern has no {frame} (default DIR/.butterfly-RUN-STREAM)")
	pairs := cmd.Flags().StringArray("attribute", nil, "an attribute of every frame, as `KEY=VALUE` (repeatable)")
	root.AddCommand(onRun(cmd, func(ctx context.Context, s *session, run uint64, args []string) error {
		cutAt, err := bytesize.Parse(*frameSize)
		if err != nil || cutAt <= 0 {
			return cli.UsageError(fmt.Errorf("--frame-size %q is not a size such as 50MB", *frameSize))
		}
		// A mistyped name is found now, before the frames ahead of it have taken their numbers.
		files := args[1:]
		total, err := totalSize(files)
		if err != nil {
			return cli.UsageError(err)
		}
		if len(files) > 0 && (*records || *follow != "") {
			return cli.UsageError(errors.New("--records and --follow take no FILE"))
		}
		if len(files) > 0 && cmd.Flags().Changed("frame-size") {
			return cli.UsageError(errors.New("each FILE is one frame; to cut one by --frame-size, give it as standard input"))
		}
		to := client.Name{Run: run, Stream: args[0]}
		common, malformed := parseAttributes(*pairs)
		extent, err := extentIn(cmd)
		if err = cmp.Or(err, malformed); err != nil {
			return err
		}
		if extent.From != nil && !cmd.Flags().Changed("first") {
			*first = *extent.From
		}
		var following *follower
		if *follow != "" {
			if following, err = s.follow(cmd, to, *follow, *names, *numbers, *first); err != nil {
				return err
			}
			defer following.close()
		} else if *names != "" || *numbers != "" {
			return cli.UsageError(errors.New("--pattern and --numbers go with --follow"))
		}
		return s.send(ctx, to, extent, total, *wait, func(ctx context.Context) iter.Seq2[numbered, error] {
			switch {
			case following != nil:
				return s.withAttributes(to, common, following.frames(ctx))
			case *records || len(files) == 0:
				input := readStandardInput(ctx, s.in, *records, int64(cutAt))
				return s.withAttributes(to, common, number(*first, input))
			}
			return s.withAttributes(to, common, numberFiles(*first, files))
		})
	}))
}

// extentIn gives the ends of the stream that the user has stated.
func extentIn(cmd *cobra.Command) (extent client.Extent, _ error) {
	for flag, end := range map[string]**uint32{"extent-from": &extent.From, "extent-to": &extent.To} {
		if n, err := cmd.Flags().GetUint32(flag); err == nil && cmd.Flags().Changed(flag) {
			*end = &n
		}
	}
	if extent.From != nil && extent.To != nil && *extent.From > *extent.To {
		return extent, cli.UsageError(errors.New("--extent-from is beyond --extent-to"))
	}
	return extent, nil
}

// follow checks the flags of --follow, and begins to watch the directory.
func (s *session) follow(
	cmd *cobra.Command,
	to client.Name,
	dir, names, numbers string,
	first uint32,
) (*follower, error) {
	p, err := parsePattern(names)
	if err == nil && p.hasNumber && (numbers != "" || cmd.Flags().Changed("first")) {
		err = errors.New("--first and --numbers are for a pattern without {frame}")
	}
	if err = cmp.Or(err, frame.Series{Run: to.Run, Stream: to.Stream}.Check()); err != nil {
		return nil, cli.UsageError(err)
	}
	f, err := newFollower(dir, p, s.notes)
	if err != nil || p.hasNumber {
		return f, err
	}
	numbers = cmp.Or(numbers, filepath.Join(dir, fmt.Sprintf(".butterfly-%d-%s", to.Run, to.Stream)))
	if f.numbers, err = openNumbering(numbers, first); err != nil {
		f.close()
	}
	return f, err
}

// A sendReport is what send prints. Its sets are written as "0-4,7".
type sendReport struct {
	Run     uint64 `json:"run"`
	Stream  string `json:"stream"`
	Sent    string `json:"sent"`
	Refused string `json:"refused,omitempty"`
	Revoked string `json:"revoked,omitempty"` // acknowledged with a revoked key
	Bytes   int64  `json:"bytes"`
}

// send goes on after a refusal or a revoked key, as a detector would, and stops at any other failure.
func (s *session) send(
	ctx context.Context, to client.Name, extent client.Extent, total int64, wait time.Duration,
	frames func(context.Context) iter.Seq2[numbered, error],
) error {
	progress := cli.NewBar(s.notes, "sending", total, decor.Current(decor.SizeB1000(0), "% .1f"))
	var mu sync.Mutex
	var sent, refused, revoked, unsent frame.Set
	var bytes int64
	sender := s.client.NewSender(to.Stream, sendMemory)
	defer sender.Close()
	if extent != (client.Extent{}) {
		sender.StateExtent(to.Run, extent)
	}
	sendOne := func(ctx context.Context, f client.Outgoing) error {
		if f.Wait = wait; total > 0 { // files can wait
			f.Queued = 0
		}
		name, data, err := f.Name, f.Data, sender.SendFrame(ctx, f)
		progress.IncrBy(len(data))
		mu.Lock()
		defer mu.Unlock()
		switch {
		case err == nil:
			sent, bytes = sent.With(name.Frame), bytes+int64(len(data))
		case errors.Is(err, client.ErrRefused):
			fmt.Fprintf(s.notes, "Warning: frame %d of %s was refused, and is recorded as lost.\n", name.Frame, name.Stream)
			refused = refused.With(name.Frame)
		case errors.Is(err, client.ErrRevoked):
			if revoked.Empty() {
				fmt.Fprintf(s.notes, "Warning: the key of %s's buffer is revoked. Sending goes on, but keep frame %d and those after it.\n", name.Stream, name.Frame)
			}
			revoked = revoked.With(name.Frame)
		default:
			unsent = unsent.With(name.Frame)
			return fmt.Errorf("frame %d: %w", name.Frame, err)
		}
		return nil
	}

	grace := s.client.Patience
	if total > 0 { // files can be read again
		grace = 0
	}
	err := sendEach(ctx, to, grace, frames, sendOne, sender.SlowUploads)
	if unsent.Len() > 1 { // the error names one
		err = errors.Join(err, fmt.Errorf("frames %s were read, but no buffer has acknowledged them", unsent))
	}
	err = errors.Join(err, sender.Flush(context.WithoutCancel(ctx))) // an interruption is how --follow ends
	progress.Close()
	unvouched := unvouchedIn(err)
	if sent = sent.Minus(unvouched); !unvouched.Empty() {
		err = errors.Join(err, fmt.Errorf("send frames %s again, unless `butterfly gaps %d` shows them saved",
			unvouched, to.Run))
	}
	if !sent.Empty() {
		s.adviseOnRun(ctx, to.Run, sent)
	} else if err == nil && refused.Empty() && revoked.Empty() {
		fmt.Fprintln(s.notes, "Nothing was sent: standard input was empty.")
	}
	err = errors.Join(err, undelivered(to, refused, revoked))
	report := sendReport{to.Run, to.Stream, sent.String(), refused.String(), revoked.String(), bytes}
	return errors.Join(err, s.print(report, func(w io.Writer) {
		if !sent.Empty() {
			fmt.Fprintf(w, "Frames %s of %s (%s) are durable in its buffer.\n", sent, to.Stream, cli.Size(bytes))
		}
	}))
}

// undelivered words the failures after which send has gone on.
func undelivered(to client.Name, refused, revoked frame.Set) (err error) {
	if !refused.Empty() {
		err = fmt.Errorf("%w: the buffer had no room for frames %s, and they are recorded as lost",
			client.ErrRefused, refused)
	}
	if !revoked.Empty() {
		err = errors.Join(err, fmt.Errorf("frames %s were %w, perhaps by a thief: keep them until `butterfly gaps %d` shows them saved", revoked, client.ErrRevoked, to.Run))
	}
	return err
}

// sendEach sends frames as they are read. An interruption or a failure stops the reading. A pipe cannot be read again,
// so the frames that have been read still have some time of grace,
// unless no buffer answers or they would take wrong names.
func sendEach(
	ctx context.Context, to client.Name, grace time.Duration, frames func(context.Context) iter.Seq2[numbered, error],
	sendOne func(context.Context, client.Outgoing) error, slowUploads func() int,
) error {
	group, reading := errgroup.WithContext(ctx)
	room := window{ended: make(chan struct{}, 1), slowUploads: slowUploads}
	sending, giveUp := context.WithCancelCause(context.WithoutCancel(ctx))
	defer giveUp(nil)
	misnamed := func() bool { return client.StatusOf(context.Cause(reading)) == http.StatusConflict }
	context.AfterFunc(reading, func() {
		cause := context.Cause(reading)
		if misnamed() || errors.Is(cause, client.ErrUnreachable) || clock.Sleep(sending, grace) {
			giveUp(cause)
		}
	})
	first := true
	var stopped error
	for f, err := range frames(reading) {
		next := client.Outgoing{Name: to, Data: f.data, Attributes: f.attributes}
		next.Name.Frame = f.n
		switch stopped = err; {
		case stopped != nil, misnamed():
		case first:
			// It goes alone. If its name has other bytes, the run, stream or frame size is
			// wrong, and the frames after it must not take names, which they would keep for good.
			first, stopped = false, sendOne(sending, next)
		default:
			next.Queued = room.enter(len(f.data))
			group.Go(func() error {
				began := time.Now()
				defer func() { room.leave(len(f.data), time.Since(began)) }()
				return sendOne(sending, next)
			})
		}
		if stopped = cmp.Or(stopped, reading.Err()); stopped != nil {
			break
		}
	}
	return cmp.Or(group.Wait(), stopped)
}

// A window keeps the frames on their way to sendWindow. One goroutine enters it.
type window struct {
	underWay    atomic.Int64
	bytes       atomic.Int64
	wide        atomic.Bool // see smallFrames
	ended       chan struct{}
	slowUploads func() int
	entered     time.Time
	heldBack    time.Duration
}

func (w *window) hasRoomFor(size int) bool {
	frames := w.underWay.Load()
	return w.wide.Load() && frames < smallFrames && w.bytes.Load()+int64(size) <= smallBytes ||
		frames < int64(sendWindow+w.slowUploads())
}

// enter gives the time that the reading has waited for the window, less the time that it has since waited for input.
// That is about how long the frame has been queued in the pipe or the directory.
func (w *window) enter(size int) (queued time.Duration) {
	const lookEvery = 25 * time.Millisecond // an upload turns slow with no event
	came := time.Now()
	w.heldBack = max(0, w.heldBack-came.Sub(w.entered))
	for !w.hasRoomFor(size) {
		clock.SleepUntil(context.Background(), w.ended, lookEvery)
	}
	w.underWay.Add(1)
	w.bytes.Add(int64(size))
	w.entered = time.Now()
	// Or one long wait would spread the stream for as long.
	w.heldBack = min(w.heldBack+w.entered.Sub(came), 2*pacing.Late)
	return w.heldBack
}

func (w *window) leave(size int, took time.Duration) {
	w.wide.Store(took < quickUpload && w.underWay.Load() >= sendWindow)
	w.bytes.Add(-int64(size))
	w.underWay.Add(-1)
	clock.Wake(w.ended)
}

// unvouchedIn gives the frames that a flush has reported.
func unvouchedIn(err error) (frames frame.Set) {
	if lost, ok := errors.AsType[*client.UnsentError](err); ok {
		for _, name := range lost.Forgotten {
			frames = frames.With(name.Frame)
		}
		for _, unsent := range lost.Frames {
			frames = frames.With(unsent.Name.Frame)
		}
	}
	return frames
}

// adviseOnRun says if frames went to a run that does not expect them, which is most often a mistyped number.
func (s *session) adviseOnRun(ctx context.Context, number uint64, sent frame.Set) {
	ctx, cancel := context.WithTimeout(ctx, adviceWait)
	defer cancel()
	once := *s.client
	once.Patience = 0
	switch run, err := once.RunWithoutPasses(ctx, number); {
	case err == nil && run.Ended && sent.End() > run.Frames:
		fmt.Fprintf(s.notes, "Note: run %d has ended with %d frames a stream. Unless this stream has an end of its "+
			"own, those beyond are kept, but not processed: `butterfly gaps %[1]d`\n", number, run.Frames)
	case err == nil && !run.Ended && run.Opened.IsZero(), client.StatusOf(err) == http.StatusNotFound:
		fmt.Fprintf(s.notes, "Note: nobody has opened run %d. If the number is right: `butterfly run start %[1]d`\n", number)
	}
}
