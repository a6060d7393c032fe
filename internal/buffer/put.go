package buffer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/buffer/custody"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/model/inventory"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
	"github.com/halcyon-daq/butterfly/internal/transport/digest"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

const putFrame = "PUT /v1/runs/{run}/streams/{stream}/frames/{frame}"

// An upload is one PUT of a frame.
type upload struct {
	key  frame.Key
	size int64 // -1 if the sender did not say
	wait time.Duration

	attributes frame.Attributes

	// spare=true leaves the buffer's room to live frames; the gain was not measured. It is off because a detector cannot send again. Turn it on
	// for frames that are kept elsewhere, as a restore does. journal/bugs/bug-113-restore-crowds-out-live-frames.md is
	// about restores.
	spare    bool // the sender can send it again at any time, so it gives way to the detector's frames and is never lost
	closed   time.Time
	doubt    frame.Origin // the flags of its origin
	origin   frame.Origin // see originOf
	reserved int64        // room that must be given back, unless the frame takes it
	placed   bool         // it counts among the buffer's frames

	stored bool // a keeper has shown a store's copy of it

	// untilCopied holds the answer back until a store has the frame too. With async, the answer does not wait for that.
	untilCopied, async bool
	// elsewhere says that the sender has another buffer to try. This one then declines what it cannot take well.
	// With declined, every buffer has done so. This one then takes the frame if it can at all.
	elsewhere, declined bool

	// progress=true has the buffer say that it is working, so that the sender does not take it for stalled. It is off
	// because some HTTP clients take the status 102 for the answer. Turn it on if yours does not.
	// See journal/bugs/bug-897-a-silent-relay.md.
	reports   bool
	*progress // the frames of a batch share one

	read    int64 // bytes of the body
	body    io.Reader
	begun   bool  // some of the body has been read
	bodyErr error // the sender's failure, as opposed to the disk's
	adler   hash.Hash32
	sum     func() frame.Sum // of the body so far

	reading atomic.Bool // it waits for the sender
}

func (u *upload) hasChoice() bool { return u.elsewhere && !u.declined }

// put answers the detector.
func (b *buffer) put(w http.ResponseWriter, r *http.Request) error {
	limit := b.frameLimit(r)
	if r.ContentLength > int64(limit) {
		return tooLarge(int64(limit))
	}
	body := http.MaxBytesReader(w, io.NopCloser(wire.Body(w, r)), int64(limit))
	// A sender that is still writing would see a broken connection instead of our answer.
	defer io.Copy(io.Discard, body) //nolint:errcheck // the answer is already decided

	u, err := b.prepare(r, body)
	if err != nil {
		return err
	}
	var status int
	var sum frame.Sum
	work := func() (err error) {
		status, sum, err = b.settle(r.Context(), u)
		return err
	}
	if u.reports {
		err = u.report(w, work)
	} else {
		err = work()
	}
	if err != nil {
		return err
	}
	w.Header().Set("Butterfly-Checksum", u.attributes.Mix(sum).String())
	w.WriteHeader(status)
	return nil
}

// prepare checks all of a frame's PUT that comes before its body.
func (b *buffer) prepare(r *http.Request, body io.Reader) (*upload, error) {
	u, err := parseUpload(r)
	if err != nil {
		return nil, err
	}
	checked, err := digest.Check(r, body, frame.NewHasher)
	if err != nil {
		return nil, wire.Errorf(http.StatusBadRequest, "%w", err)
	}
	u.body, u.sum = checked, checked.Own()
	return u, b.checkStream(u.key.Stream)
}

// settle takes a frame, and waits for as many copies as its sender has asked for.
func (b *buffer) settle(ctx context.Context, u *upload) (status int, sum frame.Sum, err error) {
	status, sum, err = b.take(ctx, u)
	if err == nil && u.untilCopied && !u.stored && !b.awaitCopy(ctx, u, sum) {
		status = http.StatusAccepted
	}
	return status, sum, err
}

// checkStream says why the buffer's map does not let it take a stream.
func (b *buffer) checkStream(stream string) error {
	doubt := b.Maps.Doubt(stream) // first, since the map that removes a buffer ends its doubt
	origin := b.Config.Now().Origin()
	if origin.Serial == 0 {
		origin.Takes = *b.streams.Load()
	}
	if !b.takes.has(origin.Takes, stream) {
		return wire.Errorf(http.StatusNotFound, "%s does not take stream %s", b.Self.Name, stream)
	}
	if doubt != nil {
		return wire.Errorf(http.StatusServiceUnavailable, "%w", doubt)
	}
	return nil
}

