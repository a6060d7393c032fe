package store

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/flow/link"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/storage/disk"
	"github.com/halcyon-daq/butterfly/internal/transport/protocol"
)

// Frames and the prompt pass are urgent, and go to the disks at once. Reads by users and
// by later passes are background reads. Each disk serves those one piece at a time, in turn, so
// that urgent work finds at most one piece ahead of it however many readers there are. While
// the store has urgent work, a disk also rests after each piece. A disk that is busy takes longer
// over a piece and so rests longer, and yet a reader is never stopped altogether.
const (
	pieceSize = 1 << 20
	// piecesForADisk bounds the memory of background reads. Further readers go a block at a time.
	piecesForADisk = 8
	// restFactor leaves background reads a quarter of a disk's time.
	restFactor = 3
	// maxRest keeps one piece that was stuck behind a sync from looking like a stall to every reader.
	maxRest = 250 * time.Millisecond
)

// A readScheduler makes a store's background reads yield to its urgent work.
type readScheduler struct {
	urgent atomic.Int64 // transfers under way
	queues map[*disk.Volume]*readQueue
	pieces chan struct{} // has a token for each reader with the memory for a whole piece
}

// A readQueue is one disk's background reads.
type readQueue struct {
	turn      chan struct{} // holds a token while a piece has its turn
	restUntil time.Time     // guarded by turn
	// These are the same for checks, of which one at a time waits for a turn.
	checking chan struct{}
	checkDue time.Time
}

func newReadQueue() *readQueue {
	return &readQueue{turn: make(chan struct{}, 1), checking: make(chan struct{}, 1)}
}

func newReadScheduler(volumes []*disk.Volume) *readScheduler {
	s := &readScheduler{queues: map[*disk.Volume]*readQueue{nil: newReadQueue()}} // nil is for copies that no disk has
	s.pieces = make(chan struct{}, piecesForADisk*(3+len(volumes)))
	for _, v := range volumes {
		s.queues[v] = newReadQueue()
	}
	return s
}

// beginWork has background reads yield until end is called, unless the work is in the background too.
func (s *readScheduler) beginWork(class link.Class) (end func()) {
	if class == link.BackgroundClass {
		return func() {}
	}
	s.urgent.Add(1)
	return sync.OnceFunc(func() { s.urgent.Add(-1) })
}

// inTurn waits for a disk's turn, and reads from it.
func (s *readScheduler) inTurn(ctx context.Context, v *disk.Volume, read func() error) error {
	q := s.queues[v]
	select {
	case q.turn <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-q.turn }()
	if rest := time.Until(q.restUntil); rest > 0 && s.urgent.Load() > 0 && !clock.Sleep(ctx, rest) {
		return ctx.Err()
	}
	began := time.Now()
	err := read()
	q.restUntil = time.Now().Add(min(restFactor*time.Since(began), maxRest))
	return err
}

// readFromDisk opens a copy for work of some class.
func (s *store) readFromDisk(
	ctx context.Context, class link.Class, key frame.Key, sum frame.Sum,
) (protocol.Source, error) {
	if class == link.BackgroundClass {
		return s.readInBackground(ctx, key, sum, false)
	}
	end := s.readScheduler.beginWork(class)
	source, err := s.storage.Read(key, sum)
	if err != nil {
		end()
		return nil, err
	}
	return urgentSource{source, end}, nil
}

type urgentSource struct {
	protocol.Source
	end func()
}

func (u urgentSource) Close() error {
	defer u.end()
	return u.Source.Close()
}

// readInBackground opens a copy for a user or a later pass. Ranged says that only parts of it may be wanted.
func (s *store) readInBackground(ctx context.Context, key frame.Key, sum frame.Sum, ranged bool) (protocol.Source, error) {
	return s.openInBackground(ctx, key, ranged, func() (*disk.Reader, error) { return s.storage.Reader(key, sum) })
}

// An opening opens a copy on its disk.
type opening func() (*disk.Reader, error)

func (s *store) openInBackground(
	ctx context.Context, key frame.Key, ranged bool, open opening,
) (protocol.Source, error) {
	return s.openInTurns(ctx, s.readScheduler.inTurn, s.storage.Disk.VolumeOf(key), ranged, open)
}

func (s *store) openInTurns(
	ctx context.Context, turn turnTaker, v *disk.Volume, ranged bool, open opening,
) (protocol.Source, error) {
	b := &backgroundSource{ranged: ranged, pieces: s.readScheduler.pieces, giveBack: func() {}}
	b.inTurn = func(read func() error) error { return turn(ctx, v, read) }
	err := b.inTurn(func() (err error) {
		b.Reader, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return b, nil
}

// A backgroundSource reads a piece in its turn, and hands it on outside it. So a slow reader holds up nobody.
type backgroundSource struct {
	*disk.Reader
	inTurn func(read func() error) error
	ranged bool
	sought int64 // where the present range began
	offset int64
	buffer []byte
	unread []byte // in buffer, from offset on

	pieces   chan struct{} // the readScheduler's
	giveBack func()
}

// next gives some bytes from the offset on.
func (b *backgroundSource) next() ([]byte, error) {
	left := b.Copy().Size - b.offset
	switch {
	case len(b.unread) > 0:
		return b.unread, nil
	case left <= 0:
		return nil, io.EOF
	case len(b.buffer) <= disk.BlockSize:
		b.growBuffer()
	}
	piece := b.buffer[:min(left, int64(len(b.buffer)))]
	if b.ranged {
		// net/http does not say how long a range is. So read ahead only as far as it has already come, and to the end of that block.
		ahead := b.offset + (b.offset - b.sought)
		piece = piece[:min(int64(len(piece)), ahead-ahead%disk.BlockSize+disk.BlockSize-b.offset)]
	}
	err := b.inTurn(func() error {
		_, err := b.ReadAt(piece, b.offset)
		return err
	})
	if err != nil {
		return nil, err
	}
	b.unread = piece
	return piece, nil
}

// growBuffer makes room for a whole piece if one is free, and otherwise for a block. Nobody waits for a piece, since its user may be a stalled reader.
func (b *backgroundSource) growBuffer() {
	size := b.Copy().Size
	if size > disk.BlockSize {
		select {
		case b.pieces <- struct{}{}:
			b.buffer, b.giveBack = make([]byte, min(size, pieceSize)), sync.OnceFunc(func() { <-b.pieces })
		default:
		}
	}
	if b.buffer == nil {
		b.buffer = make([]byte, min(size, disk.BlockSize))
	}
}

func (b *backgroundSource) Close() error {
	b.giveBack()
	return b.Reader.Close()
}

func (b *backgroundSource) advance(n int) { b.unread, b.offset = b.unread[n:], b.offset+int64(n) }

func (b *backgroundSource) Read(p []byte) (int, error) {
	data, err := b.next()
	n := copy(p, data)
	b.advance(n)
	return n, err
}

func (b *backgroundSource) WriteTo(w io.Writer) (total int64, err error) {
	for err == nil && b.offset < b.Copy().Size {
		var data []byte
		if data, err = b.next(); err == nil {
			var n int
			n, err = w.Write(data)
			b.advance(n)
			total += int64(n)
		}
	}
	return total, err
}

func (b *backgroundSource) Seek(offset int64, whence int) (int64, error) {
	if whence == io.SeekCurrent {
		offset, whence = b.offset+offset, io.SeekStart
	}
	offset, err := b.Reader.Seek(offset, whence)
	if err == nil {
		b.offset, b.sought, b.unread = offset, offset, nil
	}
	return offset, err
}