// take receives a frame once no other request has its name, and words the answer if it cannot.
func (b *buffer) take(ctx context.Context, u *upload) (status int, sum frame.Sum, err error) {
	if err := b.storage.Foreign(); err != nil {
		return 0, sum, decline(u, err)
	}
	if u.hasChoice() && (b.Self.Now().Draining || b.storage.Disk.Problem() != nil) {
		return 0, sum, decline(u, errors.New("the buffer is draining, or its disk is out of service"))
	}
	if err := b.Identity.Revoked(); err != nil && u.hasChoice() {
		return 0, sum, decline(u, err)
	}
	if u.size > int64(b.Self.Capacity) { // see frameLimit
		return 0, sum, decline(u, errors.New("the frame is larger than this standby"))
	}
	leave, err := b.door.enter(ctx, u.key)
	if err != nil {
		return 0, sum, err
	}
	defer leave()
	if err := b.passFence(ctx, u); err != nil {
		return 0, sum, err
	}

	status, sum, err = b.receiveIfOpen(ctx, u)
	switch run := b.storage.Run(u.key.Run); {
	case errors.Is(err, disk.ErrOutOfService):
		// A refusal would be for good. This frame may be on the disk after all, and a repeat will be relayed.
		err = fmt.Errorf("%w; send the frame again", err)
	case errors.Is(err, errNoRoom), errors.Is(err, disk.ErrFull):
		err = b.refuse(u, err)
		b.refusals.Pass()
	case wire.Status(err) == http.StatusConflict && run.Expected().Ended:
		err = b.reject(u.key, err)
	}
	return status, sum, err
}

// decline sends a frame on to its sender's other buffer. That is no refusal, and leaves no record.
func decline(u *upload, cause error) error {
	return wire.Errorf(http.StatusInsufficientStorage, "send %s to another buffer: %w", u.key, cause)
}

// turnAway counts every frame that is answered with an error, so that the keepers' verdict shows it. It leaves out
// only those that are on their way to another buffer. If the fault was the buffer's own, the frame also gets a record.
// That waits for no disk, since the disk is the likely fault.
func (b *buffer) turnAway(r *http.Request, cause error) {
	isBatch := r.Pattern == postBatch // as a whole, so it counts once, and names no frame for a record
	if isBatch {
		r = termsOf(r)
	} else if r.Pattern != putFrame {
		return
	}
	status := cmp.Or(wire.Status(cause), http.StatusInternalServerError)
	u, err := parseUpload(r)
	movesOn := err == nil && u.elsewhere && (status == http.StatusInsufficientStorage || r.Context().Err() != nil)
	if !movesOn {
		b.door.turnAway(fmt.Sprintf("%d %.200s", status, cause))
	}
	if err == nil && !isBatch && status == http.StatusInternalServerError {
		loss := lossOf(u.key, inventory.BufferFailed)
		b.storage.Remember(loss)
		b.keepLater(loss.Series)
	}
}

// receiveIfOpen is receive, for a request that keepers now hear of as arriving. A buffer that is closed and has told
// them of nothing must take nothing more, and one that was given up during an upload must not acknowledge it.
func (b *buffer) receiveIfOpen(ctx context.Context, u *upload) (status int, sum frame.Sum, err error) {
	if err = b.checkStream(u.key.Stream); err == nil {
		status, sum, err = b.receive(ctx, u)
	}
	if err == nil {
		err = b.checkStream(u.key.Stream)
	}
	return status, sum, err
}

// receive makes a new frame durable, or compares a repeat with what came before.
func (b *buffer) receive(ctx context.Context, u *upload) (status int, sum frame.Sum, err error) {
	past, err := b.earlier(ctx, u.key)
	u.doubt = past.doubt
	// The names of a deleted run are free again. The new frame must not pass for the old, whatever the clock has done.
	run := b.storage.Run(u.key.Run)
	past.copies = slices.DeleteFunc(past.copies, run.Deletion.Names)
	u.closed = time.UnixMilli(run.Deletion.ClosedApart(u.key, u.closed.UnixMilli()))
	switch {
	case err != nil:
		return 0, sum, err
	case past.kept && len(past.copies) > 0:
		u.stored = past.stored
		return u.compare(past.copies)
	case len(past.copies) == 0 && !run.Deleted() && b.storage.Record(u.key.Series()).Lost(inventory.Throttled).Has(u.key.N):
		return 0, sum, wire.Errorf(http.StatusGone, "%s was refused before, and has a loss record", u.key)
	}

	// A repeat that nobody can vouch for may be the only copy left, so it is kept again if it fits.
	sum, err = b.keep(ctx, u, past.copies)
	switch {
	case len(past.copies) == 0 || past.lost:
		return http.StatusCreated, sum, err
	case errors.Is(err, errNoRoom) && !u.begun:
		return u.compare(past.copies)
	case errors.Is(err, errNoRoom): // all of it has been read, and was found the same
		return http.StatusOK, sum, nil
	}
	return http.StatusOK, sum, err
}

func (u *upload) compare(earlier []frame.Copy) (status int, sum frame.Sum, err error) {
	_, err = io.Copy(io.Discard, u)
	sum = u.attributes.Mix(u.sum())
	return http.StatusOK, sum, u.judge(err, sum, earlier)
}

// keep finds room for a frame, and makes it durable unless it differs from the earlier copies.
func (b *buffer) keep(ctx context.Context, u *upload, earlier []frame.Copy) (sum frame.Sum, err error) {
	if err := b.admit(ctx, u); err != nil {
		return sum, err
	}
	defer b.dismiss(u)
	defer b.noteWriting(u)()
	var read head
	if u.size < 0 {
		read.budget, read.request = b.unsized, ctx
	}
	defer read.free()
	sum, err = b.write(ctx, u, &read, earlier)
	switch full := errors.Is(err, disk.ErrFull); {
	case full && u.hasChoice() && !b.hearsAStore():
		return sum, err // it is declined
	case !read.dropped && (full || errors.Is(err, disk.ErrOutOfService)):
		return b.relay(ctx, u, &read, earlier)
	case full: // which must not pass for a refusal
		return sum, fmt.Errorf("the buffer's disk filled up during the upload of %s; send the frame again", u.key)
	}
	return sum, err
}

// diskHolds reports whether the disk could take so many frames of the largest size, beside a full buffer.
func (b *buffer) diskHolds(uploads int64) bool {
	used, free := b.storage.Disk.Usage()
	capacity := int64(b.Self.Capacity)
	return free-max(capacity-used, 0) >= uploads*min(int64(b.Config.Now().MaxFrame), capacity)
}

// write puts a frame on the disk, and adds what it reads to head.
func (b *buffer) write(ctx context.Context, u *upload, head *head, earlier []frame.Copy) (sum frame.Sum, err error) {
	defer b.turns.take(ctx, u.size)()
	writer, err := b.storage.Create(u.key, u.size)
	if err != nil {
		return sum, err
	}
	defer writer.Abort()
	writer.TrustSum(u.sum)
	failedBefore := b.storage.Record(u.key.Series()).Lost(inventory.BufferFailed).Has(u.key.N) // see turnAway
	defer b.heads.admit(head, u, failedBefore)()
	_, err = writer.ReadFrom(tee{u, head})
	sum = u.attributes.Mix(writer.Sum())
	if err := u.judge(err, sum, earlier); err != nil {
		return sum, err
	}
	if err := b.reserve(ctx, u, writer.Size()); err != nil {
		return sum, err
	}
	if sum, err = b.commit(u, writer); err == nil {
		u.reserved = 0 // the room is the frame's now
	}
	return sum, err
}

// commit makes a frame durable with its mark, and only then gives it to custody.
func (b *buffer) commit(u *upload, writer *disk.ArrayWriter) (frame.Sum, error) {
	size := writer.Size()
	mark := b.pin(u, size)
	closed := u.closed.UnixMilli()
	copy, err := writer.Commit(frame.Copy{
		Adler: u.adler.Sum32(), Closed: closed, Mark: mark, Origin: b.originOf(u), Attributes: u.attributes,
	})
	// The disk may have had these very bytes, from a run that is deleted. They are now the new frame's.
	again := err == nil && copy.Closed != closed
	if again {
		copy.Closed = closed
		err = b.storage.Disk.Mark(copy)
	}
	b.tell(func(c *custody.Custody) {
		switch {
		case err != nil:
			c.Unpin(mark, size)
			return
		case again:
			b.cancel(c.Discard(func(old frame.Copy) bool { return old.Key == copy.Key && old.Sum == copy.Sum }))
			c.Unpin(mark, size) // the copy keeps its old mark
			c.Unreserve(size)
			c.Recover(time.Now(), copy)
		default:
			c.Add(time.Now(), copy)
		}
		b.taken += size
		b.outage.came(time.Now(), copy, b.sitesAreTaking())
	})
	if err == nil {
		b.metrics.taken(copy)
	}
	return copy.Sum, err
}

// refuse is promise 5: the loss record is durable before the detector hears of the refusal.
func (b *buffer) refuse(u *upload, cause error) error {
	if _, err := io.Copy(io.Discard, u); err != nil {
		return u.judge(err, frame.Sum{}, nil) // it was never a whole frame, and may be sent again
	}
	if u.elsewhere {
		return decline(u, cause)
	}
	if u.spare {
		return wire.Errorf(http.StatusInsufficientStorage, "there is no room to spare for %s, so send it again later: %w", u.key, cause)
	}
	if err := b.recordLoss(u.key, inventory.Throttled); err != nil {
		return fmt.Errorf("%w, and the loss record could not be written: %w", cause, err)
	}
	b.metrics.refused(u.key, cause)
	return wire.Errorf(http.StatusServiceUnavailable, "%s is refused, with a loss record: %w", u.key, cause)
}

// reject answers other bytes under a name that an ended run has used. They are likely
// to be a new run's under an old number, so the catalog must show that they were turned away.
func (b *buffer) reject(key frame.Key, cause error) error {
	if err := b.recordLoss(key, inventory.Rejected); err != nil {
		b.Log.Error("cannot record that a frame was rejected", "frame", key.String(), "error", err)
	}
	return wire.Errorf(http.StatusConflict, "run %d has ended, so send new frames under a new number: %w", key.Run, cause)
}

// recordLoss makes a loss record durable, with one sync for all who ask meanwhile.
func (b *buffer) recordLoss(key frame.Key, reason inventory.Reason) error {
	return b.losses.Join(lossOf(key, reason).Series[0], func(losses []inventory.SeriesRecord) error {
		return b.storage.Note(inventory.Records{Series: losses})
	})
}

func lossOf(key frame.Key, reason inventory.Reason) inventory.Records {
	loss := inventory.Record{Losses: inventory.Losses(frame.SetOf(key.N), reason, clock.Now())}
	return inventory.Records{Series: []inventory.SeriesRecord{{Series: key.Series(), Record: loss}}}
}

func (u *upload) Read(p []byte) (int, error) {
	u.begun = true
	u.reading.Store(true)
	n, err := u.body.Read(p)
	u.reading.Store(false)
	u.adler.Write(p[:n])
	u.read += int64(n)
	u.steps.Add(1)
	if err != nil && !errors.Is(err, io.EOF) {
		u.bodyErr = err
	}
	return n, err
}

// judge decides whether bytes that were read with the given outcome are the frame.
func (u *upload) judge(readErr error, sum frame.Sum, earlier []frame.Copy) error {
	var oversized *http.MaxBytesError
	switch {
	case errors.As(u.bodyErr, &oversized):
		return tooLarge(oversized.Limit)
	case errors.As(u.bodyErr, new(digest.Error)):
		return wire.Errorf(http.StatusBadRequest, "%w", u.bodyErr)
	case u.bodyErr != nil:
		return wire.Errorf(http.StatusBadRequest, "the upload of %s broke off, and nothing was kept: %w", u.key, u.bodyErr)
	case readErr != nil:
		return readErr
	case len(earlier) > 0 && !slices.ContainsFunc(earlier, func(c frame.Copy) bool { return c.Sum == sum }):
		return u.conflict(sum, earlier[0])
	}
	return nil
}

// conflict says how a frame with some Sum differs from an earlier one of its name.
func (u *upload) conflict(sum frame.Sum, earlier frame.Copy) error {
	other := fmt.Sprintf("bytes (checksum %s)", earlier.Checksum())
	if earlier.Checksum() == u.attributes.Mix(sum) {
		other = "attributes"
	}
	return wire.Errorf(http.StatusConflict, "%s was sent before with other %s; frames never change", u.key, other)
}

func tooLarge(limit int64) error {
	return wire.Errorf(http.StatusRequestEntityTooLarge, "a frame may have at most %d bytes", limit)
}

func parseUpload(r *http.Request) (*upload, error) {
	malformed := func(err error) (*upload, error) { return nil, wire.Errorf(http.StatusBadRequest, "%w", err) }
	key, err := frame.ParseKey(r.PathValue("run"), "", r.PathValue("stream"), r.PathValue("frame"))
	if err != nil {
		return malformed(err)
	}
	if strings.Join(r.Header.Values("Content-Range"), "") != "" {
		return malformed(errors.New("a frame is sent whole, with no Content-Range; nothing was kept"))
	}
	u := &upload{key: key, size: r.ContentLength, closed: clock.Now(), adler: frame.NewAdler(), progress: new(progress)}
	// Two headers are joined, and so are malformed.
	attributes := strings.Join(r.Header.Values(frame.AttributesHeader), ",")
	if u.attributes, err = frame.ParseAttributes(attributes); err != nil {
		return malformed(fmt.Errorf("%s: %w; nothing was kept", key, err))
	}

	query := r.URL.Query()
	u.spare, u.elsewhere = query.Get("spare") == "true", query.Get("elsewhere") == "true"
	u.declined = query.Get("declined") == "true"
	u.reports, u.async = query.Get("progress") == "true", query.Get("async") == "true"
	if u.untilCopied = query.Has("until"); u.untilCopied && query.Get("until") != "copied" {
		return malformed(fmt.Errorf("until=%.40s is unknown: it can only be copied", query.Get("until")))
	}
	if text := query.Get("wait"); text != "" {
		if u.wait, err = time.ParseDuration(text); err != nil || u.wait < 0 {
			return malformed(fmt.Errorf("wait=%.40s is not a duration such as 30s", text))
		}
	}
	return u, nil
}
